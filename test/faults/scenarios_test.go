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
	"github.com/lagbound/lagbound/test/driver"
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
	response, err := c.Verify()
	require.NoError(c.t, err)
	require.True(c.t, response.Consistent, "verify: %v", response)
}

func (c *testCluster) waitUntilTombstonesAreReclaimed(node *testNode) {
	c.WaitUntil("tombstones are reclaimed", func(context.Context) error {
		if count := c.GetStatus(node).TombstoneCount; count > 0 {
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
		for _, record := range c.Query(nodes[i%len(nodes)], newSearch(query, k, true)).Pages[0].Records {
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
func (c *testCluster) startQueries(nodes []*testNode, generate func(driver.Generator) checker.QueryRequest) (stop func()) {
	var clients sync.WaitGroup
	running, cancel := context.WithCancel(context.Background())
	for i, node := range nodes {
		random := driver.Generator{Rand: rand.New(rand.NewPCG(c.seed, uint64(i)))}
		clients.Go(func() {
			for running.Err() == nil {
				driver.RunWithTimeout(driver.RequestTimeout, func(ctx context.Context) {
					node.client.Query(ctx, generate(random))
				})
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

func generateSearch(random driver.Generator) checker.QueryRequest {
	return newSearch(random.GenerateEmbedding(), 10, random.IsChosen(50))
}

func TestSharedVectorKeepsRecall(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const shared = 7
	copies := make([]*checker.Write, 5000)
	for i := range copies {
		copies[i] = newPut(fmt.Sprintf("copy-%d", i), checker.Content{Embedding: shared})
	}
	records := slices.Concat(copies, generatePuts(100, 50_000))
	c.Write(nodes, records...)
	c.requireRecall(records)

	ids := listWriteIDs(copies)
	survivor := ids[2500]
	c.Write(nodes, generateDeletes(slices.Delete(ids, 2500, 2501)...)...)
	for _, node := range nodes {
		require.Equal(t, []string{survivor}, driver.ListIDs(c.Query(node, newSearch(shared, 1, true))))
	}
	c.Converge()
}

func TestSearchAfterNearestAreDeleted(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprintf("builders-paused=%t", isPaused), func(t *testing.T) {
			c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
			const query = 1
			records := generatePuts(100, 6000)
			c.Write(nodes, records...)
			c.waitUntilIndexed()
			distances := checker.Distances{}
			slices.SortFunc(records, func(a, b *checker.Write) int {
				return cmp.Compare(distances.Compute(query, a.Content.Embedding), distances.Compute(query, b.Content.Embedding))
			})
			if isPaused {
				c.pauseBuildersOf(nodes)
			}
			c.Write(nodes, generateDeletes(listWriteIDs(records[:1000])...)...)
			for _, node := range nodes {
				ids := driver.ListIDs(c.Query(node, newSearch(query, 10, false)))
				require.Len(t, ids, 10)
				require.Subset(t, listWriteIDs(records[1000:]), ids)
			}
			forEach(nodes, (*testNode).heal)
			c.Converge()
		})
	}
}

func TestRepricedRecordIsOmittedWhileBuildersArePaused(t *testing.T) {
	// The long bound keeps the stale indexes in service.
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
	c.Write(nodes, newPut("repriced", checker.Content{Price: 10, Embedding: 1}),
		newPut("cheap", checker.Content{Price: 20, Embedding: 2}))
	c.waitUntilIndexed()
	c.pauseBuildersOf(nodes)
	c.Write(nodes, &checker.Write{
		Kind: checker.Patch, ID: "repriced", Parts: checker.PricePart, Content: checker.Content{Price: 900},
	})
	filter := checker.Filter{PriceBelow: 50}
	for _, node := range nodes {
		require.Equal(t, []string{"cheap"},
			driver.ListIDs(c.Query(node, checker.QueryRequest{Kind: checker.FieldQuery, Filter: filter, Limit: 10})))
		require.Equal(t, []string{"cheap"}, driver.ListIDs(c.Query(node, checker.QueryRequest{
			Kind: checker.Search, Filter: filter, Limit: 10, Embedding: 1,
		})))
		// A count may wait for the builders, but must not be 2.
		driver.RunWithTimeout(200*time.Millisecond, func(ctx context.Context) {
			node.client.Query(ctx, checker.QueryRequest{Kind: checker.Count, Filter: filter})
		})
	}
	forEach(nodes, (*testNode).heal)
	c.Converge()
}

func TestRestartedReplicaHidesMissedDelete(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	c.Write(nodes, generatePuts(1, 200)...)
	for i, stopped := range nodes {
		deleted := checker.Embedding(1 + i)
		c.WaitUntilRepaired()
		c.waitUntilIndexed()
		require.NoError(t, stopped.stop())
		c.Write(c.getNodes(stopped), generateDeletes(formatID(deleted))...)

		requests := []checker.QueryRequest{
			newSearch(deleted, 10, false), {Kind: checker.FieldQuery, Limit: 500}, {Kind: checker.Count},
		}
		stop := c.startQueries(slices.Repeat([]*testNode{stopped}, 4), func(random driver.Generator) checker.QueryRequest {
			return requests[random.IntN(len(requests))]
		})
		stopped.start()
		c.WaitUntil("a key read succeeds", func(ctx context.Context) error {
			return driver.ConvertCall(stopped.client.Read(ctx, []string{formatID(deleted)}).Call)
		})
		require.NotContains(t, driver.ListIDs(c.Query(stopped, requests[0])), formatID(deleted))
		stop()
	}
	c.Converge()
}

func TestRecreatedIDHasOneEntryAfterBuilderCrash(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
	c.Write(nodes, generatePuts(100, 2000)...)
	const oldEmbedding, newEmbedding = 1, 2
	for i, trigger := range []faultinject.Trigger{
		{Failpoint: "builder/before-apply", IsPanic: true}, {Failpoint: "builder/after-apply", IsPanic: true},
		{Failpoint: "builder/before-apply"}, {Failpoint: "builder/after-apply"},
	} {
		id, victim := fmt.Sprintf("recreated-%d", i), nodes[i%len(nodes)]
		c.Write(nodes, newPut(id, checker.Content{Seller: id, Embedding: oldEmbedding}))
		c.waitUntilIndexed()
		// The restart leaves a checkpoint that holds the old entry.
		require.NoError(t, victim.stop())
		victim.start()
		c.WaitUntilRepaired()
		hasFired := victim.arm(trigger)
		c.Write(c.getNodes(victim), generateDeletes(id)...)
		c.waitUntilFired(hasFired)
		c.Write(c.getNodes(victim), newPut(id, checker.Content{Seller: id, Embedding: newEmbedding}))
		if !trigger.IsPanic {
			victim.restartAfterCrash(hasFired)
		}
		c.WaitUntilRepaired()

		require.Equal(t, 1, c.Query(victim, checker.QueryRequest{
			Kind: checker.Count, Filter: checker.Filter{Seller: id},
		}).Pages[0].Count)
		require.Contains(t, driver.ListIDs(c.Query(victim, newSearch(newEmbedding, 10, true))), id)
		require.NotContains(t, driver.ListIDs(c.Query(victim, newSearch(oldEmbedding, 10, true))), id)
		c.waitUntilIndexed()
	}
	c.Converge()
}

func TestLastWriteIsIndexedAcrossLeaderChange(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{shardCount: 1})
	leader := c.findLeader()
	c.Write([]*testNode{leader}, newPut("last", checker.Content{Price: 1, Embedding: 1}))
	leader.kill()
	time.Sleep(c.lagBound)
	for _, node := range c.getNodes(leader) {
		require.Equal(t, []string{"last"}, driver.ListIDs(c.Query(node, newSearch(1, 10, false))))
		require.Equal(t, []string{"last"},
			driver.ListIDs(c.Query(node, checker.QueryRequest{Kind: checker.FieldQuery, Limit: 10})))
	}
	leader.start()
	c.Converge()
}

// TestGraphIsEmptiedAndRefilled deletes every record in small steps. The API does
// not name the entry point, but each successive one is among them.
func TestGraphIsEmptiedAndRefilled(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	stop := c.startQueries(nodes, generateSearch)
	remaining := generatePuts(100, 1500)
	c.Write(nodes, remaining...)
	for len(remaining) > 0 {
		count := max(1, len(remaining)/12)
		c.Write(nodes, generateDeletes(listWriteIDs(remaining[:count])...)...)
		remaining = remaining[count:]
		require.Len(t, driver.ListIDs(c.Query(nodes[len(remaining)%len(nodes)], newSearch(1, 10, true))), min(10, len(remaining)))
	}
	c.waitUntilTombstonesAreReclaimed(nodes[0])
	records := generatePuts(10_000, 3000)
	c.Write(nodes, records...)
	c.requireRecall(records)
	stop()
	c.Converge()
}

// TestSlotsAreReusedUnderQueries replaces a small graph 20 times over, so that
// slots are freed and reused while searches and inserts traverse it.
func TestSlotsAreReusedUnderQueries(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const liveCount, stepCount, turnoverCount = 1000, 100, 20
	live := generatePuts(100, liveCount)
	c.Write(nodes, live...)
	stop := c.startQueries(nodes, generateSearch)
	for step := range turnoverCount * liveCount / stepCount {
		created := generatePuts(checker.Embedding(100+liveCount+step*stepCount), stepCount)
		c.Write(nodes, slices.Concat(generateDeletes(listWriteIDs(live[:stepCount])...), created)...)
		live = append(live[stepCount:], created...)
	}
	c.requireRecall(live)
	stop()
	c.Converge()
}

func TestPurgeResumesAndKeepsRenewedRecords(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	const recordCount, expiry = 20_000, 1
	records := generatePuts(100, recordCount)
	for _, record := range records {
		record.Content.ExpiresAt = expiry
	}
	c.Write(nodes, records...)
	var purge *checker.Purge
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
		purge = nodes[0].client.CreatePurge(ctx, checker.Filter{ExpiresAt: expiry})
	})
	require.NoError(t, driver.ConvertCall(purge.Call))
	renewals := driver.Batch{Key: driver.GenerateToken()}
	for _, record := range records[:driver.MaxBatchSize] {
		renewals.Writes = append(renewals.Writes, &checker.Write{
			Kind: checker.Patch, ID: record.ID, Parts: checker.ExpiresAtPart,
			Content: checker.Content{ExpiresAt: driver.RenewedExpiry},
		})
	}
	c.Settle(nodes, renewals)
	c.killAll()
	c.WaitForPurge(purge)

	renewedCount := len(slices.DeleteFunc(renewals.Writes, func(write *checker.Write) bool {
		return write.GetAcknowledgment() == nil
	}))
	countRecords := checker.QueryRequest{
		Kind: checker.Count, Filter: checker.Filter{ExcludedSeller: driver.ProbeQuery.Filter.Seller},
	}
	require.Equal(t, renewedCount, c.Query(nodes[1], countRecords).Pages[0].Count)
	require.EqualValues(t, recordCount-renewedCount, purge.DeletedCount)
	c.Converge()
}

// TestRetryDoesNotRecreateDeletedRecord repeats a put after a delete, a restart of
// all nodes, and the replacement of every disk.
func TestRetryDoesNotRecreateDeletedRecord(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	puts := driver.Batch{Key: driver.GenerateToken(), Writes: generatePuts(1, driver.ProbeCount)}
	c.Settle(nodes, puts)
	c.Write(nodes, generateDeletes(listWriteIDs(puts.Writes)...)...)
	c.killAll()
	for _, node := range nodes {
		c.WaitUntilRepaired()
		node.kill()
		node.removeData()
		node.start()
	}
	c.WaitUntilRepaired()
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) { nodes[0].client.Write(ctx, puts.Key, puts.Writes) })
	c.Settle(nodes, puts)
	require.Empty(t, driver.ListIDs(c.Query(nodes[0], newSearch(1, 10, true))))
	c.Converge()
}
