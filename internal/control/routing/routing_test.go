package routing

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"pgregory.net/rapid"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

type nodeList = []transport.NodeID

// firstNode is the transport of node 1, for tests that make no call.
type firstNode struct{}

func (firstNode) NodeID() transport.NodeID { return 1 }

func (firstNode) GetConnection(transport.NodeID) grpc.ClientConnInterface { return nil }

func (firstNode) TryStartCall(
	context.Context, transport.NodeID, string, any, any, transport.Completion,
) (transport.Call, bool) {
	return nil, false
}

func (firstNode) GetSilence() time.Duration { return 0 }

func (firstNode) GetNewestSchema() transport.SchemaStamp { return transport.SchemaStamp{} }

func (firstNode) IgnoreForSilence(map[transport.NodeID]bool) {}

func (firstNode) GetAddress(transport.NodeID) string                                  { return "" }
func (firstNode) GetRelayedConnection(_, _ transport.NodeID) grpc.ClientConnInterface { return nil }

func (firstNode) FindRelay(context.Context, transport.NodeID, []transport.NodeID) transport.NodeID {
	return 0
}

// newRingState puts shard i on nodes i, i+1 and i+2.
func newRingState(nodeCount int) *metadata.State {
	state := &metadata.State{}
	for i, keyRange := range record.FullRange.Divide(nodeCount) {
		shard := metadata.Shard{ID: uint64(i + 1), Range: keyRange, PreferredLeader: transport.NodeID(i + 1)}
		for j := range 3 {
			shard.Target = append(shard.Target, transport.NodeID((i+j)%nodeCount+1))
		}
		state.Shards = append(state.Shards, shard)
	}
	return state
}

func newTestRouter(t *testing.T, state *metadata.State) *Router {
	router := NewRouter(func() *metadata.State { return state }, firstNode{}, nil)
	t.Cleanup(router.Close)
	return router
}

func TestTableKeepsNewestLeaderVotersAndBoundaries(t *testing.T) {
	state := newRingState(3)
	whole, halves := state.Shards[0].Range, state.Shards[0].Range.Divide(2)
	table := (*Table)(nil).applyState(state).applyHints(&peerpb.ShardInfo{
		Id: 1, Range: peerpb.NewRange(halves[0]), Leader: 3, Term: 5, AppliedIndex: 20,
		Members: []*peerpb.Member{{Node: 2}, {Node: 3}, {Node: 4, Learner: true}},
	})
	stale := &peerpb.ShardInfo{
		Id: 1, Range: peerpb.NewRange(whole), Leader: 2, Term: 4, AppliedIndex: 10, Members: []*peerpb.Member{{Node: 1}},
	}
	require.Same(t, table, table.applyHints(stale))

	table = table.applyState(newRingState(3))
	require.Equal(t, halves, table.SplitRanges(whole))
	require.EqualValues(t, 3, table.Shards[0].Leader)
	require.Equal(t, nodeList{2, 3}, table.Shards[0].Voters)
	require.Equal(t, nodeList{2, 3, 1}, table.Shards[0].ListNodes())

	// The upper half has its own terms, which may be lower than its parent's.
	table = table.applyHints(&peerpb.ShardInfo{Id: 9, Range: peerpb.NewRange(halves[1]), Leader: 2, Term: 2})
	require.EqualValues(t, 9, table.Shards[1].ID)
	require.EqualValues(t, 2, table.Shards[1].Leader)

	state.Shards[0].Members, state.Shards[0].ObservedIndex = nodeList{4, 5, 6}, 30
	require.Equal(t, nodeList{4, 5, 6}, table.applyState(state).Shards[0].Voters)
}

func TestAssignCoversEveryShardOnceWithFewNodes(t *testing.T) {
	router := newTestRouter(t, newRingState(60))
	table := router.GetTable()
	for range 20 {
		cover := router.Assign([]record.Range{record.FullRange})
		require.EqualValues(t, 1, cover[0].Node)
		require.LessOrEqual(t, len(cover), 21)
		var covered []record.Range
		for _, assignment := range cover {
			for _, keyRange := range assignment.Ranges {
				require.Contains(t, table.FindShard(keyRange.First).Voters, assignment.Node)
				covered = append(covered, keyRange)
			}
		}
		require.ElementsMatch(t, table.SplitRanges(record.FullRange), covered)
	}
}

func TestAssignSpreadsLoadOverHealthyReplicas(t *testing.T) {
	router := newTestRouter(t, newRingState(6))
	listChosenNodes := func() (nodes nodeList) {
		for range 200 {
			nodes = append(nodes, router.Assign([]record.Range{router.GetTable().Shards[1].Range})[0].Node)
		}
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	router.getHealth(3).suspect.Store(true)
	require.Equal(t, nodeList{2, 4}, listChosenNodes())
	router.getHealth(2).suspect.Store(true)
	router.getHealth(4).suspect.Store(true)
	require.Equal(t, nodeList{2, 3, 4}, listChosenNodes())
	require.Empty(t, router.Assign(nil))
}

func TestRemoveRangePartitionsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hashes := rapid.SampledFrom([]uint64{0, 1, 2, 3, 4, record.FullRange.Last - 1, record.FullRange.Last})
		drawRange := func() record.Range {
			a, b := hashes.Draw(t, "end"), hashes.Draw(t, "end")
			return record.Range{First: min(a, b), Last: max(a, b)}
		}
		original, removed, hash := drawRange(), drawRange(), hashes.Draw(t, "hash")
		outside, inside := RemoveRange([]record.Range{original}, removed)
		containsHash := func(keyRange record.Range) bool { return keyRange.Contains(hash) }
		require.Equal(t, original.Contains(hash) && !removed.Contains(hash), slices.ContainsFunc(outside, containsHash))
		require.Equal(t, original.Contains(hash) && removed.Contains(hash), slices.ContainsFunc(inside, containsHash))
	})
}

func TestRemovingManyRangesAllocatesLittle(t *testing.T) {
	ranges := record.FullRange.Divide(1024)
	removed := append([]record.Range{{Last: ranges[999].Last}}, ranges[1:900]...)
	allocationCount := testing.AllocsPerRun(1, func() { RemoveRange(ranges, removed...) })
	require.Less(t, int(allocationCount), len(removed)/2)
	outside, inside := RemoveRange(ranges, removed...)
	require.Equal(t, ranges[1000:], outside)
	require.Equal(t, ranges[:1000], inside)
}

func TestReportOfManyNewLeadersCopiesTheTableOnce(t *testing.T) {
	const shardCount = 256
	state, report := newRingState(shardCount), &peerpb.NodeReport{Node: 2}
	for _, shard := range state.Shards {
		hint := &peerpb.ShardInfo{Id: shard.ID, Range: peerpb.NewRange(shard.Range), Leader: 2}
		report.Replicas = append(report.Replicas, &peerpb.ReplicaReport{Shard: hint})
	}
	router := newTestRouter(t, state)
	first := router.GetTable()
	allocationCount := testing.AllocsPerRun(10, func() {
		for _, replica := range report.Replicas {
			replica.Shard.Term++
		}
		router.ApplyReport(report)
	})
	require.Less(t, allocationCount, float64(shardCount/4))
	for i, shard := range router.GetTable().Shards {
		require.Equal(t, report.Replicas[i].Shard.Term, shard.Term)
		require.Zero(t, first.Shards[i].Term)
	}
}
