package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestSplitIsIncompleteUntilItsChildCommitsAnEntry(t *testing.T) {
	state := &State{Shards: []Shard{{ID: 1, Range: record.FullRange, SplitID: 2}}}
	halves := record.FullRange.Divide(2)
	reportReplica := func(id, appliedIndex uint64) {
		info := &peerpb.ShardInfo{Id: id, Range: peerpb.NewRange(halves[id-1]), AppliedIndex: appliedIndex}
		state.observeReplicas(map[uint64][]reportedReplica{id: {{1, &peerpb.ReplicaReport{Shard: info}}}})
	}
	require.False(t, state.HasIncompleteSplit(1, record.FullRange), "before the split")
	require.True(t, state.HasIncompleteSplit(1, halves[0]), "before the metadata has the child")
	reportReplica(1, 100)
	reportReplica(2, membership.InitialIndex)
	require.True(t, state.HasIncompleteSplit(1, halves[0]), "before the child's first election")
	reportReplica(2, membership.InitialIndex+1)
	require.False(t, state.HasIncompleteSplit(1, halves[0]))
	require.False(t, state.HasIncompleteSplit(2, halves[1]))
}
