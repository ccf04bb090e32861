package features_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestListsPassThroughCommandsTheFeedAndIndexChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 3)
	c.putListings(4)
	c.requireSuccess("index add sizes keyword_list")
	feed, err := c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	c.requireSuccess("patch m0 -f sizes=42,41 -f sizes=42")
	feed, err = c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: feed.Cursor})
	require.NoError(t, err)
	require.Equal(t, []string{"42", "41", "42"}, feed.Changes[0].Record.Fields["sizes"].GetKeywordList().GetKeywords())

	c.requireSuccess(`patch m1 -f sizes=["41,5","41"]`)
	c.requireSuccess("patch m2 -f sizes=")
	c.requireFailure(`patch m3 -f sizes=["41"`, "--field sizes is")
	c.requireFailure("expiry set sizes --every 1h", "int64")
	require.Regexp(t, `sizes +\["41,5","41"\]`, c.requireSuccess("get m1"))
	require.Regexp(t, `m2 .* \[\]`, c.requireSuccess(`query --consistency strong --filter {"$id":"m2"}`))

	c.requireSuccess("index drop sizes")
	c.requireFailure(`count --filter {"$or":[{"sizes":"41"}]}`, "index add sizes keyword_list")
	c.requireSuccess("patch m3 -f sizes=41")
	c.requireSuccess("index add sizes keyword_list")
	require.Equal(t, "3\n", c.requireSuccess(`count --filter {"sizes":"41"}`))
	c.requireSuccess("patch m3 --clear-field sizes")
	require.Equal(t, "2\n", c.requireSuccess(`count --filter {"sizes":{"exists":false}}`))
	c.requireConsistent()
}

// newLongKeywords returns count distinct keywords of the maximum length.
func newLongKeywords(first, count int) *lagboundv1.Value {
	keywords := make([]string, count)
	for i := range keywords {
		keywords[i] = fmt.Sprintf("%0256d", first+i)
	}
	return client.KeywordList(keywords...)
}

func startListCluster(t *testing.T) *testCluster {
	c := startNodes(t, localcluster.Config{NodeCount: 3})
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{
		Dimensions: 128, Fields: map[string]string{"a": "keyword_list", "b": "keyword_list", "c": "keyword"},
	}})
	require.NoError(t, err)
	return c
}

func TestFieldsAboveTheSizeLimitAreRefused(t *testing.T) {
	t.Parallel()
	c, id := startListCluster(t), strings.Repeat("i", 256)
	// The store keeps an embedding and a payload of up to 512 bytes beside the fields.
	largest := &lagboundv1.PutRequest{
		Id: id, Embedding: slices.Repeat([]float32{1}, 128), Payload: strings.Repeat("1", 512),
		Fields: client.Fields{"a": newLongKeywords(0, 64), "b": newLongKeywords(64, 55), "c": client.Keyword("123456789")},
	}
	stored, err := c.client.Put(t.Context(), largest)
	require.NoError(t, err)
	largest.Fields["c"] = client.Keyword("1234567890")
	_, err = c.client.Put(t.Context(), largest)
	require.ErrorContains(t, err, "fields has 30721 bytes, above the limit of 30720")
	status, body := c.sendHTTP("PATCH", "/v1/records/"+id, `{"fields": {"c": "1234567890"}}`)
	require.Contains(t, body, "would have 30721 bytes, above the limit of 30720")
	require.Equal(t, 400, status)
	c.requireSuccess(fmt.Sprint("patch ", id, " -f c=987654321 --if-version ", stored.Version))
	c.requireConsistent()
}

// putExtremeLists creates m0 and so on. Every other record has nearly the largest size.
func (c *testCluster) putExtremeLists(count int) {
	puts := make([]*lagboundv1.Operation, count)
	for i := range puts {
		puts[i] = &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m",
			i), Fields: client.Fields{
			"a": client.KeywordList(), "b": client.KeywordList("", "b", " a,'\"|\\\n", "b", ";=1", "007", "null"),
		}}
		if i%2 == 0 {
			puts[i].Fields = client.Fields{"a": newLongKeywords(64*i, 64), "b": newLongKeywords(64*i, 55)}
			puts[i].Payload = `"` + strings.Repeat("p", 64<<10-2) + `"`
		}
	}
	c.write(puts)
}

func TestListsSurviveEveryCopyExactly(t *testing.T) {
	t.Parallel()
	const count = 40
	source, directory := startListCluster(t), t.TempDir()
	source.putExtremeLists(count)
	expected := source.readListings(count)
	source.requireSuccess("backup " + directory)
	target := startNodes(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("restore --replicas 1 " + directory)
	requireEqualRecords(t, expected, target.readListings(count))
	for _, name := range []string{"a.jsonl", "a.csv", "a.tsv", "a.parquet"} {
		path := filepath.Join(directory, name)
		source.requireSuccess("export " + path)
		require.Contains(t, target.requireSuccess(`purge --wait --filter {"b":{"exists":true}}`), fmt.Sprint("records: ", count))
		target.requireSuccess("import " + path)
		actual := target.readListings(count)
		for i := range actual {
			actual[i].Version = expected[i].Version
		}
		requireEqualRecords(t, expected, actual)
	}
	source.requireConsistent()
	target.requireConsistent()
}
