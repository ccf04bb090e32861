package statemachine_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func (s *testShard) applyRecovery(term uint64) {
	data := statemachine.EncodeEntry(statemachine.Header{Version: s.header.Version},
		[]statemachine.Command{&statemachine.Recovery{}})
	_, err := s.machine.Apply([]statemachine.Entry{{Index: s.state.AppliedIndex + 1, Term: term, Data: data}}, nil)
	require.NoError(s.t, err)
	s.header.Term = term + 1
}

func TestRecoveriesOfOneStateSkipDifferentNumbers(t *testing.T) {
	first, second := newTestShard(t), newTestShard(t)
	first.applyRecovery(lineage.BranchTermGap + 1)
	second.applyRecovery(lineage.BranchTermGap + 2)
	require.Greater(t, min(first.state.Version, second.state.Version), uint64(1<<40))
	require.NotEqual(t, first.state.Version, second.state.Version)
	require.NotEqual(t, first.state.Sequence, second.state.Sequence)
}

func TestRecoveriesKeepVersionsRestorable(t *testing.T) {
	s := newTestShard(t)
	for count := range uint64(5000) {
		previous := s.state.Version
		s.applyRecovery((count + 1) * lineage.BranchTermGap)
		version := s.write("", newDelete("a")).Versions[0]
		require.Greater(t, version, previous+1<<24)
		require.Less(t, version, uint64(statemachine.MaxRestoredVersion))
	}
}

func TestBranchSkipsVersionsOnceAtItsFirstWrite(t *testing.T) {
	s := newTestShard(t)
	s.header.Version = statemachine.Version4
	put := newPriceOperation(record.Put, "a", 1)
	s.write("", put)
	s.header.Term += lineage.BranchTermGap - 1
	require.Equal(t, []uint64{2}, s.write("", put).Versions)

	s.header.Term += lineage.BranchTermGap
	s.apply(&statemachine.Restore{})
	require.EqualValues(t, 2, s.state.Version)
	version := s.write("", put).Versions[0]
	require.Greater(t, version, uint64(1<<24))
	require.Equal(t, []uint64{version + 1}, s.write("", put).Versions)
	require.Len(t, s.state.Branches, 1)
}

func TestEntriesOfEarlierVersionsBeginNoBranch(t *testing.T) {
	s := newTestShard(t)
	s.header.Version = statemachine.Version4 - 1
	s.applyRecovery(lineage.BranchTermGap + 1)
	require.Equal(t, []uint64{1<<40 + 1}, s.write("", newDelete("a")).Versions)
	require.Empty(t, s.state.Branches)
}

func TestUpgradesOfOneStateSkipDifferentVersionsOnce(t *testing.T) {
	put := newPriceOperation(record.Put, "a", 1)
	var versions []uint64
	for seed := range uint64(2) {
		s := newTestShard(t)
		s.header.Version = statemachine.Version4 - 1
		s.write("", put)
		s.header.Version, s.header.ResultSeed = statemachine.Version4, seed+1
		version := s.write("", put).Versions[0]
		require.Greater(t, version, uint64(1<<24))
		require.Equal(t, []uint64{version + 1}, s.write("", put).Versions)
		require.Len(t, s.state.Branches, 1)
		versions = append(versions, version)
	}
	require.NotEqual(t, versions[0], versions[1])
}

func TestSeedOfANewShardBeginsNoBranch(t *testing.T) {
	s := newTestShard(t)
	s.header.Version, s.header.ResultSeed = statemachine.Version4, 1
	require.Equal(t, []uint64{1}, s.write("", newPriceOperation(record.Put, "a", 1)).Versions)
	require.Empty(t, s.state.Branches)
}
