package store

import (
	"errors"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// newStateWithEpochs gives 2 changes to each epoch from 0 to lastEpoch.
func newStateWithEpochs(lastEpoch uint64) *ShardState {
	state := NewShardState(1, record.FullRange)
	for state.Sequence < 2*lastEpoch+1 {
		state.Sequence++
		state.Epochs.RecordChange(state.Sequence, state.Sequence/2)
	}
	state.VersionEpoch = lastEpoch
	return state
}

func commitShardState(t *testing.T, opened *Store, state *ShardState) {
	batch := opened.NewBatch()
	batch.SetState(state)
	require.NoError(t, batch.Commit())
}

func TestEpochTableKnowsOnlyItsLastEpochs(t *testing.T) {
	for lastEpoch, firstKnownEpoch := range map[uint64]uint64{0: 0, 3: 0, MaxEpochCount - 1: 0, MaxEpochCount + 5: 6} {
		state, err := decodeShardState(newStateWithEpochs(lastEpoch).encode())
		require.NoError(t, err)
		require.Equal(t, lastEpoch, state.VersionEpoch)
		for sequence := range state.Sequence + 1 {
			epoch, isKnown := state.Epochs.FindEpoch(sequence)
			require.Equal(t, sequence/2 >= firstKnownEpoch, isKnown, "sequence %d", sequence)
			if isKnown {
				require.Equal(t, sequence/2, epoch)
			}
		}
	}
}

func TestEpochsSurviveReplayAndCheckpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		opened := openTestStore(t, fs)
		for round, lastEpoch := range []uint64{1, 1, 1, 2, 3, 0} {
			state := newStateWithEpochs(lastEpoch)
			commitShardState(t, opened, state)
			if round%2 == 1 {
				synctest.Wait() // The maintenance goroutine reads what saveCheckpoint writes.
				require.NoError(t, opened.saveCheckpoint())
			}
			commitShardState(t, opened, state)
			require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
			opened = openTestStore(t, fs)
			loaded, _ := opened.GetDigest(state.ID)
			require.Equal(t, state.Epochs, loaded.Epochs, "round %d", round)
		}
		require.NoError(t, opened.Close())
	})
}

func TestCommitOmitsUnchangedEpochs(t *testing.T) {
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes = 1 << 20
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	state := newStateWithEpochs(MaxEpochCount)
	commitShardState(t, opened, state)
	startOffset := opened.log.GetEnd().Offset
	require.Greater(t, startOffset, uint64(MaxEpochCount*epochEntryBytes))
	commitShardState(t, opened, state)
	require.Less(t, opened.log.GetEnd().Offset-startOffset, uint64(200))
}
