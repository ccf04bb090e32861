package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func incrementPurgeID(state *metadata.State) error {
	state.NextPurgeID++
	return nil
}

// This test uses the real clock. Its writers never wait for a timer, so a simulated clock would not advance.
// It is not parallel, because simulated tests never idle, and under -race all tests share one processor.
func TestUpdatesApplyOnceAcrossLeaderCrashes(t *testing.T) {
	c := newTestCluster(t, 7).initialize()
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	var appliedCount, unknownCount atomic.Uint64
	// These two nodes are not metadata voters, so they never crash.
	for _, node := range c.nodes[5:] {
		require.NotContains(t, node.GetState().Metadata.Target, node.self.ID)
		writers.Go(func() {
			for ctx := c.newContext(); !isStopped.Load(); {
				if _, err := node.Update(ctx, incrementPurgeID); err == nil {
					appliedCount.Add(1)
				} else if assert.Equal(t, apierror.OutcomeUnknown, apierror.From(err, 0).Code, err) {
					unknownCount.Add(1)
				}
			}
		})
	}
	for range 3 {
		previousCount := appliedCount.Load()
		c.waitUntil(func(t *assert.CollectT) { require.Greater(t, appliedCount.Load(), previousCount+10) })
		leader := c.waitForLeader()
		leader.crash()
		leader.start()
	}
	isStopped.Store(true)
	writers.Wait()
	state, err := c.nodes[0].Refresh(c.newContext())
	require.NoError(t, err)
	require.GreaterOrEqual(t, state.NextPurgeID-1, appliedCount.Load())
	require.LessOrEqual(t, state.NextPurgeID-1, appliedCount.Load()+unknownCount.Load())
	c.waitUntilSettled()
}

func TestRepeatedSwapLearnsItsOutcome(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		node, ctx := c.nodes[1], c.newContext()
		base := node.GetState()
		first, isApplied, err := node.swapState(ctx, base, base.Clone())
		require.NoError(t, err)
		require.True(t, isApplied)
		request := &peerpb.ExchangeRequest{StateVersion: base.Version, State: node.localCopy.current.Load().Data}
		second, err := c.nodes[2].Update(ctx, incrementPurgeID)
		require.NoError(t, err)

		result, err := node.exchangeWithLeader(ctx, request)
		require.NoError(t, err)
		require.Equal(t, second, result)
		require.Subset(t, result.UpdateIDs, first.UpdateIDs)
		_, isApplied, err = node.swapState(ctx, base, base.Clone())
		require.NoError(t, err)
		require.False(t, isApplied)

		refusal := errors.New("refused")
		_, err = node.Update(ctx, func(state *metadata.State) error { return errors.Join(incrementPurgeID(state), refusal) })
		require.ErrorIs(t, err, refusal)
		_, err = node.Update(ctx, func(state *metadata.State) error {
			state.Purges = []metadata.Purge{{Filter: make([]byte, metadata.MaxStateBytes)}}
			return nil
		})
		requireCode(t, err, apierror.CapacityExceeded, "above the limit")
		require.Equal(t, second, c.waitUntilSettled())
	})
}

func TestNodeRestartsWithoutMetadataLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		state := c.nodes[0].GetState()
		for _, node := range c.nodes {
			node.crash()
		}
		node := c.nodes[2].start()
		require.Equal(t, state, node.GetState())
		_, err := node.Update(newShortContext(t), incrementPurgeID)
		requireCode(t, err, apierror.Unavailable, "majority of its 3 voters")
		warnings := strings.Join(node.GetWarnings(node.CollectReports(t.Context())), "\n")
		require.Contains(t, warnings, "nodes that are down: n1, n2")
		require.Contains(t, warnings, "only 1 of the 3 metadata voters")
		require.Equal(t, state, c.start().waitUntilSettled())
	})
}

func TestShardWithoutALeaderHasAWarning(t *testing.T) {
	nodes := []transport.NodeID{1, 2, 3}
	state := &metadata.State{ReplicaCount: len(nodes)}
	reports := map[transport.NodeID]*peerpb.NodeReport{}
	for i, id := range nodes {
		state.Nodes = append(state.Nodes, metadata.Node{ID: id, Zone: id.String()})
		state.Shards = append(state.Shards, metadata.Shard{ID: uint64(i + 1), Members: nodes, Target: nodes})
		reports[id] = &peerpb.NodeReport{}
	}
	// Shard 2 names a leader that does not confirm it, and no node has shard 3.
	reports[1].Replicas = []*peerpb.ReplicaReport{
		{Shard: &peerpb.ShardInfo{Id: 1, Leader: 1}}, {Shard: &peerpb.ShardInfo{Id: 2, Leader: 2}},
	}
	require.Equal(t, []string{"shards without a leader: 2, 3"}, metadata.NewModel(state, reports, nil).GetWarnings())
}

func TestAllAddressesChange(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5).initialize()
		for _, node := range c.nodes {
			node.crash()
			node.moveTo(node.self.Name+":2", "n3:2").self.GRPCAddress = node.self.Name + ":3"
		}
		require.Equal(t, "n5:3", c.start().waitUntilSettled().FindNodeByName("n5").GRPCAddress)
	})
}

func TestWipedSeedReplacesItsRetiredID(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		seed := c.nodes[0]
		seed.crash()
		previousID, previousDisk := seed.self.ID, seed.fs
		seed.wipe()
		seed.join = []string{"n1:1", "n2:1"}
		state := c.start().waitUntilSettled()
		require.Equal(t, []transport.NodeID{previousID}, state.RetiredNodes)
		require.Len(t, state.Nodes, 3)

		retired := c.addNode()
		retired.self.ID, retired.self.Name, retired.fs = previousID, seed.self.Name, previousDisk
		retired.movedFrom = seed.self.PeerAddress
		require.ErrorIs(t, retired.start().waitForFailure(), replica.ErrStaleDisk)
		require.Equal(t, state, c.waitUntilSettled())
	})
}

func TestLiveNodeKeepsItsName(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		duplicate := c.addNode()
		duplicate.self.Name = "n2"
		err := duplicate.start().waitForFailure()
		require.ErrorIs(t, err, discovery.ErrJoinRefused)
		require.ErrorContains(t, err, "the name n2 belongs to the live node at n2:1")
		require.Empty(t, c.waitUntilSettled().RetiredNodes)

		c.nodes[1].crash()
		require.Equal(t, []transport.NodeID{c.nodes[1].self.ID}, duplicate.start().cluster.waitUntilSettled().RetiredNodes)
	})
}

func TestReplacementKeepsEveryMajority(t *testing.T) {
	state := newTestState(t, 3)
	require.NoError(t, state.AdmitNode(newJoiningNode(11, "n1"), 1, nil))
	requireCode(t, state.Clone().AdmitNode(newJoiningNode(12, "n2"), 2, nil), apierror.Unavailable,
		"start n2 on its previous data directory")
	requireCode(t, state.Clone().AdmitNode(newJoiningNode(21, "n1"), 1, nil), apierror.Unavailable, "has just joined")
	for _, shard := range state.ListGroups() {
		require.ElementsMatch(t, []transport.NodeID{11, 2, 3}, shard.Target)
		shard.Members = shard.Target
	}
	require.NoError(t, state.AdmitNode(newJoiningNode(12, "n2"), 2, nil))
}

// An empty directory may be a wrong mount, and the node that is down may never return.
func TestReplacementWaitsForALiveMajority(t *testing.T) {
	state := newTestState(t, 3)
	requireCode(t, state.Clone().AdmitNode(newJoiningNode(11, "n1"), 1, []transport.NodeID{1, 2}), apierror.Unavailable,
		"1 live replicas of 3")
	require.NoError(t, state.AdmitNode(newJoiningNode(11, "n1"), 1, []transport.NodeID{1}))
}

func (c *testCluster) waitForCopysets(copysetCount int) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		state := c.listRunningNodes()[0].GetState()
		shardCounts := map[string]int{}
		for _, shard := range state.Shards {
			shardCounts[fmt.Sprint(shard.Members)]++
			require.ElementsMatch(t, shard.Target, shard.Members)
		}
		require.Len(t, shardCounts, copysetCount)
		for _, shardCount := range shardCounts {
			require.Equal(t, 3, shardCount)
		}
	})
	state := c.waitUntilSettled()
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.listRunningNodes() {
			for _, content := range node.data.listContents() {
				require.Equal(t, state.FindShard(content.ID).Range, content.Range)
			}
		}
	})
}

func TestClusterGrowsBySplitsAndMoves(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		for range 3 {
			c.addNode().start()
		}
		c.waitForCopysets(2)
		require.Len(t, c.nodes[0].GetState().Metadata.Members, 5)
	})
}

// TestSplitSurvivesPowerLoss is not parallel, because the failpoint hook is global.
func TestSplitSurvivesPowerLoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		for range 3 {
			c.addNode()
		}
		disks := captureDisksAt(t, c, "cluster/split-reserved")
		c.start()
		c.restartFrom(<-disks)
		c.waitForCopysets(2)
	})
}

func TestLostLeaderIsReplacedAndCleansUpOnReturn(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4)
		c.replaceAfter = 2 * time.Second
		leader := c.initialize().waitForLeader()
		leader.crash()
		state := c.waitUntilSettled()
		require.Len(t, state.Metadata.Members, 3)
		require.False(t, slices.ContainsFunc(state.ListGroups(), func(shard *metadata.Shard) bool {
			return shard.HasReplica(leader.self.ID)
		}))

		leader.start()
		c.waitUntil(func(t *assert.CollectT) {
			state := leader.GetState()
			require.Len(t, slices.DeleteFunc(slices.Clone(state.Shards), func(shard metadata.Shard) bool {
				return !slices.Contains(shard.Target, leader.self.ID)
			}), 3)
		})
		c.waitUntilSettled()
	})
}

func TestDecommissionOfTheLeader(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 4).initialize()
		leader := c.waitForLeader()
		requireCode(t, leader.Decommission(c.newContext(), "n9"), apierror.NotFound, `no node called "n9"`)
		require.NoError(t, leader.Decommission(c.newContext(), leader.self.Name))
		require.Empty(t, leader.data.listContents())
		require.ErrorIs(t, leader.waitForFailure(), ErrDecommissioned)
		require.ErrorIs(t, leader.start().waitForFailure(), ErrDecommissioned)
		require.Len(t, c.waitUntilSettled().Nodes, 3)

		remaining := c.listRunningNodes()[0]
		require.NoError(t, remaining.Decommission(c.newContext(), leader.self.Name))
		requireCode(t, remaining.Decommission(c.newContext(), remaining.self.Name), apierror.InvalidArgument,
			"would leave 2 live nodes")
	})
}

// suspendPublishing stops the leader's publish loop from updating one node that is not a metadata voter.
func (c *testCluster) suspendPublishing() (leader, stale *testNode) {
	leader = c.waitForLeader()
	stale = c.nodes[slices.IndexFunc(c.nodes, func(node *testNode) bool {
		return !leader.GetState().Metadata.HasReplica(node.self.ID)
	})]
	// The leader publishes nothing to a node that has a call in flight.
	c.waitUntil(func(t *assert.CollectT) {
		leader.publisher.mutex.Lock()
		defer leader.publisher.mutex.Unlock()
		require.Empty(t, leader.publisher.inFlight)
		leader.publisher.inFlight = map[transport.NodeID]bool{stale.self.ID: true}
	})
	return leader, stale
}

func TestSchemaChangeReachesEveryNodeBeforeUpdateReturns(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 6).initialize()
		leader, stale := c.suspendPublishing()
		c.waitUntil(func(t *assert.CollectT) {
			expected, err := leader.Update(c.newContext(), func(state *metadata.State) error {
				state.Schema.Version++
				return nil
			})
			require.NoError(t, err)
			require.Equal(t, expected.Schema, stale.GetState().Schema)
		})
	})
}

func TestCollectReportsFetchesAStateThatWasNotPublished(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 6).initialize()
		leader, stale := c.suspendPublishing()
		expected, err := leader.Update(c.newContext(), incrementPurgeID)
		require.NoError(t, err)
		c.waitUntil(func(t *assert.CollectT) {
			stale.CollectReports(c.t.Context())
			require.Equal(t, expected.NextPurgeID, stale.GetState().NextPurgeID)
		})
	})
}
