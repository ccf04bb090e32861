package faults

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/checker"
)

const (
	purgeSetSize = 8000
	// purgeSyncDelay slows each batch of a purge, so that the jobs last through the faults.
	purgeSyncDelay = 120 * time.Millisecond
)

// purgeSets maps the seller of each set of records to the values of their expires_at.
var purgeSets = map[string][]int64{
	"purged": {0}, "canceled": {0}, "expired": {1, 1_000_000_000}, "kept": {0, -1, 1 << 40},
}

// TestSeededPurgeSchedules runs a purge, a purge that is canceled, and scheduled expiry at once,
// while the shard splits and each node, and so the metadata leader, is killed.
func TestSeededPurgeSchedules(t *testing.T) {
	runSeeds(t, 1, 12, func(t *testing.T, seed uint64) {
		c := startCluster(t, clusterConfig{seed: seed, shardCount: 1})
		connection := c.newGoClient()
		c.writePurgeSets()
		forEach(c.getNodes(), func(node *testNode) { node.inject(faultinject.Faults{SyncDelay: purgeSyncDelay}) })
		finished, canceled := c.createPurge(connection, "purged"), c.createPurge(connection, "canceled")
		_, err := connection.SetExpiry(t.Context(), &lagboundv1.SetExpiryRequest{
			Field: "expires_at", IntervalSeconds: 1, AllowExpiredMajority: true,
		})
		require.NoError(t, err)

		var cancellation *lagboundv1.CancelPurgeResponse
		faults := []fault{joinFault, {"cancel-purge", func(c *testCluster) {
			c.interruptNode(func(node *testNode) {
				node.pause()
				cancellation, err = connection.CancelPurge(t.Context(), &lagboundv1.CancelPurgeRequest{PurgeId: canceled.ID})
				require.NoError(t, err)
			}, (*testNode).resume)
		}}}
		for _, node := range c.getNodes() {
			faults = append(faults, fault{"restart-" + node.Name, func(c *testCluster) {
				node.kill()
				c.sleepBetween(300*time.Millisecond, 2*time.Second)
				node.start()
			}})
		}
		for _, next := range shuffleFaults(c.random, faults) {
			c.injectFaults([]fault{next})
			c.logEvent("%d records remain", c.GetStatus(c.getNodes()[0]).RecordCount)
		}
		forEach(c.getNodes(), (*testNode).heal)

		c.WaitForPurge(finished)
		require.EqualValues(t, purgeSetSize, finished.DeletedCount)
		require.Zero(t, c.countBySeller(connection, "purged"))
		c.WaitUntil("the expired records are deleted", func(context.Context) error {
			if count := c.countBySeller(connection, "expired"); count > 0 {
				return fmt.Errorf("%d remain", count)
			}
			return nil
		})
		c.logEvent("the cancellation returned %v", cancellation)
		remainingCount := purgeSetSize - int(cancellation.DeletedCount)
		require.Equal(t, remainingCount, c.countBySeller(connection, "canceled"), "records that remain after %v", cancellation)
		require.Equal(t, purgeSetSize, c.countBySeller(connection, "kept"))
		c.requireConsistent(purgeSetSize + remainingCount)
	})
}

func (c *testCluster) writePurgeSets() {
	for seller, expiries := range purgeSets {
		writes := generatePuts(100, purgeSetSize)
		for i, write := range writes {
			write.ID, write.Content.Seller, write.Content.ExpiresAt = fmt.Sprint(seller, "-", i), seller, expiries[i%len(expiries)]
		}
		c.Write(c.getNodes(), writes...)
	}
}

func (c *testCluster) createPurge(connection *client.Client, seller string) *checker.Purge {
	response, err := connection.CreatePurge(c.t.Context(), &lagboundv1.CreatePurgeRequest{
		Filter: client.Filter{"seller": client.Equal(seller)},
	})
	require.NoError(c.t, err)
	return &checker.Purge{ID: response.PurgeId}
}

// countBySeller is not recorded, because the history has no scheduled expiry and no cancellation.
func (c *testCluster) countBySeller(connection *client.Client, seller string) int {
	response, err := connection.Count(c.t.Context(), &lagboundv1.CountRequest{
		Filter: client.Filter{"seller": client.Equal(seller)},
	})
	require.NoError(c.t, err)
	return int(response.Count)
}
