package faults

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/checker"
)

// Besides its own assertions, each scenario has its whole history checked.

func startScenario(t *testing.T, config clusterConfig) (*testCluster, []*testNode) {
	t.Parallel()
	c := startCluster(t, config)
	return c, c.getNodes()
}

func newPut(id string, content checker.Content) *checker.Write {
	return &checker.Write{Kind: checker.Put, ID: id, Content: content}
}

// generatePuts returns count records with consecutive embeddings from first. Each
// id is formatID of its embedding.
func generatePuts(first checker.Embedding, count int) []*checker.Write {
	writes := make([]*checker.Write, count)
	for i := range writes {
		embedding := first + checker.Embedding(i)
		writes[i] = newPut(formatID(embedding), checker.Content{Embedding: embedding, Price: int64(1000 + i)})
	}
	return writes
}

func formatID(embedding checker.Embedding) string { return fmt.Sprintf("e%d", embedding) }

func generateDeletes(ids ...string) []*checker.Write {
	writes := make([]*checker.Write, len(ids))
	for i, id := range ids {
		writes[i] = &checker.Write{Kind: checker.Delete, ID: id}
	}
	return writes
}

func listWriteIDs(writes []*checker.Write) []string {
	ids := make([]string, len(writes))
	for i, write := range writes {
		ids[i] = write.ID
	}
	return ids
}

func newSearch(embedding checker.Embedding, k int, isStrong bool) checker.QueryRequest {
	return checker.QueryRequest{Kind: checker.Search, Embedding: embedding, Limit: k, IsStrong: isStrong}
}

// waitUntilIndexed returns once every replica has indexed the acknowledged writes.
func (c *testCluster) waitUntilIndexed() {
	response, err := c.verify()
	require.NoError(c.t, err)
	require.True(c.t, response.Consistent, "verify: %v", response)
}

func (c *testCluster) waitUntilTombstonesAreReclaimed(node *testNode) {
	c.waitUntil("tombstones are reclaimed", func(context.Context) error {
		if count := c.getStatus(node).TombstoneCount; count > 0 {
			return fmt.Errorf("tombstone_count is %d", count)
		}
		return nil
	})
}

// requireRecall compares graph searches with the true 10 nearest of records.
func (c *testCluster) requireRecall(records []*checker.Write) {
	const queryCount, k, minRecall = 64, 10, 0.95
	distances, hitCount, nodes := checker.Distances{}, 0, c.getNodes()
	for i := range queryCount {
		query := checker.Embedding(checker.MaxEmbedding - i)
		exact := make([]float64, len(records))
		for j, record := range records {
			exact[j] = distances.Compute(query, record.Content.Embedding)
		}
		slices.Sort(exact)
		for _, record := range c.query(nodes[i%len(nodes)], newSearch(query, k, true)).Pages[0].Records {
			if distances.Compute(query, record.Content.Embedding) <= exact[k-1] {
				hitCount++
			}
		}
	}
	recall := float64(hitCount) / (queryCount * k)
	c.t.Logf("recall@%d is %.3f over %d records", k, recall, len(records))
	require.GreaterOrEqual(c.t, recall, minRecall)
}

// startQueries repeats requests at each of nodes until the returned function is called.
func (c *testCluster) startQueries(nodes []*testNode, generate func(generator) checker.QueryRequest) (stop func()) {
	var clients sync.WaitGroup
	running, cancel := context.WithCancel(context.Background())
	for i, node := range nodes {
		random := generator{Rand: rand.New(rand.NewPCG(c.seed, uint64(i)))}
		clients.Go(func() {
			for running.Err() == nil {
				runWithTimeout(requestTimeout, func(ctx context.Context) { node.client.Query(ctx, generate(random)) })
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

func generateSearch(random generator) checker.QueryRequest {
	return newSearch(random.generateEmbedding(), 10, random.isChosen(50))
}

func TestSharedVectorKeepsRecall(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const shared = 7
	copies := make([]*checker.Write, 5000)
	for i := range copies {
		copies[i] = newPut(fmt.Sprintf("copy-%d", i), checker.Content{Embedding: shared})
	}
	records := slices.Concat(copies, generatePuts(100, 50_000))
	c.write(nodes, records...)
	c.requireRecall(records)

	ids := listWriteIDs(copies)
	survivor := ids[2500]
	c.write(nodes, generateDeletes(slices.Delete(ids, 2500, 2501)...)...)
	for _, node := range nodes {
		require.Equal(t, []string{survivor}, listIDs(c.query(node, newSearch(shared, 1, true))))
	}
	c.converge()
}

func TestSearchAfterNearestAreDeleted(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprintf("builders-paused=%t", isPaused), func(t *testing.T) {
			c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
			const query = 1
			records := generatePuts(100, 6000)
			c.write(nodes, records...)
			c.waitUntilIndexed()
			distances := checker.Distances{}
			slices.SortFunc(records, func(a, b *checker.Write) int {
				return cmp.Compare(distances.Compute(query, a.Content.Embedding), distances.Compute(query, b.Content.Embedding))
			})
			if isPaused {
				c.pauseBuildersOf(nodes)
			}
			c.write(nodes, generateDeletes(listWriteIDs(records[:1000])...)...)
			for _, node := range nodes {
				ids := listIDs(c.query(node, newSearch(query, 10, false)))
				require.Len(t, ids, 10)
				require.Subset(t, listWriteIDs(records[1000:]), ids)
			}
			forEach(nodes, (*testNode).heal)
			c.converge()
		})
	}
}

func TestRepricedRecordIsOmittedWhileBuildersArePaused(t *testing.T) {
	// The long bound keeps the stale indexes in service.
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
	c.write(nodes, newPut("repriced", checker.Content{Price: 10, Embedding: 1}), newPut("cheap", checker.Content{Price: 20, Embedding: 2}))
	c.waitUntilIndexed()
	c.pauseBuildersOf(nodes)
	c.write(nodes, &checker.Write{Kind: checker.Patch, ID: "repriced", Parts: checker.PricePart, Content: checker.Content{Price: 900}})
	filter := checker.Filter{PriceBelow: 50}
	for _, node := range nodes {
		require.Equal(t, []string{"cheap"}, listIDs(c.query(node, checker.QueryRequest{Kind: checker.FieldQuery, Filter: filter, Limit: 10})))
		require.Equal(t, []string{"cheap"}, listIDs(c.query(node, checker.QueryRequest{Kind: checker.Search, Filter: filter, Limit: 10, Embedding: 1})))
		// A count may wait for the builders, but must not be 2.
		runWithTimeout(200*time.Millisecond, func(ctx context.Context) {
			node.client.Query(ctx, checker.QueryRequest{Kind: checker.Count, Filter: filter})
		})
	}
	forEach(nodes, (*testNode).heal)
	c.converge()
}

func TestRestartedReplicaHidesMissedDelete(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	c.write(nodes, generatePuts(1, 200)...)
	for i, stopped := range nodes {
		deleted := checker.Embedding(1 + i)
		c.waitUntilRepaired()
		c.waitUntilIndexed()
		require.NoError(t, stopped.stop())
		c.write(c.getNodes(stopped), generateDeletes(formatID(deleted))...)

		requests := []checker.QueryRequest{newSearch(deleted, 10, false), {Kind: checker.FieldQuery, Limit: 500}, {Kind: checker.Count}}
		stop := c.startQueries(slices.Repeat([]*testNode{stopped}, 4), func(random generator) checker.QueryRequest {
			return requests[random.IntN(len(requests))]
		})
		stopped.start()
		c.waitUntil("a key read succeeds", func(ctx context.Context) error {
			return convertCall(stopped.client.Read(ctx, []string{formatID(deleted)}).Call)
		})
		require.NotContains(t, listIDs(c.query(stopped, requests[0])), formatID(deleted))
		stop()
	}
	c.converge()
}

func TestRecreatedIDHasOneEntryAfterBuilderCrash(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
	c.write(nodes, generatePuts(100, 2000)...)
	const oldEmbedding, newEmbedding = 1, 2
	for i, trigger := range []faultinject.Trigger{
		{Failpoint: "builder/before-apply", IsPanic: true}, {Failpoint: "builder/after-apply", IsPanic: true},
		{Failpoint: "builder/before-apply"}, {Failpoint: "builder/after-apply"},
	} {
		id, victim := fmt.Sprintf("recreated-%d", i), nodes[i%len(nodes)]
		c.write(nodes, newPut(id, checker.Content{Seller: id, Embedding: oldEmbedding}))
		c.waitUntilIndexed()
		// The restart leaves a checkpoint that holds the old entry.
		require.NoError(t, victim.stop())
		victim.start()
		c.waitUntilRepaired()
		hasFired := victim.arm(trigger)
		c.write(c.getNodes(victim), generateDeletes(id)...)
		c.waitUntilFired(hasFired)
		c.write(c.getNodes(victim), newPut(id, checker.Content{Seller: id, Embedding: newEmbedding}))
		if !trigger.IsPanic {
			victim.restartAfterCrash(hasFired)
		}
		c.waitUntilRepaired()

		require.Equal(t, 1, c.query(victim, checker.QueryRequest{Kind: checker.Count, Filter: checker.Filter{Seller: id}}).Pages[0].Count)
		require.Contains(t, listIDs(c.query(victim, newSearch(newEmbedding, 10, true))), id)
		require.NotContains(t, listIDs(c.query(victim, newSearch(oldEmbedding, 10, true))), id)
		c.waitUntilIndexed()
	}
	c.converge()
}

func TestLastWriteIsIndexedAcrossLeaderChange(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{shardCount: 1})
	leader := c.findLeader()
	c.write([]*testNode{leader}, newPut("last", checker.Content{Price: 1, Embedding: 1}))
	leader.kill()
	time.Sleep(c.lagBound)
	for _, node := range c.getNodes(leader) {
		require.Equal(t, []string{"last"}, listIDs(c.query(node, newSearch(1, 10, false))))
		require.Equal(t, []string{"last"}, listIDs(c.query(node, checker.QueryRequest{Kind: checker.FieldQuery, Limit: 10})))
	}
	leader.start()
	c.converge()
}

// TestGraphIsEmptiedAndRefilled deletes every record in small steps. The API does
// not name the entry point, but each successive one is among them.
func TestGraphIsEmptiedAndRefilled(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	stop := c.startQueries(nodes, generateSearch)
	remaining := generatePuts(100, 1500)
	c.write(nodes, remaining...)
	for len(remaining) > 0 {
		count := max(1, len(remaining)/12)
		c.write(nodes, generateDeletes(listWriteIDs(remaining[:count])...)...)
		remaining = remaining[count:]
		require.Len(t, listIDs(c.query(nodes[len(remaining)%len(nodes)], newSearch(1, 10, true))), min(10, len(remaining)))
	}
	c.waitUntilTombstonesAreReclaimed(nodes[0])
	records := generatePuts(10_000, 3000)
	c.write(nodes, records...)
	c.requireRecall(records)
	stop()
	c.converge()
}

// TestSlotsAreReusedUnderQueries replaces a small graph 20 times over, so that
// slots are freed and reused while searches and inserts traverse it.
func TestSlotsAreReusedUnderQueries(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const liveCount, stepCount, turnoverCount = 1000, 100, 20
	live := generatePuts(100, liveCount)
	c.write(nodes, live...)
	stop := c.startQueries(nodes, generateSearch)
	for step := range turnoverCount * liveCount / stepCount {
		created := generatePuts(checker.Embedding(100+liveCount+step*stepCount), stepCount)
		c.write(nodes, slices.Concat(generateDeletes(listWriteIDs(live[:stepCount])...), created)...)
		live = append(live[stepCount:], created...)
	}
	c.requireRecall(live)
	stop()
	c.converge()
}

func TestPurgeResumesAndKeepsRenewedRecords(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const recordCount, expiry = 20_000, 1
	records := generatePuts(100, recordCount)
	for _, record := range records {
		record.Content.ExpiresAt = expiry
	}
	c.write(nodes, records...)
	var purge *checker.Purge
	runWithTimeout(recoveryTimeout, func(ctx context.Context) { purge = nodes[0].client.CreatePurge(ctx, checker.Filter{ExpiresAt: expiry}) })
	require.NoError(t, convertCall(purge.Call))
	renewals := batch{key: generateToken()}
	for _, record := range records[:maxBatchSize] {
		renewals.writes = append(renewals.writes, &checker.Write{
			Kind: checker.Patch, ID: record.ID, Parts: checker.ExpiresAtPart, Content: checker.Content{ExpiresAt: renewedExpiry},
		})
	}
	c.settle(nodes, renewals)
	c.killAll()
	c.waitForPurge(purge)

	renewedCount := len(slices.DeleteFunc(renewals.writes, func(write *checker.Write) bool { return write.GetAcknowledgment() == nil }))
	countRecords := checker.QueryRequest{Kind: checker.Count, Filter: checker.Filter{ExcludedSeller: probeQuery.Filter.Seller}}
	require.Equal(t, renewedCount, c.query(nodes[1], countRecords).Pages[0].Count)
	require.EqualValues(t, recordCount-renewedCount, purge.DeletedCount)
	c.converge()
}

// TestRetryDoesNotRecreateDeletedRecord repeats a put after a delete, a restart of
// all nodes, and the replacement of every disk.
func TestRetryDoesNotRecreateDeletedRecord(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	puts := batch{generateToken(), generatePuts(1, probeCount)}
	c.settle(nodes, puts)
	c.write(nodes, generateDeletes(listWriteIDs(puts.writes)...)...)
	c.killAll()
	for _, node := range nodes {
		c.waitUntilRepaired()
		node.kill()
		node.removeData()
		node.start()
	}
	c.waitUntilRepaired()
	runWithTimeout(recoveryTimeout, func(ctx context.Context) { nodes[0].client.Write(ctx, puts.key, puts.writes) })
	c.settle(nodes, puts)
	require.Empty(t, listIDs(c.query(nodes[0], newSearch(1, 10, true))))
	c.converge()
}
