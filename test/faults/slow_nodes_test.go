package faults

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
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
