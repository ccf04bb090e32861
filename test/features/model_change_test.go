package features_test

import (
	"context"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

var modelChangeRecordCount = flag.Int("model-change-records", 0,
	"run TestChangeOfModelUnderLoad with this many records, and check its refusals, latencies and disk space")

// putEmbeddings creates m0 and so on.
func (c *testCluster) putEmbeddings(model embeddingModel, count int) {
	for start := 0; start < count; start += 500 {
		var operations []*lagboundv1.Operation
		for number := start; number < min(count, start+500); number++ {
			operations = append(operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", number),
				Fields: client.Fields{"price": client.Int64(int64(number))}, Embedding: model.computeEmbedding(number),
			})
		}
		c.write(operations)
	}
}

// fillEmbedding is the loop of docs/guides/embeddings.md. It calls onProgress with the number of records that it has filled.
func (c *testCluster) fillEmbedding(name string, model embeddingModel, onProgress func(filledCount int)) {
	query := &lagboundv1.QueryRequest{
		Filter: client.Filter{lagboundv1.EmbeddingKey: client.HasEmbedding(name, false)}, Limit: new(uint32(500)),
	}
	for filledCount := 0; ; {
		page, err := c.client.Query(c.t.Context(), query)
		require.NoError(c.t, err)
		if len(page.Records) == 0 && query.Cursor == "" {
			return
		}
		request := &lagboundv1.WriteRequest{Elastic: true}
		for _, stored := range page.Records {
			number, err := strconv.Atoi(stored.Id[1:])
			require.NoError(c.t, err)
			request.Operations = append(request.Operations, &lagboundv1.Operation{
				Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: stored.Id, IfVersion: &stored.Version,
				Embeddings: map[string]*lagboundv1.Embedding{name: {Values: model.computeEmbedding(number)}},
			})
		}
		response, err := c.client.Write(c.t.Context(), request)
		require.NoError(c.t, err)
		for _, result := range response.Results {
			if result.Error == nil {
				filledCount++
			} else {
				c.requireLastFailure("VERSION_CONFLICT", result.Error.Code == client.VersionConflict, result.Error.Message)
			}
		}
		query.Cursor = page.NextCursor
		onProgress(filledCount)
	}
}

// requireRecall compares searches with exact ones, for queries that are no records.
func (c *testCluster) requireRecall(name string, model embeddingModel, recordCount int) {
	const queryCount, k = 50, 10
	hitCount := 0
	for i := range queryCount {
		request := &lagboundv1.SearchRequest{
			Using: name, Embedding: model.computeEmbedding(recordCount + i), Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG,
		}
		found, err := c.client.Search(c.t.Context(), request)
		require.NoError(c.t, err)
		request.Exact = true
		expected, err := c.client.Search(c.t.Context(), request)
		require.NoError(c.t, err)
		for _, hit := range found.Records {
			if hit.GetDistance() <= expected.Records[k-1].GetDistance() {
				hitCount++
			}
		}
	}
	c.t.Logf("the recall of %s is %.3f", name, float64(hitCount)/(queryCount*k))
	require.GreaterOrEqual(c.t, float64(hitCount)/(queryCount*k), 0.95)
}

func (c *testCluster) logNodeUsage(moment string) *lagboundv1.NodeStatus {
	node := c.getStatus().Nodes[0]
	c.t.Logf("%s: capacity %d, memory %d MiB, disk %d MiB",
		moment, node.RecordCapacity, node.MemoryBytes>>20, node.DiskBytes>>20)
	return node
}

func TestChangeOfModelUnderLoad(t *testing.T) {
	t.Parallel()
	oldModel, newModel := embeddingModel{1, 96}, embeddingModel{2, 48}
	recordCount, writesPerSecond, settleTime, isMeasured := 6000, 100, time.Duration(0), *modelChangeRecordCount > 0
	config := localcluster.Config{NodeCount: 3, Arguments: []string{"--change-retention=1s"}}
	if isMeasured {
		oldModel.dimensions, newModel.dimensions, config.MemoryLimit = 768, 512, 2<<30
		recordCount, writesPerSecond, settleTime = *modelChangeRecordCount, 1000, 15*time.Second
	}
	c := startNodes(t, config)
	c.requireSuccess(fmt.Sprint("init --dimensions ", oldModel.dimensions))
	c.putEmbeddings(oldModel, recordCount)
	c.requireRecall("default", oldModel, recordCount)
	time.Sleep(settleTime)
	initial := c.logNodeUsage("with the old embedding")

	s := &sellers{cluster: c, model: oldModel, recordCount: recordCount}
	phases := []*sellerPhase{s.beginPhase("before")}
	ctx, stopSellers := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stopSellers()
	stub := c.newStub()
	running.Go(func() { s.run(ctx, stub, writesPerSecond) })
	time.Sleep(settleTime)

	phases = append(phases, s.beginPhase("add and fill"))
	c.requireSuccess(fmt.Sprint("embedding add v2 --element-type float16 --dimensions ", newModel.dimensions))
	victim, start := c.GetNodes()[2], time.Now()
	c.fillEmbedding("v2", newModel, func(filledCount int) {
		switch {
		case len(phases) == 2 && filledCount > recordCount/2:
			phases = append(phases, s.beginPhase("fill while a node is killed and restarts"))
			victim.Kill()
		case !victim.IsRunning() && filledCount > recordCount*3/4:
			require.NoError(t, victim.Start())
		}
	})
	t.Logf("the fill took %s", time.Since(start))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	phases = append(phases, s.beginPhase("checks"))
	c.requireRecall("default", oldModel, recordCount)
	c.requireRecall("v2", newModel, recordCount)
	requireValues := func(hasOld bool) {
		for number, stored := range c.readListings(min(recordCount, 20_000)) {
			require.Equal(t, newModel.computeEmbedding(number), stored.GetEmbeddingValues("v2"))
			require.Equal(t, hasOld, slices.Equal(oldModel.computeEmbedding(number), stored.Embedding))
		}
	}
	requireValues(true)
	both := c.logNodeUsage("with both")
	require.Less(t, both.RecordCapacity, initial.RecordCapacity)

	s.stopSendingEmbeddings()
	phases, start = append(phases, s.beginPhase("drop")), time.Now()
	c.requireSuccess("embedding drop default")
	c.waitUntilEmbeddingsRemoved()
	t.Logf("the removal took %s", time.Since(start))
	time.Sleep(settleTime)
	stopSellers()
	running.Wait()
	requireValues(false)
	c.requireRecall("v2", newModel, recordCount)
	c.requireConsistent()

	fresh := startNodes(t, localcluster.Config{NodeCount: 1, MemoryLimit: config.MemoryLimit})
	fresh.requireSuccess(fmt.Sprint("init --replicas 1 --dimensions ", newModel.dimensions))
	require.Greater(t, c.logNodeUsage("after the drop").RecordCapacity, fresh.getStatus().Nodes[0].RecordCapacity*9/10)
	for _, phase := range phases {
		if len(phase.latencies) > 0 {
			t.Logf("%s: %d writes, %d refused, p99 %s", phase.name, len(phase.latencies), phase.refusedCount, phase.computeP99())
		}
	}
	if !isMeasured {
		return
	}
	oldElementCount := uint64(recordCount * oldModel.dimensions)
	c.waitUntil("the old embedding's disk space returns", func() bool {
		time.Sleep(5 * time.Second)
		return c.logNodeUsage("later").DiskBytes < both.DiskBytes-3*oldElementCount // Of 4 bytes each.
	})
	require.Less(t, c.getStatus().Nodes[0].MemoryBytes, both.MemoryBytes-oldElementCount)
	for _, phase := range []*sellerPhase{phases[1], phases[4]} {
		require.LessOrEqual(t, phase.refusedCount, len(phase.latencies)/1000, phase.name)
		require.Less(t, phase.computeP99(), 2*phases[0].computeP99(), phase.name)
	}
}

func TestEmbeddingThatCannotFitIsRefusedWithTheSizes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 192 << 20}, 1)
	c.putEmbeddings(embeddingModel{1, dimensions}, 30_000)
	capacity := c.getStatus().Nodes[0].RecordCapacity
	status, response := c.sendHTTP("PUT", "/v1/embeddings/large", `{"dimensions": 4096}`)
	require.NotEqual(t, 200, status)
	require.Regexp(t,
		`CAPACITY_EXCEEDED.* needs about \d{8} bytes on node n1, and --memory-limit leaves \d+: the node holds 30000 records`,
		response)
	require.Empty(t, c.getStatus().Schema.Embeddings)
	require.Equal(t, capacity, c.getStatus().Nodes[0].RecordCapacity)
	c.requireSuccess("embedding add small --dimensions 64")
}

func TestDropContinuesThroughASplitAndARestart(t *testing.T) {
	t.Parallel()
	const count = 20_000
	c := startCluster(t, localcluster.Config{NodeCount: 3}, 1)
	c.putEmbeddings(embeddingModel{1, dimensions}, count)
	c.requireSuccess("embedding add image --metric l2 --dimensions 2")
	c.setEmbedding("image", 2, count)
	expected := c.readListings(count)
	added, err := c.AddNode()
	require.NoError(t, err)
	require.NoError(t, added.Start())
	c.requireSuccess("embedding drop default")
	c.restartNodes()
	c.requireSuccess("embedding add default --dimensions 7")
	c.waitUntil("the new node has replicas of a split shard", func() bool {
		status := c.getStatus()
		return len(status.Shards) > 1 && len(status.Nodes) == 4 && status.Nodes[3].RecordCount > 0
	})
	c.waitUntilEmbeddingsRemoved()
	for _, stored := range expected {
		stored.Embedding = nil
	}
	requireEqualRecords(t, expected, c.readListings(count))
	c.requireFilterMatches(`{"$embedding": {"name": "default", "exists": true}}`, "")
	c.requireConsistent()
}
