package compatibility

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
)

func TestReleasedFixtures(t *testing.T) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { checkFixture(t, path) })
	}
}

func checkFixture(t *testing.T, path string) {
	directory, expected := unpackFixture(t, path)
	t.Run("data directory", func(t *testing.T) {
		require.Equal(t, expected.Split, readSplit(t, directory))
		node := startNode(t, directory)
		node.requireReady()
		// A node rebuilds an index that it cannot load, which no query would reveal.
		log, err := os.ReadFile(node.LogPath)
		require.NoError(t, err)
		require.Contains(t, string(log), "loaded the index checkpoint")
		status, err := node.client.Status(t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.Len(t, status.Shards, expected.ShardCount)
		node.checkChanges(expected)
		node.checkSavedResults(expected)
		node.checkContents(expected)
	})
	t.Run("backup", func(t *testing.T) {
		node := startNode(t, t.TempDir())
		node.runCommand("restore", filepath.Join(directory, backupName), "--replicas=1", "--shards=2")
		node.checkContents(expected)
	})
}

func (n *testNode) checkChanges(expected expectations) {
	changes := map[string][]uint64{}
	for cursor := expected.ChangeCursor; ; {
		page, err := n.client.ReadChanges(n.t.Context(), &lagboundv1.ReadChangesRequest{Cursor: cursor})
		require.NoError(n.t, err)
		if len(page.Changes) == 0 {
			break
		}
		for _, change := range page.Changes {
			changes[change.Record.Id] = append(changes[change.Record.Id], change.Record.Version)
		}
		cursor = page.Cursor
	}
	require.Equal(n.t, expected.Changes, changes)
}

// checkSavedResults checks the results of the purge and of the idempotency key.
func (n *testNode) checkSavedResults(expected expectations) {
	purge, err := n.client.GetPurge(n.t.Context(), &lagboundv1.GetPurgeRequest{PurgeId: expected.PurgeID})
	require.NoError(n.t, err)
	require.Equal(n.t, lagboundv1.PurgeState_PURGE_STATE_DONE, purge.State)
	require.Equal(n.t, expected.PurgedCount, purge.DeletedCount)

	request := &lagboundv1.WriteRequest{}
	require.NoError(n.t, proto.Unmarshal(expected.IdempotentRequest, request))
	response, err := n.client.Write(n.t.Context(), request)
	require.NoError(n.t, err)
	original := &lagboundv1.WriteResponse{}
	require.NoError(n.t, proto.Unmarshal(expected.IdempotentResponse, original))
	// Releases before 0.6.0 did not set Applied.
	for _, result := range original.Results {
		result.Applied = true
	}
	require.True(n.t, proto.Equal(original, response), "expected %v, got %v", original, response)
}

// checkContents checks every record by key and through the indexes, and then replaces some.
func (n *testNode) checkContents(expected expectations) {
	t, ctx := n.t, n.t.Context()
	var brandCount uint64
	sizeCounts := map[string]uint64{}
	for id, encoded := range expected.Records {
		response, err := n.client.Get(ctx, &lagboundv1.GetRequest{Id: id})
		require.NoError(t, err)
		requireEqualMessage(t, encoded, response.Record)
		if response.Record.Fields["brand"].GetKeyword() == "é1" {
			brandCount++
		}
		sizes := slices.Sorted(slices.Values(response.Record.Fields["sizes"].GetKeywordList().GetKeywords()))
		for _, size := range slices.Compact(sizes) {
			sizeCounts[size]++
		}
		if embedding := response.Record.Embedding; embedding != nil {
			nearest, err := n.client.Search(ctx, &lagboundv1.SearchRequest{Embedding: embedding, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
			require.NoError(t, err)
			require.NotEmpty(t, nearest.Records)
			require.Equal(t, id, nearest.Records[0].Id)
		}
	}
	for ids := range slices.Chunk(expected.DeletedIDs, 1000) {
		deleted, err := n.client.Read(ctx, &lagboundv1.ReadRequest{Ids: ids})
		require.NoError(t, err)
		for _, result := range deleted.Records {
			require.Nil(t, result.Record)
		}
	}
	require.EqualValues(t, len(expected.Records), n.countRecords(nil))
	require.Equal(t, brandCount, n.countRecords(map[string]*lagboundv1.Condition{"brand": client.Equal("é1")}))
	for size, count := range sizeCounts {
		require.Equal(t, count, n.countRecords(client.Filter{"sizes": client.Equal(size)}), size)
	}
	status, err := n.client.Status(ctx, &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	require.Equal(t, expected.ExpiryTime, status.Expiry.GetDailyAt())
	_, err = n.client.Count(ctx, &lagboundv1.CountRequest{Filter: map[string]*lagboundv1.Condition{"seller": client.Equal("s1")}})
	require.ErrorContains(t, err, "was dropped")
	n.runCommand("verify")
	n.checkVersionsRise(expected)
}

func (n *testNode) checkVersionsRise(expected expectations) {
	request := &lagboundv1.WriteRequest{}
	for id := range expected.Changes {
		request.Operations = append(request.Operations, &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, ClearEmbedding: true})
	}
	response, err := n.client.Write(n.t.Context(), request)
	require.NoError(n.t, err)
	for i, operation := range request.Operations {
		require.Greater(n.t, response.Results[i].Version, slices.Max(expected.Changes[operation.Id]), operation.Id)
	}
}

func (n *testNode) countRecords(filter map[string]*lagboundv1.Condition) uint64 {
	response, err := n.client.Count(n.t.Context(), &lagboundv1.CountRequest{Filter: filter, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
	require.NoError(n.t, err)
	return response.Count
}

func requireEqualMessage(t *testing.T, encodedExpected []byte, actual proto.Message) {
	t.Helper()
	expected := actual.ProtoReflect().New().Interface()
	require.NoError(t, proto.Unmarshal(encodedExpected, expected))
	if !proto.Equal(expected, actual) {
		require.Failf(t, "messages differ", "expected %.500s, got %.500s", expected, actual)
	}
}
