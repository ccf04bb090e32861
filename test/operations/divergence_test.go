package operations

import (
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	alteredRecordCount = 60
	initialShardCount  = 3
)

// alteration changes the stored record of key, and may change the state of its shard.
type alteration func(batch *store.Batch, state *store.ShardState, key record.Key, stored *record.Record)

func alterPayload(payload string) alteration {
	return func(batch *store.Batch, state *store.ShardState, key record.Key, stored *record.Record) {
		stored.Payload = []byte(payload)
		batch.SetRecord(key, stored)
		batch.SetState(state)
	}
}

func alterEmbedding(batch *store.Batch, state *store.ShardState, key record.Key, _ *record.Record) {
	batch.SetEmbedding(key, record.Embedding{}.AppendValues([]float32{-1, -1}))
	batch.SetState(state)
}

func dropRecord(batch *store.Batch, state *store.ShardState, key record.Key, _ *record.Record) {
	state.RecordCount--
	batch.SetRecord(key, nil)
	batch.SetState(state)
}

// alterPayloadOnly sets no state, so the stored digest stays equal to that of the other replicas.
func alterPayloadOnly(suffix string) alteration {
	return func(batch *store.Batch, _ *store.ShardState, key record.Key, stored *record.Record) {
		stored.Payload = []byte(`"altered` + suffix + `"`)
		batch.SetRecord(key, stored)
	}
}

func openStore(t *testing.T, node *localcluster.Node) *store.Store {
	opened, err := store.Open(store.Config{
		FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "current", "store"), MustExist: true,
		MemtableBytes: 1 << 20, CacheBytes: 1 << 20,
		Logger: slog.New(slog.DiscardHandler), OnFailure: func(err error) { t.Error(err) },
	})
	require.NoError(t, err)
	return opened
}

// alterRecords stops node, and applies alter to the records of startClusterToAlter, which are in every shard.
func alterRecords(t *testing.T, node *localcluster.Node, alter alteration) {
	require.NoError(t, node.Stop(newContext(t)))
	opened := openStore(t, node)
	for i := range alteredRecordCount {
		key, batch, view := record.NewKey(fmt.Sprint("a", i)), opened.NewBatch(), opened.NewView()
		encoded, err := view.GetRecord(key)
		require.NoError(t, err)
		stored, err := record.DecodeRecord(encoded)
		require.NoError(t, err)
		states, err := view.ListStates()
		require.NoError(t, err)
		for _, state := range states {
			if state.Range.Contains(key.Hash()) {
				alter(batch, state, key, &stored)
			}
		}
		require.NoError(t, view.Close())
		require.NoError(t, batch.Commit())
	}
	require.NoError(t, opened.Flush())
	require.NoError(t, opened.Close())
}

func startClusterToAlter(t *testing.T) *testCluster {
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", alteredRecordCount)
	c.requireHealthy(alteredRecordCount)
	return c
}

func countRemovals(t require.TestingT, node *localcluster.Node) int {
	return strings.Count(readFile(t, node.LogPath), "removed a replica")
}

// requireReplaced waits until all replicas of altered, and no others, have been replaced.
func (c *testCluster) requireReplaced(altered *localcluster.Node, expectedRecordCount int) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) { require.Equal(t, initialShardCount, countRemovals(t, altered)) })
	c.requireHealthy(expectedRecordCount)
	for _, node := range c.nodes {
		_, metrics := c.sendRequest("GET", node.GetURL("/metrics"), "", "")
		require.Equal(c.t, node != altered, strings.Contains(metrics, "lagbound_last_divergence_timestamp_seconds 0\n"))
		require.Equal(c.t, node != altered, countRemovals(c.t, node) == 0)
	}
	require.NotContains(c.t, readFile(c.t, altered.LogPath), "sent a snapshot")
}

func (c *testCluster) waitForDisputes(nodes ...*localcluster.Node) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		_, status := c.sendRequest("GET", nodes[0].GetURL("/v1/status"), "", "")
		for _, node := range nodes {
			_, metrics := c.sendRequest("GET", node.GetURL("/metrics"), "", "")
			for shardID := 1; shardID <= initialShardCount; shardID++ {
				require.Contains(t, status, fmt.Sprintf("shard %d on %s differs from another", shardID, node.Name))
				require.Contains(t, metrics, fmt.Sprintf(`lagbound_replica_disputed{shard="%d"} 1`, shardID))
			}
		}
	})
}

// repeatInBackground calls step with 0, 1 and so on, until the returned function is called.
func repeatInBackground(t *testing.T, step func(int)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for i := 0; ctx.Err() == nil && !t.Failed(); i++ {
			step(i)
		}
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func (c *testCluster) checkReadsInBackground(altered *localcluster.Node) (stop func()) {
	return repeatInBackground(c.t, func(i int) {
		status, body := c.sendRequest("GET", altered.GetURL(fmt.Sprint("/v1/records/a", i%alteredRecordCount)), "", "")
		assert.NotEqual(c.t, http.StatusNotFound, status, body)
		assert.NotContains(c.t, body, "altered")
	})
}

func TestDivergedFollowerNeverAnswersAndIsReplaced(t *testing.T) {
	t.Parallel()
	alterations := map[string]alteration{"payload": alterPayload(`"altered"`), "embedding": alterEmbedding, "absent": dropRecord}
	for name, alter := range alterations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startClusterToAlter(t)
			altered := c.nodes[2]
			alterRecords(t, altered, alter)
			defer c.checkReadsInBackground(altered)()
			require.NoError(t, altered.Start())
			c.requireReplaced(altered, alteredRecordCount)
		})
	}
}

func TestDivergedFollowerIsReplacedDuringWrites(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	c.putRecords("b", 20)
	for range 3 {
		t.Cleanup(repeatInBackground(t, func(i int) {
			c.sendRequest("PUT", c.nodes[0].GetURL(fmt.Sprint("/v1/records/b", i%20)), "",
				fmt.Sprintf(`{"payload": %d, "clear_embedding": true}`, i))
		}))
	}
	alterRecords(t, c.nodes[2], alterPayload(`"altered"`))
	defer c.checkReadsInBackground(c.nodes[2])()
	require.NoError(t, c.nodes[2].Start())
	c.requireReplaced(c.nodes[2], alteredRecordCount+20)
	_, body := c.sendRequest("GET", c.nodes[2].GetURL("/v1/records/b0"), "", "")
	require.Contains(t, body, `"payload"`)
}

// Two replicas that differ are no majority, so the altered one can lead until the third returns.
func TestDivergedLeaderIsReplaced(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	altered, intact, absent := c.nodes[0], c.nodes[1], c.nodes[2]
	require.NoError(t, absent.Stop(newContext(t)))
	c.putRecords("b", alteredRecordCount) // The absent node has confirmed no replica at this log position.
	alterRecords(t, altered, alterPayload(`"altered"`))
	require.NoError(t, altered.Start())
	c.waitForDisputes(altered, intact)
	c.waitForLeadership(altered)
	require.Zero(t, countRemovals(t, altered)+countRemovals(t, intact))
	for _, request := range [][3]string{{"GET", "/v1/records/a0"}, {"POST", "/v1/query", "{}"}, {"POST", "/v1/count", "{}"}} {
		waitUntil(t, func(t *assert.CollectT) {
			_, body := c.sendRequest(request[0], intact.GetURL(request[1]), "", request[2])
			require.Contains(t, body, "no majority of its shard agrees", "the absent node must not hide the dispute")
		})
	}

	require.NoError(t, absent.Start())
	c.requireReplaced(altered, 2*alteredRecordCount)
}

func (c *testCluster) waitForLeadership(node *localcluster.Node) {
	waitUntil(c.t, func(t *assert.CollectT) {
		_, metrics := c.sendRequest("GET", node.GetURL("/metrics"), "", "")
		require.Regexp(t, `lagbound_replica_is_leader\S+ 1`, metrics)
	})
}

func TestDivergedReplicasWithoutMajorityAreKept(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	alterRecords(t, c.nodes[0], alterPayload("1"))
	alterRecords(t, c.nodes[1], alterPayload("2"))
	require.NoError(t, c.nodes[0].Start())
	require.NoError(t, c.nodes[1].Start())
	c.waitForDisputes(c.nodes...)
	// The dispute must last at later log indexes. Writes are refused, so elections add the entries.
	for _, node := range c.nodes {
		node.Kill()
		require.NoError(t, node.Start())
	}
	c.waitForDisputes(c.nodes...)
	for _, request := range [][3]string{{"GET", "/v1/records/a0"}, {"PUT", "/v1/records/b", "{}"}, {"POST", "/v1/query", "{}"}} {
		status, body := c.sendRequest(request[0], c.nodes[0].GetURL(request[1]), "", request[2])
		require.Equal(t, http.StatusServiceUnavailable, status, body)
	}
	c.waitForDisputes(c.nodes...)
	for _, node := range c.nodes {
		require.NotContains(t, readFile(t, node.LogPath), "differs from the majority")
		require.Zero(t, countRemovals(t, node))
	}

	// The operator chooses the replicas of the third node.
	c.nodes[0].Kill()
	c.nodes[1].Kill()
	c.recoverWithout(c.nodes[2], c.nodes[:2]...)
	c.replaceDisks(c.nodes[:2]...)
	c.putRecords("b", 20)
	c.requireHealthy(alteredRecordCount + 20)
}

// A copy of either replica would outvote the other. The stored digests are equal here, so only the
// snapshot's own scan of the records can find the difference. Both are altered, because either may lead.
func TestDivergedLeaderIsNoSnapshotSource(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	alteredNodes, emptied := c.nodes[:2], c.nodes[2]
	for _, node := range alteredNodes {
		alterRecords(t, node, alterPayloadOnly(node.Name))
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
	emptied.Kill()
	require.NoError(t, os.RemoveAll(emptied.DataDirectory))
	require.NoError(t, emptied.Start())

	c.waitForDisputes(alteredNodes...)
	readLogs := func() string { return readFile(t, alteredNodes[0].LogPath) + readFile(t, alteredNodes[1].LogPath) }
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, readLogs(), "contradict their digest")
		require.Regexp(t, "snapshot transfer failed[^\n]*no majority", readLogs())
	})
	require.NotRegexp(t, `sent a snapshot" group=[1-3] `, readLogs())
	for _, node := range alteredNodes {
		waitForLog(t, node, "found a divergence.*no majority")
		require.Zero(t, countRemovals(t, node))
	}
}

// The stored digests are equal here, until the halves of a split compute theirs from the records.
func TestDivergedReplicaIsFoundAfterSplit(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	altered := c.nodes[2]
	alterRecords(t, altered, alterPayloadOnly(""))
	require.NoError(t, altered.Start())
	require.NoError(t, altered.WaitUntilReady(newContext(t)))
	added, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, added.Start())
	waitForLog(t, altered, "(?s)split a shard.*differs from the majority.*removed a replica")
	for _, node := range []*localcluster.Node{c.nodes[0], c.nodes[1], added} {
		require.NotContains(t, readFile(t, node.LogPath), "differs from the majority")
	}
}

// A move follows each split at once, and so before the other replicas have computed the digests of the halves.
func TestDivergedLeaderIsNotCopiedAfterSplit(t *testing.T) {
	t.Parallel()
	c := startClusterToAlter(t)
	altered := c.nodes[0]
	alterRecords(t, altered, alterPayloadOnly(""))
	require.NoError(t, altered.Start())
	require.NoError(t, altered.WaitUntilReady(newContext(t)))
	c.waitForLeadership(altered)
	for range 3 {
		added, err := c.AddNode()
		require.NoError(t, err)
		require.NoError(t, added.Start())
	}
	waitForLog(t, altered, fmt.Sprintf("(?s)(split a shard.*){%d}found a divergence", initialShardCount))
	waitUntil(t, func(t *assert.CollectT) {
		result, err := c.client.Verify(newContext(c.t), &lagboundv1.VerifyRequest{})
		require.NoError(t, err)
		require.True(t, result.GetConsistent(), "%v", result)
	})
	for i := range alteredRecordCount {
		waitUntil(t, func(t *assert.CollectT) {
			status, body := c.sendRequest("GET", c.nodes[1].GetURL(fmt.Sprint("/v1/records/a", i)), "", "")
			require.Equal(t, http.StatusOK, status, body)
			assert.NotContains(c.t, body, "altered")
		})
	}
	for _, node := range c.GetNodes()[1:] {
		require.NotContains(t, readFile(t, node.LogPath), "differs from the majority")
	}
}
