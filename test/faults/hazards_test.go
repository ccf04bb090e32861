package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/checker"
	"github.com/lagbound/lagbound/internal/faultinject"
)

// TestWritesContinueWithOneServingReplica keeps a Raft majority, in which one
// builder is past the lag bound.
func TestWritesContinueWithOneServingReplica(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{lagBound: 2 * time.Second})
	c.startWorkload()
	c.pauseBuildersOf(nodes[:1])
	time.Sleep(2 * c.lagBound)
	nodes[1].kill()
	c.requireProgress(c.getNodes(nodes[1]))
	nodes[0].heal()
	nodes[1].start()
	c.converge()
}

// fillCapacity creates records until every shard refuses, and returns the ids that were created.
func (c *testCluster) fillCapacity(first checker.Embedding) (ids []string) {
	for createdCount := -1; createdCount != len(ids); first += maxBatchSize {
		createdCount = len(ids)
		writes, key := generatePuts(first, maxBatchSize), generateToken()
		c.waitUntil("each create succeeds or exceeds the capacity", func(ctx context.Context) error {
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
	requireLong(t)
	c, nodes := startScenario(t, clusterConfig{memoryLimit: 128 << 20})
	ids := c.fillCapacity(100)
	c.logEvent("the cluster is full at %d records", len(ids))
	require.Greater(t, len(ids), 10*maxBatchSize)
	c.write(nodes, &checker.Write{Kind: checker.Patch, ID: ids[0], Parts: checker.PricePart, Content: checker.Content{Price: 1}})

	// The stopped node replays the deletes and the creates into a full index.
	require.NoError(t, nodes[2].stop())
	deletedCount := len(ids) / 4
	c.write(nodes[:2], generateDeletes(ids[:deletedCount]...)...)
	c.write(nodes[:2], generatePuts(1_000_000, deletedCount*3/4)...)
	nodes[2].start()
	for range 3 {
		c.sleepBetween(200*time.Millisecond, time.Second)
		nodes[2].kill()
		nodes[2].start()
	}
	c.converge()
}

// crashInCatchUp keeps a node down until the log that it needs is truncated, and
// crashes it while a snapshot replaces data that its checkpoint still describes.
func (c *testCluster) crashInCatchUp() {
	victim := c.chooseVictim()
	require.NoError(c.t, victim.stop())
	c.sleepBetween(6*time.Second, 8*time.Second)
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"multiraft/after-stage", "multiraft/before-install", "snapshot/before-ingest", "snapshot/after-ingest",
		"multiraft/after-install", "builder/after-reconcile")})
	victim.start()
	c.waitUntilFired(hasFired)
	victim.restartAfterCrash(hasFired)
}

func (c *testCluster) crashInTruncation() {
	victim := c.chooseVictim()
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"multiraft/before-truncate", "wal/before-remove", "wal/before-rename", "wal/after-rename")})
	c.waitUntilFired(hasFired)
	victim.restartAfterCrash(hasFired)
}

// TestTruncatedRaftLog retains so little log that the workload truncates it continually.
func TestTruncatedRaftLog(t *testing.T) {
	requireLong(t)
	t.Parallel()
	binary := buildPatched(t, "short-log", []patch{
		{"internal/multiraft/config.go", "defaultRetainedLogBytes = 320 << 20", "defaultRetainedLogBytes = 128 << 10"},
	})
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
