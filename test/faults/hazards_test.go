package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/testtier"
)

// TestWritesContinueWithOneServingReplica keeps a Raft majority, in which one
// builder is past the lag bound.
func TestWritesContinueWithOneServingReplica(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{lagBound: 2 * time.Second})
	c.StartWorkload()
	c.pauseBuildersOf(nodes[:1])
	time.Sleep(2 * c.lagBound)
	nodes[1].kill()
	c.RequireProgress(c.getNodes(nodes[1]))
	nodes[0].heal()
	nodes[1].start()
	c.Converge()
}

// fillCapacity creates records until every shard refuses, and returns the ids that were created.
func (c *testCluster) fillCapacity(first checker.Embedding) (ids []string) {
	for createdCount := -1; createdCount != len(ids); first += driver.MaxBatchSize {
		createdCount = len(ids)
		writes, key := generatePuts(first, driver.MaxBatchSize), driver.GenerateToken()
		c.WaitUntil("each create succeeds or exceeds the capacity", func(ctx context.Context) error {
			c.getNodes()[0].client.Write(ctx, key, writes)
			writes = slices.DeleteFunc(writes, func(write *checker.Write) bool {
				code := write.Attempts[len(write.Attempts)-1].Code
				if code == "" {
					ids = append(ids, write.ID)
				}
				return code == "" || code == checker.CapacityExceeded
			})
			if len(writes) > 0 {
				return fmt.Errorf("%d writes have no result, such as %+v", len(writes), writes[0])
			}
			return nil
		})
	}
	return ids
}

func TestFullNodesAcceptDeletesAndReuseMemory(t *testing.T) {
	testtier.RequireLong(t)
	c, nodes := startScenario(t, clusterConfig{memoryLimit: 128 << 20})
	ids := c.fillCapacity(100)
	c.logEvent("the cluster is full at %d records", len(ids))
	require.Greater(t, len(ids), 10*driver.MaxBatchSize)
	c.Write(nodes, &checker.Write{Kind: checker.Patch, ID: ids[0], Parts: checker.PricePart, Content: checker.Content{Price: 1}})

	// The stopped node replays the deletes and the creates into a full index.
	require.NoError(t, nodes[2].stop())
	deletedCount := len(ids) / 4
	c.Write(nodes[:2], generateDeletes(ids[:deletedCount]...)...)
	c.Write(nodes[:2], generatePuts(1_000_000, deletedCount*3/4)...)
	nodes[2].start()
	for range 3 {
		c.sleepBetween(200*time.Millisecond, time.Second)
		nodes[2].kill()
		nodes[2].start()
	}
	c.Converge()
}

// crashInCatchUp keeps a node down until the log that it needs is truncated, and
// crashes it while a snapshot replaces data that its checkpoint still describes.
func (c *testCluster) crashInCatchUp() {
	victim := c.chooseVictim()
	require.NoError(c.t, victim.stop())
	c.sleepBetween(6*time.Second, 8*time.Second)
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"host/after-stage", "host/before-install", "snapshot/before-ingest", "snapshot/after-ingest",
		"host/after-install", "builder/after-reconcile")})
	victim.start()
	c.waitUntilFired(hasFired)
	victim.restartAfterCrash(hasFired)
}

func (c *testCluster) crashInTruncation() {
	victim := c.chooseVictim()
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"host/before-truncate", "wal/before-remove", "wal/before-rename", "wal/after-rename")})
	c.waitUntilFired(hasFired)
	victim.restartAfterCrash(hasFired)
}

var shortRaftLog = patch{
	"internal/replication/host/config.go", "defaultRetainedLogBytes = 320 << 20", "defaultRetainedLogBytes = 128 << 10",
}

var shortAbsence = patch{"internal/node/storage.go", "MaxAbsence: n.config.ReplaceAfter", "MaxAbsence: 0"}

// TestTruncatedRaftLog retains so little log that the workload truncates it continually.
func TestTruncatedRaftLog(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	binary := buildPatched(t, "short-log", []patch{shortRaftLog, shortAbsence})
	for seed := uint64(4000); seed < 4012; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c, _ := startScenario(t, clusterConfig{seed: seed, binary: binary, lagBound: 2 * time.Second})
			c.runSchedule([]fault{
				{"crash-in-catch-up", (*testCluster).crashInCatchUp},
				chooseOne(c, faultCatalog...),
				{"crash-in-truncation", (*testCluster).crashInTruncation},
				findFault(t, "kill-all"),
			})
		})
	}
}

// TestPagingAndPurgeWaitForALaggingIndex moves one record ahead of the first page,
// and another into a purge's filter, while no index can learn of it.
func TestPagingAndPurgeWaitForALaggingIndex(t *testing.T) {
	const expiry = 1
	// The long bound keeps the stale indexes in service.
	c, nodes := startScenario(t, clusterConfig{lagBound: time.Minute})
	c.Write(nodes, newPut("a", checker.Content{Price: 10}), newPut("b", checker.Content{Price: 20}),
		newPut("repriced", checker.Content{Price: 30}), newPut("expired", checker.Content{Price: 900}))
	c.waitUntilIndexed()
	c.pauseBuildersOf(nodes)
	c.Write(nodes,
		&checker.Write{Kind: checker.Patch, ID: "repriced", Parts: checker.PricePart, Content: checker.Content{Price: 1}},
		&checker.Write{
			Kind: checker.Patch, ID: "expired", Parts: checker.ExpiresAtPart, Content: checker.Content{ExpiresAt: expiry},
		})

	var purge *checker.Purge
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
		purge = nodes[0].client.CreatePurge(ctx, checker.Filter{ExpiresAt: expiry})
	})
	require.NoError(t, driver.ConvertCall(purge.Call))
	request, queries :=
		checker.QueryRequest{
			Kind: checker.FieldQuery, Filter: checker.Filter{PriceBelow: 50}, OrderByPrice: true, Limit: 1,
		}, make(chan checker.Query, 1)
	request.Filter.ExcludedSeller = driver.ProbeQuery.Filter.Seller
	go driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) { queries <- nodes[1].client.Query(ctx, request) })
	time.Sleep(500 * time.Millisecond)
	forEach(nodes, (*testNode).heal)

	query := <-queries
	if query.GetLastPage().Code != "" {
		query = c.Query(nodes[1], request)
	}
	require.Equal(t, []string{"repriced", "a", "b"}, driver.ListIDs(query))
	c.WaitForPurge(purge)
	require.EqualValues(t, 1, purge.DeletedCount)
	c.Converge()
}

// TestPurgeFinishesWhileALeadersIndexIsRecovering pauses one node's builder for
// good. That node still leads a shard, and must find the matches elsewhere.
func TestPurgeFinishesWhileALeadersIndexIsRecovering(t *testing.T) {
	const recordCount, expiry = 300, 1
	c, nodes := startScenario(t, clusterConfig{})
	c.pauseBuildersOf(nodes[:1])
	records := generatePuts(100, recordCount)
	for _, record := range records {
		record.Content.ExpiresAt = expiry
	}
	c.Write(nodes, records...)
	var purge *checker.Purge
	driver.RunWithTimeout(recoveryTimeout, func(ctx context.Context) {
		purge = nodes[1].client.CreatePurge(ctx, checker.Filter{ExpiresAt: expiry})
	})
	require.NoError(t, driver.ConvertCall(purge.Call))
	c.WaitForPurge(purge)
	require.EqualValues(t, recordCount, purge.DeletedCount)
	nodes[0].heal()
	c.Converge()
}
