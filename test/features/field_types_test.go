package features_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

// typedFields holds the fields of the records m0 to m3, as the cluster returns them.
var typedFields = []string{
	`{"description":"=1+1, \"wool\"\n ","listed_at":"2027-01-09T12:00:00.000001Z","promoted":true,"rating":4.5,"title":"Coat"}`,
	`{"listed_at":"0001-01-01T00:00:00Z","promoted":false,"rating":-1e-300,"title":""}`,
	`{"listed_at":"9999-12-31T23:59:59.999999Z","promoted":true,"rating":0.0,"title":"` + strings.Repeat("ü", 8192) + `"}`,
	`{"price":1}`,
}

func startTypedCluster(t *testing.T, nodeCount int) *testCluster {
	c, path := startNodes(t, localcluster.Config{NodeCount: nodeCount}), filepath.Join(t.TempDir(), "schema.json")
	require.NoError(t, os.WriteFile(path, []byte(`{"dimensions": 4, "fields": {"price": "int64", "rating": "float64",
		"listed_at": "timestamp", "title": {"type": "text"}}}`), 0o600))
	c.requireSuccess(fmt.Sprintf("init --shards 2 --replicas %d --schema %s", nodeCount, path))
	c.requireSuccess("index add promoted bool")
	c.requireSuccess("index add description text")
	for i, fields := range typedFields {
		c.requireHTTP("PUT", fmt.Sprint("/v1/records/m", i), fmt.Sprintf(`{"fields": %s, "embedding": [1,0,0,%d]}`, fields, i))
	}
	return c
}

func (c *testCluster) requireHTTP(method, path, body string) string {
	status, response := c.sendHTTP(method, path, body)
	require.Equal(c.t, http.StatusOK, status, "%s: %s", body, response)
	return response
}

func (c *testCluster) requireTypedFields() {
	for i, stored := range c.readListings(len(typedFields)) {
		require.Contains(c.t, string(jsonapi.AppendRecord(nil, stored)), `"fields":`+typedFields[i])
		require.Contains(c.t, c.requireHTTP("GET", "/v1/records/"+stored.Id, ""), `"fields":`+typedFields[i])
	}
}

func (c *testCluster) listMatches(path, members string) string {
	var page struct{ Records []struct{ ID string } }
	require.NoError(c.t, json.Unmarshal([]byte(c.requireHTTP("POST", path, `{"consistency": "strong", `+members+`}`)), &page))
	var ids []string
	for _, match := range page.Records {
		ids = append(ids, match.ID)
	}
	return strings.Join(ids, " ")
}

func TestFieldTypesInFiltersOrdersAndFacets(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t, 3)
	c.requireTypedFields()
	for filter, expected := range map[string]string{
		`{"promoted": true}`: "m0 m2", `{"promoted": {"not_in": [true]}}`: "m1 m3", `{"promoted": {"exists": false}}`: "m3",
		`{"rating": -0.0}`: "m2", `{"rating": {"gt": -1, "lt": 4.5}}`: "m1 m2", `{"rating": {"in": [45e-1, 7]}}`: "m0",
		`{"listed_at": "2027-01-09T13:00:00.0000019+01:00"}`: "m0", `{"listed_at": {"lte": "2027-01-09T12:00:00Z"}}`: "m1",
	} {
		require.Equal(t, expected, c.listMatches("/v1/search", `"embedding": [1,0,0,0], "filter": `+filter), filter)
		require.ElementsMatch(t, strings.Fields(expected), strings.Fields(c.listMatches("/v1/query", `"filter": `+filter)))
	}
	require.Equal(t, "m1 m2 m0 m3", c.listMatches("/v1/query", `"order_by": {"field": "rating"}`))
	require.Equal(t, "m2 m0 m1 m3", c.listMatches("/v1/query", `"order_by": {"field": "listed_at", "descending": true}`))
	require.Equal(t, "m1", c.listMatches("/v1/query", `"order_by": {"field": "promoted"}, "limit": 1`))

	require.Contains(t, c.requireHTTP("POST", "/v1/facets", `{"consistency": "strong", "facets": {"promoted": {},
		"rating": {"boundaries": [0, 4.5]}, "listed_at": {"boundaries": ["2027-01-09T13:00:00+01:00"]}}}`),
		`"listed_at":[{"lt":"2027-01-09T12:00:00Z","count":1},{"gte":"2027-01-09T12:00:00Z","count":2}],`+
			`"promoted":[{"value":true,"count":2},{"value":false,"count":1}],`+
			`"rating":[{"lt":0.0,"count":1},{"gte":0.0,"lt":4.5,"count":1},{"gte":4.5,"count":1}]},"incomplete_facets":[]`)
	require.Regexp(t, `promoted +true +2\nrating +< 0.5 +2\nrating +>= 0.5 +1\n`,
		c.requireSuccess(`facets {"consistency":"strong"} --values promoted=1 --ranges rating=0.5`))
	count, err := c.client.Count(t.Context(), &lagboundv1.CountRequest{
		Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		Filter: client.Filter{
			"promoted": client.Equal(true), "rating": client.AtLeast(0.5), "listed_at": client.GreaterThan(time.Unix(0, 0)),
		},
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, count.Count)

	for commandLine, expectedMessage := range map[string]string{
		`patch m0 {"fields":{"listed_at":1799496000}}`:                                 "expected a timestamp",
		`patch m0 {"fields":{"promoted":1}}`:                                           "expected a bool",
		`patch m0 -f rating=4,5`:                                                       "expected a finite float64",
		`patch m2 -f description=x`:                                                    "above the limit of 16384",
		`count --filter {"promoted":{"gt":false}}`:                                     "which bool does not support",
		`count --filter {"title":"Coat"}`:                                              "the text field",
		`put m4 -f description=x -f title=` + strings.Repeat("x", record.MaxTextBytes): "above the limit of 16384",
	} {
		c.requireFailure(commandLine, expectedMessage)
	}
	c.requireTypedFields()
	c.requireConsistent()
}

func TestFieldTypesSurviveExportAndBackup(t *testing.T) {
	t.Parallel()
	c, directory := startTypedCluster(t, 1), t.TempDir()
	for _, extension := range []string{"jsonl", "csv", "parquet"} {
		path := filepath.Join(directory, "listings."+extension)
		c.requireSuccess("export " + path)
		for i := range typedFields {
			c.requireSuccess(fmt.Sprint("delete m", i))
		}
		c.requireSuccess("import --checkpoint " + path + ".checkpoint " + path)
		c.requireTypedFields()
	}
	_, err := c.newStub().ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
	require.ErrorContains(t, err, "upgrade the client")
	c.requireSuccess("backup " + filepath.Join(directory, "backup"))
	restored := startNodes(t, localcluster.Config{NodeCount: 1})
	restored.requireSuccess("restore --replicas 1 " + filepath.Join(directory, "backup"))
	restored.requireTypedFields()
	require.Equal(t, c.getStatus().Schema.Fields, restored.getStatus().Schema.Fields)
	require.Equal(t, "m0", restored.listMatches("/v1/query", `"filter": {"rating": 4.5}`))
}

func TestFeedHasTheTextOfEachChangeOrMarksItSuperseded(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t, 1)
	start, err := c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
	require.NoError(t, err)
	steps := []struct {
		commandLine, expectedFields string
		isSuperseded                bool
	}{
		{"put a -f title=first -f promoted=true", `{"promoted":true,"title":"first"}`, false},
		{"patch a -f promoted=false", `{"promoted":false}`, true},
		{"patch a -f description=second", `{"description":"second","promoted":false,"title":"first"}`, false},
		{"put b -f title=kept", `{"title":"kept"}`, false},
		{"patch b -f price=1", `{"price":1,"title":"kept"}`, false},
		{"patch b -f price=2", `{"price":2,"title":"kept"}`, false},
		{`patch a {"fields":{"title":null}}`, `{"description":"second","promoted":false}`, false},
		{"put a -f price=3", `{"price":3}`, false},
	}
	for _, step := range steps {
		c.requireSuccess(step.commandLine)
	}
	changesByID := map[string][]*lagboundv1.Change{}
	for page := start; len(changesByID["a"])+len(changesByID["b"]) < len(steps); {
		page, err = c.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: page.Cursor})
		require.NoError(t, err)
		require.NotEmpty(t, page.Changes)
		for _, change := range page.Changes {
			changesByID[change.Record.Id] = append(changesByID[change.Record.Id], change)
		}
	}
	for _, step := range steps {
		id := strings.Fields(step.commandLine)[1]
		change := changesByID[id][0]
		changesByID[id] = changesByID[id][1:]
		require.Contains(t, string(jsonapi.AppendRecord(nil, change.Record)), `"fields":`+step.expectedFields)
		require.Equal(t, step.isSuperseded, change.Superseded, step.commandLine)
	}
}

func TestExpiryOnATimestamp(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t, 1)
	for i, expiresAt := range []time.Time{time.Now().Add(-time.Minute), time.Unix(0, 0), time.Now().Add(time.Hour), {}} {
		_, err := c.client.Patch(t.Context(),
			&lagboundv1.PatchRequest{Id: fmt.Sprint("m", i), Fields: client.Fields{"listed_at": client.Timestamp(expiresAt)}})
		require.NoError(t, err)
	}
	c.requireFailure("expiry set rating --every 1s", "expected an int64 or timestamp field")
	c.requireSuccess("expiry set listed_at --every 1s")
	c.waitUntil("a purge has ended", func() bool {
		purges := c.getStatus().Purges
		return len(purges) > 0 && purges[len(purges)-1].State == lagboundv1.PurgeState_PURGE_STATE_DONE
	})
	require.Equal(t, "m3 m1 m2", c.listMatches("/v1/query", `"order_by": {"field": "listed_at"}`))
	require.Contains(t, c.getStatus().Purges[0].Filter, `"lte":"2`)
}

func TestCloseNumbersAndDistantTimesKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c := startTypedCluster(t, 3)
	for i := range typedFields {
		c.requireSuccess(fmt.Sprint("delete m", i))
	}
	for id, values := range map[string][2]string{
		"a": {"-0.0", "9999-12-31T23:59:59Z"}, "b": {"0.0", "2400-06-01T00:00:00Z"}, "c": {"-1e6", "2040-03-01T09:00:00+09:00"},
		"d": {"19.99", "2040-03-01T00:00:00Z"}, "e": {"19.990000001", "2020-01-01T00:00:00Z"},
	} {
		c.requireHTTP("PUT", "/v1/records/"+id, fmt.Sprintf(`{"fields": {"rating": %s, "listed_at": %q}}`, values[0], values[1]))
	}
	listPages := func(request *lagboundv1.QueryRequest) (ids string) {
		request.Limit, request.Consistency = new(uint32(1)), lagboundv1.Consistency_CONSISTENCY_STRONG
		for isDone := false; !isDone; isDone = request.Cursor == "" {
			response, err := c.client.Query(t.Context(), request)
			require.NoError(t, err)
			for _, found := range response.Records {
				ids += found.Id
			}
			request.Cursor = response.NextCursor
		}
		return ids
	}
	for _, test := range []struct {
		expected, json string
		condition      *lagboundv1.Condition
	}{
		{"ab", `0`, client.Equal(0.0)}, {"c", `{"lt": 0}`, client.LessThan(0.0)}, {"abcd", `{"lte": 19.99}`, client.AtMost(19.99)},
		{"d", `19.99`, client.Equal(19.99)}, {"e", `{"gt": 19.99}`, client.GreaterThan(19.99)},
	} {
		expected := strings.Split(test.expected, "")
		require.ElementsMatch(t, expected, strings.Fields(c.listMatches("/v1/query", `"filter": {"rating": `+test.json+`}`)))
		request := &lagboundv1.QueryRequest{Filter: client.Filter{"rating": test.condition}}
		require.ElementsMatch(t, expected, strings.Split(listPages(request), ""))
	}
	for pattern, order := range map[string]*lagboundv1.OrderBy{
		"^c(ab|ba)de$": {Field: "rating"}, "^ed(ab|ba)c$": {Field: "rating", Descending: true},
		"^e(cd|dc)ba$": {Field: "listed_at"},
	} {
		require.Regexp(t, pattern, listPages(&lagboundv1.QueryRequest{OrderBy: order}))
	}
	require.Regexp(t, "^(c d|d c)$", c.listMatches("/v1/query", `"filter": {"listed_at": "2040-03-01T00:00:00Z"}`))
	_, err := c.newStub().Patch(t.Context(), &lagboundv1.PatchRequest{
		Id: "a", Fields: client.Fields{"rating": client.Float64(math.NaN())},
	})
	require.ErrorContains(t, err, "expected a finite")

	c.requireSuccess("expiry set listed_at --every 1s")
	c.waitUntil("only e has expired", func() bool {
		return len(listPages(&lagboundv1.QueryRequest{})) == 4 && c.listMatches("/v1/query", `"filter": {"$id": "e"}`) == ""
	})
}
