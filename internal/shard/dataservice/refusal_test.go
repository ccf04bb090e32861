package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard"
)

func TestRefusalDescribesOnlyTheShardsOfItsRange(t *testing.T) {
	const firstID, absentIndex = 10, 5
	f := startSplitFixture(t)
	f.removeReplica()
	ranges := record.FullRange.Divide(8)
	for i := 1; i < len(ranges); i++ {
		if i != absentIndex {
			require.NoError(t, f.service.data.Load().Replicas.Bootstrap(uint64(firstID+i), ranges[i], newRaftState(localNode)))
		}
	}
	listDescribedIndexes := func(keyRange record.Range) (indexes []int) {
		for _, described := range f.service.refuse(keyRange, shard.ErrDeadlinePassed).GetShards() {
			indexes = append(indexes, int(described.GetId())-firstID)
		}
		return indexes
	}
	require.Equal(t, []int{2}, listDescribedIndexes(ranges[2]))
	require.Equal(t, []int{6, 7}, listDescribedIndexes(record.Range{First: ranges[6].Last, Last: ranges[7].First}))
	require.Equal(t, []int{absentIndex - 1}, listDescribedIndexes(ranges[absentIndex]), "the lower half of a split")
	require.Empty(t, listDescribedIndexes(ranges[0]))
}
