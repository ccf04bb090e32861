package compatibility

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/test/clustertest"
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
		require.Len(t, node.getStatus().Shards, expected.ShardCount)
		if expected.Schema != nil {
			// A rebuilt index would have int8 codes, because this node has more memory than the writer.
			require.Eventually(t, node.hasShortImageCodes, clustertest.WaitTimeout, clustertest.PollInterval)
		}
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
	require.Equal(n.t, expected.Changes, n.readChangeVersions([]string{expected.ChangeCursor}))
	if expected.PartitionCursors != nil {
		require.Equal(n.t, expected.Changes, n.readChangeVersions(slices.Clone(expected.PartitionCursors)))
	}
}

// readChangeVersions advances each of cursors to the end of the feed, and returns the versions of each id.
func (n *testNode) readChangeVersions(cursors []string) map[string][]uint64 {
	changes := map[string][]uint64{}
	for len(cursors) > 0 {
		page, err := n.client.ReadChanges(n.t.Context(), &lagboundv1.ReadChangesRequest{Cursor: cursors[0]})
		require.NoError(n.t, err)
		for _, change := range page.Changes {
			changes[change.Record.Id] = append(changes[change.Record.Id], change.Record.Version)
		}
		if cursors[0] = page.Cursor; len(page.Changes) == 0 {
			cursors = cursors[1:]
		}
	}
	return changes
}

// checkSavedResults checks the results of the jobs and of the idempotency key.
func (n *testNode) checkSavedResults(expected expectations) {
	purge, err := n.client.GetPurge(n.t.Context(), &lagboundv1.GetPurgeRequest{PurgeId: expected.PurgeID})
	require.NoError(n.t, err)
	require.Equal(n.t, lagboundv1.PurgeState_PURGE_STATE_DONE, purge.State)
	require.Equal(n.t, expected.PurgedCount, purge.DeletedCount)
	for updateID, updatedCount := range expected.UpdatedCounts {
		update, err := n.client.GetUpdate(n.t.Context(), &lagboundv1.GetUpdateRequest{UpdateId: updateID})
		require.NoError(n.t, err)
		require.Equal(n.t, lagboundv1.PurgeState_PURGE_STATE_DONE, update.State)
		require.Equal(n.t, updatedCount, update.UpdatedCount)
	}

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
	var records []*lagboundv1.Record
	sizeCounts := map[string]uint64{}
	for id, encoded := range expected.Records {
		response, err := n.client.Get(ctx, &lagboundv1.GetRequest{Id: id})
		require.NoError(t, err)
		requireEqualMessage(t, encoded, response.Record)
		records = append(records, response.Record)
		sizes := slices.Sorted(slices.Values(response.Record.Fields["sizes"].GetKeywordList().GetKeywords()))
		for _, size := range slices.Compact(sizes) {
			sizeCounts[size]++
		}
		if embedding := response.Record.Embedding; embedding != nil {
			n.requireNearest(id, "", embedding)
		}
		// A sample is enough, because verify compares every code with its record.
		if embedding := response.Record.Embeddings[imageName]; embedding != nil && strings.HasSuffix(id, "3") {
			n.requireNearest(id, imageName, embedding.Values)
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
	n.requireMatchCount(records, "brand", client.Equal("é1"), func(f client.Fields) bool {
		return f["brand"].GetKeyword() == "é1"
	})
	for size, count := range sizeCounts {
		require.Equal(t, count, n.countRecords(client.Filter{"sizes": client.Equal(size)}), size)
	}
	require.Equal(t, expected.ExpiryTime, n.getStatus().Expiry.GetDailyAt())
	if expected.Schema != nil {
		// The status of release 0.6.0 lacked the field options. Concatenated messages are merged.
		options := encodeMessage(t, &lagboundv1.Schema{
			FieldOptions: map[string]*lagboundv1.FieldOptions{"title": {Weight: new(3.0), MeanLength: new(4.0)}},
		})
		// It also lacked the analyzer's version, which rises once the text index is rebuilt.
		schema, written := n.getStatus().Schema, &lagboundv1.Schema{}
		require.NoError(t, proto.Unmarshal(expected.Schema, written))
		if written.TextAnalyzerVersion == 0 {
			schema.TextAnalyzerVersion = 0
		}
		requireEqualMessage(t, slices.Concat(expected.Schema, options), schema)
		n.checkTypedFields(records)
	}
	n.checkDeleteMarkers(expected)
	_, err := n.client.Count(ctx, &lagboundv1.CountRequest{Filter: client.Filter{"seller": client.Equal("s1")}})
	require.ErrorContains(t, err, "was dropped")
	n.runCommand("verify")
	n.checkVersionsRise(expected)
}

func (n *testNode) requireNearest(id, embeddingName string, embedding []float32) {
	nearest, err := n.client.Search(n.t.Context(), &lagboundv1.SearchRequest{
		Embedding: embedding, Using: embeddingName, K: new(uint32(1)), Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	})
	require.NoError(n.t, err)
	require.NotEmpty(n.t, nearest.Records)
	require.Equal(n.t, id, nearest.Records[0].Id)
}

// requireMatchCount requires that the condition on key counts the records whose fields pass isMatch, and that some do.
func (n *testNode) requireMatchCount(
	records []*lagboundv1.Record, key string, condition *lagboundv1.Condition, isMatch func(client.Fields) bool,
) {
	matches := slices.DeleteFunc(slices.Clone(records), func(r *lagboundv1.Record) bool { return !isMatch(r.Fields) })
	require.NotEmpty(n.t, matches, key)
	require.EqualValues(n.t, len(matches), n.countRecords(client.Filter{key: condition}), "%s: %v", key, condition)
}

// checkTypedFields checks the indexes of the field types that 0.6.0 added.
func (n *testNode) checkTypedFields(records []*lagboundv1.Record) {
	n.requireMatchCount(records, "rating", client.LessThan(-0.5), func(f client.Fields) bool {
		return f["rating"].GetFloat64() < -0.5
	})
	n.requireMatchCount(records, "promoted", client.Equal(true), func(f client.Fields) bool {
		return f["promoted"].GetBool()
	})
	n.requireMatchCount(records, "listed_at", client.LessThan(time.Unix(0, 0)), func(f client.Fields) bool {
		return f["listed_at"].GetTimestampMicros() < 0
	})
	n.requireMatchCount(records, "location", client.Within(-20, -100, 1000), func(f client.Fields) bool {
		return f["location"].GetGeoPoint().GetLat() == -20 && f["location"].GetGeoPoint().GetLon() == -100
	})
	// These queries need a synonym, the language's stems, folded accents, pairs of ideographs and joined parts.
	for query, word := range map[string]string{
		"blazer": "jackets", "boot": "boots", "hermes": "Hermès", "東京": "東京", "tshirt": "t-shirt",
	} {
		n.requireMatchCount(records, "$text", client.MatchText(query), func(f client.Fields) bool {
			return strings.Contains(f["title"].GetText()+f["description"].GetText(), word)
		})
	}
}

func (n *testNode) checkDeleteMarkers(expected expectations) {
	for id, sourceVersion := range expected.DeleteMarkers {
		response, err := n.client.Put(n.t.Context(), &lagboundv1.PutRequest{Id: id, SourceVersion: &sourceVersion})
		require.NoError(n.t, err)
		require.False(n.t, response.Applied, id)
	}
}

func (n *testNode) checkVersionsRise(expected expectations) {
	request := &lagboundv1.WriteRequest{}
	for id := range expected.Changes {
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: id, ClearEmbedding: true,
		})
	}
	response, err := n.client.Write(n.t.Context(), request)
	require.NoError(n.t, err)
	for i, operation := range request.Operations {
		require.Greater(n.t, response.Results[i].Version, slices.Max(expected.Changes[operation.Id]), operation.Id)
	}
}

func (n *testNode) countRecords(filter map[string]*lagboundv1.Condition) uint64 {
	response, err := n.client.Count(n.t.Context(), &lagboundv1.CountRequest{
		Filter: filter, Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
	})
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
