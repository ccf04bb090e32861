package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/driver"
)

func TestLeadershipLeavesASlowNodeAndReturns(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{})
	c.StartWorkload()
	slow := c.findLeader()
	waitUntilLeads := func(expected bool) {
		c.WaitUntil("the leadership has moved", func(context.Context) error {
			status := c.GetStatus(c.getNodes(slow)[0])
			isLeader := slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool { return shard.Leader == slow.Name })
			if isLeader != expected {
				return fmt.Errorf("%s leads a shard: %t, with warnings %q", slow, isLeader, status.Warnings)
			}
			return nil
		})
	}
	slow.inject(faultinject.Faults{SyncDelay: 300 * time.Millisecond})
	waitUntilLeads(false)
	slow.heal()
	waitUntilLeads(true)
	c.Converge()
}

// delaySyncs returns once slow has found that it is slow.
func (c *testCluster) delaySyncs(slow *testNode) {
	slow.inject(faultinject.Faults{SyncDelay: 500 * time.Millisecond})
	c.WaitUntil("the node is slow", func(context.Context) error {
		content, err := os.ReadFile(slow.LogPath)
		if err == nil && !bytes.Contains(content, []byte("much slower than its peers")) {
			return errors.New("its log has no such warning")
		}
		return err
	})
}

func TestShardMovesToASlowNodeUnderLoad(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4})
	c.StartWorkload()
	slow, leaving, other := c.nodes[0], c.nodes[1], c.nodes[2]
	c.delaySyncs(slow)
	c.decommission(leaving.Name, func() *testNode { return other })
	leaving.isDecommissioned.Store(true)
	slow.heal()
	c.Converge()
}

// The leaders of release 0.3.0 promote no learner that reports a backlog, which a slow node imitates.
func TestShardMovesToASlowNodeDuringAnUpgrade(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4, binary: *previousBinary})
	c.OmitsUpserts.Store(true)
	c.StartWorkload()
	slow, leaving, other := c.nodes[0], c.nodes[1], c.nodes[2]
	slow.upgrade(currentBinary)
	c.WaitUntilRepaired()
	c.delaySyncs(slow)
	// Leaders of releases up to 0.4.0 promote such a learner only between writes. Occasional ones keep the node slow.
	c.StopWorkload()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for concurrent.Sleep(ctx, time.Second) {
			for range 3 {
				other.client.Write(ctx, "", driver.GenerateProbes())
				time.Sleep(400 * time.Millisecond)
			}
		}
	})
	c.decommission(leaving.Name, func() *testNode { return other })
	cancel()
	writer.Wait()
	leaving.isDecommissioned.Store(true)
	slow.heal()
	c.Converge()
}

// Each vote takes longer than the election timeout.
func TestElectionFinishesOnSlowDisks(t *testing.T) {
	c, nodes := startScenario(t, clusterConfig{})
	c.StartWorkload()
	leader := c.findLeader()
	forEach(c.getNodes(leader), func(node *testNode) { node.inject(faultinject.Faults{SyncDelay: 600 * time.Millisecond}) })
	leader.kill()
	c.RequireProgress(c.getNodes(leader))
	leader.start()
	forEach(nodes, (*testNode).heal)
	c.Converge()
}
