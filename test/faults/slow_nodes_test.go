package faults

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

func TestLeadershipLeavesASlowNodeAndReturns(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{})
	c.StartWorkload()
	slow := c.findLeader()
	waitUntilLeads := func(expected bool) {
		c.WaitUntil("the leadership has moved", func(context.Context) error {
			status := c.GetStatus(c.getNodes(slow)[0])
			isLeader := slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool {
				return shard.Leader == slow.Name
			})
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

func TestShardMovesToASlowNodeDuringAnUpgrade(t *testing.T) {
	currentBinary := prepareUpgrade(t)
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4, binary: *previousBinary})
	c.StartWorkload()
	slow, leaving, other := c.nodes[0], c.nodes[1], c.nodes[2]
	slow.restartWith(currentBinary)
	c.WaitUntilRepaired()
	c.delaySyncs(slow)
	c.decommission(leaving.Name, func() *testNode { return other })
	leaving.isDecommissioned.Store(true)
	slow.heal()
	c.Converge()
}

func TestNodeThatCannotCatchUpIsReplacedUntilItRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterConfig{nodeCount: 4, lagBound: 2 * time.Second, replaceAfter: 10 * time.Second})
	c.RecoveryTimeout = 3 * recoveryTimeout // A node may lag for 20 s, whatever --replace-after is.
	c.StartWorkload()
	slow, healthy := c.nodes[0], c.nodes[1:]
	waitUntilHolds := func(expected bool) {
		c.WaitUntil("the replicas have moved", func(context.Context) error {
			status := c.GetStatus(healthy[0])
			hasReplica := slices.ContainsFunc(status.Shards, func(shard *lagboundv1.ShardStatus) bool {
				return slices.ContainsFunc(shard.Replicas, func(replica *lagboundv1.ReplicaStatus) bool {
					return replica.Node == slow.Name
				})
			})
			hasWarning := strings.Contains(fmt.Sprint(status.Warnings), "node "+slow.Name+" could not keep up")
			if hasReplica != expected || hasWarning == expected {
				return fmt.Errorf("%s has a replica: %t, with warnings %q", slow, hasReplica, status.Warnings)
			}
			return c.CheckReplicas(status)
		})
	}
	c.pauseBuildersOf([]*testNode{slow})
	waitUntilHolds(false)
	c.RequireProgress(c.nodes)
	slow.heal()
	slow.kill()
	slow.start()
	waitUntilHolds(true)
	c.Converge()
}

// stallRepeatedly stops the node for stallDuration at a time, until end is called.
func (n *testNode) stallRepeatedly(stallDuration, runDuration time.Duration) (end func()) {
	n.cluster.logEvent("stop %s for %s of every %s", n, stallDuration, stallDuration+runDuration)
	ctx, cancel := context.WithCancel(n.cluster.t.Context())
	var stalls sync.WaitGroup
	stalls.Go(func() {
		for concurrent.Sleep(ctx, runDuration) && n.Signal(syscall.SIGSTOP) == nil {
			concurrent.Sleep(ctx, stallDuration)
			_ = n.Signal(syscall.SIGCONT) // It fails only after the process has exited.
		}
	})
	return func() {
		cancel()
		stalls.Wait()
	}
}

// The simulation has the latencies of these faults, in simulated time.
func TestStallingLeaderUnderLoad(t *testing.T) {
	c, _ := startScenario(t, clusterConfig{hotSetLifetime: 2 * time.Second})
	c.StartWorkload()
	for _, stallDuration := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond, 2 * time.Second} {
		slow := c.findLeader()
		end := slow.stallRepeatedly(stallDuration, stallDuration/3)
		for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(stallDuration) {
			c.RequireProgress(c.getNodes(slow))
		}
		end()
	}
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
