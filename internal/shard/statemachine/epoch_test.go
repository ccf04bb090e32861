package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func (s *testShard) beginLeadership(epochID, versionGap uint64) {
	s.header.Version, s.header.Term = statemachine.Version5, s.header.Term+1
	s.header.Epoch = statemachine.Epoch{ID: epochID, VersionGap: versionGap}
}

func (s *testShard) putRecord() (version uint64) {
	return s.write("", newPriceOperation(record.Put, "a", 1)).Versions[0]
}

// listEpochs returns the epoch of each change.
func listEpochs(state *store.ShardState) (epochs []uint64) {
	for sequence := range state.Sequence {
		epoch, _ := state.Epochs.FindEpoch(sequence + 1)
		epochs = append(epochs, epoch)
	}
	return epochs
}

func TestEpochSkipsVersionsOnceAtItsFirstWrite(t *testing.T) {
	s := newTestShard(t)
	s.header.Version = statemachine.Version4
	require.EqualValues(t, 1, s.putRecord())
	s.beginLeadership(71, 100)
	s.apply(&statemachine.Restore{})
	s.beginLeadership(72, 1000)
	require.EqualValues(t, 1002, s.putRecord())
	require.EqualValues(t, 1003, s.putRecord())
	s.beginLeadership(73, 5000)
	s.apply(&statemachine.Purge{ID: 1, Keys: []record.Key{record.NewKey("a")}})
	require.EqualValues(t, 6004, s.state.Version)
	require.Equal(t, []uint64{0, 72, 72, 73}, listEpochs(s.state))
}

func TestEntryOfVersion4OmitsTheEpoch(t *testing.T) {
	s := newTestShard(t)
	s.beginLeadership(71, 100)
	s.header.Version = statemachine.Version4
	require.EqualValues(t, 1, s.putRecord())
	require.Zero(t, s.state.Epochs)
	require.Zero(t, s.state.VersionEpoch)
}

func TestEntryOfVersion4DoesNotExtendAnEpoch(t *testing.T) {
	s := newTestShard(t)
	s.beginLeadership(71, 100)
	version := s.putRecord()
	s.header.Version, s.header.Term = statemachine.Version4, s.header.Term+1
	require.Greater(t, s.putRecord(), version+1)
	require.NotContains(t, []uint64{0, 71}, s.state.Epochs.GetLastEpoch())
}

func TestEntryWithAnEpochBeginsNoBranch(t *testing.T) {
	s := newTestShard(t)
	s.header.Term += lineage.BranchTermGap
	s.beginLeadership(71, 100)
	require.EqualValues(t, 101, s.putRecord())
	require.Empty(t, s.state.Branches)
}

func TestRestoreContinuesInANewEpoch(t *testing.T) {
	s := newTestShard(t)
	for i, id := range []string{"b", "c"} {
		s.beginLeadership(uint64(71+i), 1000)
		records := machinetest.NewWrite(t, "", withIfVersion(newPriceOperation(record.Put, id, 1), 5))
		require.Empty(t, s.apply(&statemachine.Restore{Records: records, VersionFloor: 10, VersionLimit: 20}).Errors)
	}
	require.EqualValues(t, 1011, s.putRecord())
	require.Equal(t, []uint64{71, 72, 72}, listEpochs(s.state))
}

func TestRetryInANewEpochReturnsTheSavedVersions(t *testing.T) {
	s := newTestShard(t)
	s.header.ResultSeed = 1
	puts := []record.Operation{newPriceOperation(record.Put, "a", 1), newPriceOperation(record.Put, "b", 1)}
	s.beginLeadership(71, 0)
	s.write("key", puts[0])
	for _, epochID := range []uint64{72, 73} {
		s.beginLeadership(epochID, 1<<32-1)
		require.Equal(t, []uint64{1, 1<<32 + 1}, s.write("key", puts...).Versions)
	}
}

func TestBothHalvesOfASplitKeepTheEpochs(t *testing.T) {
	s := newTestShard(t)
	s.beginLeadership(71, 100)
	s.putRecord()
	s.apply(&statemachine.Split{Range: record.FullRange, NewShardID: 2})
	for _, shardID := range []uint64{1, 2} {
		stored, _ := s.store.GetDigest(shardID)
		require.Equal(t, []uint64{71}, listEpochs(stored))
	}
}

func TestEpochsKeepHighVersionsRestorable(t *testing.T) {
	s := newTestShard(t)
	s.apply(&statemachine.Restore{VersionFloor: statemachine.MaxRestoredVersion - 1<<40})
	for epochID := range uint64(500) {
		previous := s.state.Version
		s.beginLeadership(epochID+1, 1<<32-1)
		require.Greater(t, s.putRecord(), previous+1<<24)
	}
	require.Less(t, s.state.Version, uint64(statemachine.MaxRestoredVersion))
}
