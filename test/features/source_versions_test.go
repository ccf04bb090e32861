package features_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/backup"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// sourceDatabase is another database, whose row i has the id m0, m1 and so on.
type sourceDatabase struct {
	// events is in order of source version, and lastEvents has the last of each row.
	events, lastEvents []*lagboundv1.Operation
	random             *rand.Rand
}

// newSourceDatabase gives each row up to four events, and ends about half of them with a delete.
func newSourceDatabase(rowCount int) *sourceDatabase {
	d := &sourceDatabase{lastEvents: make([]*lagboundv1.Operation, rowCount), random: rand.New(rand.NewPCG(5, 6))}
	for i := range 4 * rowCount {
		row := i % rowCount
		if i >= rowCount && d.random.IntN(3) == 0 {
			continue
		}
		event := &lagboundv1.Operation{Id: fmt.Sprint("m", row), SourceVersion: new(uint64(1<<60 + i))}
		event.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE
		if choice := d.random.IntN(4); choice < 2 {
			event.Op = lagboundv1.OperationKind_OPERATION_KIND_PUT
			event.Fields = client.Fields{"price": client.Int64(int64(i)), "seller": client.Keyword(fmt.Sprint("s", row%10))}
			event.Embedding = []float32{float32(i), 1, 2, 3}
			if choice == 0 {
				event.Op, event.Upsert = lagboundv1.OperationKind_OPERATION_KIND_PATCH, true
			}
		}
		d.events, d.lastEvents[row] = append(d.events, event), event
	}
	return d
}

// sendEvents sends each event twice, in random order and concurrently. It calls interrupt after half of them.
func (d *sourceDatabase) sendEvents(c *testCluster, interrupt func()) {
	events := slices.Concat(d.events, d.events)
	d.random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	var senders errgroup.Group
	senders.SetLimit(8)
	batches := slices.Collect(slices.Chunk(events, 100))
	for i, batch := range batches {
		senders.Go(func() error {
			response, err := c.client.Write(c.t.Context(), &lagboundv1.WriteRequest{Operations: batch})
			if err != nil {
				return err
			}
			return client.GetFirstError(response)
		})
		if i == len(batches)/2 && interrupt != nil {
			interrupt()
		}
	}
	require.NoError(c.t, senders.Wait())
}

func (d *sourceDatabase) requireEqualState(c *testCluster) {
	c.t.Helper()
	for row, stored := range c.readListings(len(d.lastEvents)) {
		last := d.lastEvents[row]
		if last.Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE {
			require.Nil(c.t, stored, last.Id)
			continue
		}
		require.Equal(c.t, last.GetSourceVersion(), stored.GetSourceVersion(), last.Id)
		require.Equal(c.t, last.Fields["price"].GetInt64(), stored.Fields["price"].GetInt64(), last.Id)
		require.Equal(c.t, last.Embedding, stored.Embedding, last.Id)
	}
}

// requireNoEffect repeats all events, and requires that none is a change.
func (d *sourceDatabase) requireNoEffect(c *testCluster) {
	c.t.Helper()
	feed := startConsumer(c)
	d.sendEvents(c, nil)
	feed.readToEnd(c, 1000)
	require.Empty(c.t, feed.versions)
	d.requireEqualState(c)
}

// killLeader kills the node that leads the first shard.
func (c *testCluster) killLeader() {
	var leader *localcluster.Node
	c.waitUntil("the first shard has a leader", func() bool {
		name := c.getStatus().Shards[0].Leader
		index := slices.IndexFunc(c.GetNodes(), func(node *localcluster.Node) bool { return node.Name == name })
		leader = c.GetNodes()[max(index, 0)]
		return index >= 0
	})
	leader.Kill()
}

func TestEventsInAnyOrderSurvivePurgeRepairSplitAndRestore(t *testing.T) {
	t.Parallel()
	c, source := startCluster(t, localcluster.Config{NodeCount: 3}, 1), newSourceDatabase(4000)
	source.sendEvents(c, func() { c.killLeader() })
	source.requireEqualState(c)

	c.requireSuccess(`purge --filter {"seller":"s3"} --wait`)
	for row := 3; row < len(source.lastEvents); row += 10 {
		source.lastEvents[row] = &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE}
	}
	c.Kill()
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	source.requireNoEffect(c)

	// A fourth node makes the shard split. Then each remaining replica of the markers is replaced.
	_, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, c.StartNodes())
	c.waitUntil("the new node has replicas of a split shard", func() bool {
		status := c.getStatus()
		return len(status.Shards) > 1 && len(status.Nodes) == 4 && status.Nodes[3].RecordCount > 0
	})
	source.requireNoEffect(c)
	for _, node := range c.GetNodes()[:3] {
		c.waitUntilRepaired()
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
	}
	c.waitUntilRepaired()
	source.requireNoEffect(c)
	c.requireConsistent()

	directory, recordCount := t.TempDir(), c.getStatus().RecordCount
	require.Contains(t, c.requireSuccess("backup "+directory), fmt.Sprintf("Records: %d.", recordCount))
	_, err = c.newStub().ReadBackup(t.Context(), &lagboundv1.ReadBackupRequest{})
	require.ErrorContains(t, err, "upgrade the client")
	c.Kill()

	// The target has no record, but a marker that the restore must remove.
	target := startCluster(t, localcluster.Config{NodeCount: 1}, 3)
	target.requireSuccess("delete other --source-version 9")
	target.requireSuccess("restore " + directory)
	source.requireNoEffect(target)
	require.Contains(t, target.requireSuccess("put other -f price=1 --source-version 1"), "Stored other")
}

// waitUntilRepaired waits until every node is ready, and each shard has three serving replicas.
func (c *testCluster) waitUntilRepaired() {
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
	c.waitUntil("every shard has three serving replicas", func() bool {
		return !slices.ContainsFunc(c.getStatus().Shards, func(shard *lagboundv1.ShardStatus) bool {
			return len(shard.Replicas) != 3 || slices.ContainsFunc(shard.Replicas, func(r *lagboundv1.ReplicaStatus) bool {
				return r.State != lagboundv1.ReplicaState_REPLICA_STATE_SERVING
			})
		})
	})
}

func (c *testCluster) requireResponse(method, path, body, expected string) {
	c.t.Helper()
	_, response := c.sendHTTP(method, path, body)
	require.JSONEq(c.t, expected, response)
}

func (c *testCluster) requireInvalid(method, path, body, expectedMessage string) {
	c.t.Helper()
	status, response := c.sendHTTP(method, path, body)
	require.Equal(c.t, http.StatusBadRequest, status, response)
	require.Contains(c.t, response, expectedMessage)
}

func TestSourceVersionsThroughHTTPAndCommands(t *testing.T) {
	t.Parallel()
	const path = "/v1/records/m1"
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireResponse("DELETE", path+"?source_version=7", "", `{"version": 1, "found": false, "applied": true}`)
	c.requireResponse("PUT", path, `{"source_version": 5}`, `{"version": 0, "applied": false}`)
	c.requireResponse("PATCH", path, `{"source_version": 7, "if_version": 9}`, `{"version": 0, "applied": false}`)
	c.requireResponse("POST", "/v1/write", `{"operations": [
		{"op": "patch", "id": "m1", "upsert": true, "source_version": 6},
		{"op": "put", "id": "m1", "source_version": 9223372036854775806},
		{"op": "delete", "id": "m1", "source_version": 7}]}`, `{"results": [
		{"version": 0, "found": false, "applied": false},
		{"version": 2, "found": false, "applied": true},
		{"version": 2, "found": true, "applied": false}]}`)
	for _, request := range [][3]string{
		{"GET", path, ""}, {"POST", "/v1/read", `{"ids": ["m1"]}`},
		{"POST", "/v1/query", `{"consistency": "strong", "with_fields": []}`},
	} {
		_, response := c.sendHTTP(request[0], request[1], request[2])
		require.Contains(t, response, `"source_version":9223372036854775806`, request[1])
	}
	for _, value := range []string{"0", "-1", "1.5", `"8"`, "null", "9223372036854775808"} {
		c.requireInvalid("PUT", path, `{"source_version": `+value+`}`, "source_version")
		c.requireInvalid("DELETE", path+"?source_version="+value, "", "source_version")
	}
	for _, command := range []string{"put m1 -f price=1", "patch m1 -f price=1", "delete m1"} {
		require.Contains(t, c.requireSuccess(command+" --source-version 8"), "Skipped")
	}
	require.Regexp(t, "SOURCE VERSION +9223372036854775806", c.requireSuccess("get m1"))
}

func TestAbortedRestoreLeavesNoSourceVersion(t *testing.T) {
	t.Parallel()
	c, source, directory := startCluster(t, localcluster.Config{NodeCount: 1}, 2), newSourceDatabase(2000), t.TempDir()
	source.sendEvents(c, nil)
	manifest, err := backup.Create(t.Context(), newBackupConfig(c, directory))
	require.NoError(t, err)
	c.requireSuccess(`purge --wait --filter {"price":{"gte":0}}`)
	c.interruptRestore(directory, manifest)
	c.requireSuccess("restore --abort")
	var deletes []*lagboundv1.Operation
	for _, event := range source.lastEvents {
		deletes = append(deletes, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: event.Id, SourceVersion: new(uint64(1)),
		})
	}
	require.NotContains(t, c.write(deletes), uint64(0), "a skipped delete of an absent id has version 0")
}

func TestSourceVersionOfDeletedIDExpires(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Arguments: []string{"--source-version-retention", "1s"}}, 1)
	c.requireSuccess("put live -f price=1 --source-version 7")
	c.requireSuccess("delete m1 --source-version 7")
	c.waitUntil("a late event applies", func() bool {
		response, err := c.client.Put(t.Context(), &lagboundv1.PutRequest{Id: "m1", SourceVersion: new(uint64(1))})
		require.NoError(t, err)
		return response.Applied
	})
	require.Contains(t, c.requireSuccess("delete live --source-version 7"), "Skipped")
}

func TestExportAndImportKeepSourceVersions(t *testing.T) {
	t.Parallel()
	c, source := startCluster(t, localcluster.Config{NodeCount: 1}, 2), newSourceDatabase(200)
	source.sendEvents(c, nil)
	for _, name := range []string{"all.jsonl", "all.csv", "all.parquet"} {
		path := filepath.Join(t.TempDir(), name)
		c.requireSuccess("export " + path)
		require.Contains(t, c.requireSuccess("import "+path), "changed nothing")
		require.NotContains(t, c.requireSuccess("import --ignore-columns source_version "+path), "changed nothing")
		target := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
		target.requireSuccess("import " + path)
		source.requireEqualState(target)
		target.Kill()
	}

	// Rows of one id act as separate writes. The row with version 3 precedes the stored version.
	path := filepath.Join(t.TempDir(), "events.jsonl")
	c.requireSuccess("put row -f price=5 --source-version 5")
	require.NoError(t, os.WriteFile(path, []byte(`{"id": "row", "source_version": 3, "seller": "old"}
{"id": "row", "source_version": 7, "price": 7}
{"id": "row", "source_version": 6, "price": 6}
`), 0o600))
	require.Contains(t, c.requireSuccess("import "+path), "2 of the imported rows changed nothing")
	require.Contains(t, c.requireSuccess("get row --json"), `"source_version":7,"fields":{"price":7}`)
}

// W1120
func TestImportOfALaterExportClearsWhatTheSourceHasRemoved(t *testing.T) {
	t.Parallel()
	source, target := startCluster(t, localcluster.Config{NodeCount: 1}, 1), startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	for _, c := range []*testCluster{source, target} {
		c.requireSuccess("embedding add image --dimensions 2")
	}
	for i, name := range []string{"all.jsonl", "all.csv", "all.parquet"} {
		path, id := filepath.Join(t.TempDir(), name), fmt.Sprint("m", i)
		target.requireSuccess("put " + id + " -f price=1 -f expires_at=9 --payload 7 --named-embedding image=[1,2] --source-version 1")
		source.requireSuccess("put " + id + " -f price=2 --source-version 2")
		source.requireSuccess(fmt.Sprintf(`export %s --filter {"$id":%q}`, path, id))
		target.requireSuccess("import " + path)
		require.Contains(t, target.requireSuccess("get --json "+id), `"source_version":2,"fields":{"price":2}}`, name)

		// Another program may add an embedding under the same source version.
		target.requireSuccess("patch " + id + " --named-embedding image=[3,4]")
		require.Contains(t, target.requireSuccess("import "+path), "changed nothing", name)
		// L1160: without its source version, the row clears nothing.
		target.requireSuccess("import --ignore-columns source_version " + path)
		require.Contains(t, target.requireSuccess("get --json "+id), `"image":[3,4]`, name)
	}
}

func TestFieldCalledSourceVersionKeepsItsColumn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	c.requireSuccess("index add source_version int64")
	c.requireSuccess("put m1 -f source_version=3 --source-version 7")
	for _, name := range []string{"all.jsonl", "all.csv", "all.parquet"} {
		path := filepath.Join(t.TempDir(), name)
		c.requireSuccess("export " + path)
		target := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
		target.requireSuccess("index add source_version int64")
		target.requireSuccess("import " + path)
		require.Contains(t, target.requireSuccess("get m1 --json"), `"source_version":7,"fields":{"source_version":3}`)
		target.Kill()
	}
}

// R383
func TestDeleteMarkersOfAnIdleShardFreeTheirSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Arguments: []string{"--source-version-retention", "10s"}}, 1)
	for batch := range 40 {
		operations := make([]*lagboundv1.Operation, 1000)
		for i := range operations {
			operations[i] = &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: fmt.Sprintf("%0200d", batch*1000+i), SourceVersion: new(uint64(1)),
			}
		}
		c.write(operations)
	}
	c.waitUntil("the tables of the markers are deleted", func() bool {
		paths, err := filepath.Glob(filepath.Join(c.GetNodes()[0].DataDirectory, "current/store/results/*"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		var byteCount int64
		for _, path := range paths {
			if info, err := os.Stat(path); err == nil {
				byteCount += info.Size()
			}
		}
		return byteCount < 1<<20
	})
}

func TestPutsThatNameEveryEmbeddingConvergeInAnyOrder(t *testing.T) {
	t.Parallel()
	c, random := startCluster(t, localcluster.Config{NodeCount: 1}, 1), rand.New(rand.NewPCG(7, 8))
	c.requireSuccess("embedding add image --dimensions 2")
	const rowCount, eventCount = 300, 4
	var events []*lagboundv1.Operation
	lastEvents := make([]*lagboundv1.Operation, rowCount)
	for i := range rowCount * eventCount {
		event := &lagboundv1.Operation{Id: fmt.Sprint("m", i%rowCount), SourceVersion: new(uint64(i + 1))}
		if event.Op = lagboundv1.OperationKind_OPERATION_KIND_DELETE; random.IntN(4) > 0 {
			event.Op, event.Embeddings = lagboundv1.OperationKind_OPERATION_KIND_PUT, map[string]*lagboundv1.Embedding{"image": {}}
			if event.ClearEmbedding = random.IntN(2) == 0; !event.ClearEmbedding {
				event.Embedding = []float32{float32(i), 1, 2, 3}
			}
			if random.IntN(2) == 0 {
				event.Embeddings["image"].Values = []float32{float32(i), 1}
			}
		}
		events, lastEvents[i%rowCount] = append(events, event), event
	}
	random.Shuffle(len(events), func(i, j int) { events[i], events[j] = events[j], events[i] })
	c.write(events)
	for row, stored := range c.readListings(rowCount) {
		last := lastEvents[row]
		require.Equal(t, last.Op == lagboundv1.OperationKind_OPERATION_KIND_DELETE, stored == nil, last.Id)
		require.Equal(t, last.Embedding, stored.GetEmbedding(), last.Id)
		require.Equal(t, last.Embeddings["image"].GetValues(), stored.GetEmbeddingValues("image"), last.Id)
	}
}
