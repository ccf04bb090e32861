package features_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// The requests are those of release 0.4.0.
func TestBackupOfListsNeedsNoOption(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	connection, err := grpc.NewClient(c.GetEndpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	service := lagboundv1.NewLagboundClient(connection)
	c.requireSuccess("index add sizes keyword_list")
	c.requireSuccess(`put a {"fields":{"sizes":["41"]}}`)

	opened, err := service.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
	require.NoError(t, err)
	page, err := service.ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{Cursor: opened.NextCursor})
	require.NoError(t, err)
	require.Len(t, page.Records, 1)
	require.Equal(t, "keyword_list", page.Records[0].Fields["sizes"].GetTypeName())
}

// A new cluster numbers its fields by name, and a field from ID 32 takes one more byte.
func TestRestoreAcceptsARecordAtTheLimitOfFields(t *testing.T) {
	t.Parallel()
	source, directory := startNodes(t, localcluster.Config{NodeCount: 1}), t.TempDir()
	types := map[string]string{"x": "keyword_list", "y": "keyword_list", "z": "keyword"}
	for i := range 29 {
		types[fmt.Sprint("f", i)] = "int64"
	}
	_, err := source.Init(t.Context(), &lagboundv1.InitRequest{Schema: &lagboundv1.Schema{Fields: types}, Replicas: 1})
	require.NoError(t, err)
	source.requireSuccess("index add a int64")
	var keywords []string
	for i := range 59 {
		keywords = append(keywords, fmt.Sprintf("%0*d", record.MaxKeywordBytes, i))
	}
	put := &lagboundv1.PutRequest{Id: "m0", Fields: client.Fields{
		"x": client.KeywordList(keywords...), "y": client.KeywordList(append(keywords, strings.Repeat("y", 20))...),
	}}
	for length := record.MaxKeywordBytes; ; length-- {
		put.Fields["z"] = client.Keyword(strings.Repeat("z", length))
		if _, err = source.client.Put(t.Context(), put); err == nil {
			require.Less(t, length, record.MaxKeywordBytes, "the record is below the limit")
			break
		}
		require.ErrorContains(t, err, "above the limit")
	}
	source.requireSuccess("backup " + directory)

	target := startNodes(t, localcluster.Config{NodeCount: 1})
	target.requireSuccess("restore --replicas 1 " + directory)
	requireEqualRecords(t, source.readListings(1), target.readListings(1))
	target.requireConsistent()
}
