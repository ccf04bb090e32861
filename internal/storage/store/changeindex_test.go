package store

import (
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

// A chunk that repeats a sequence drops the whole run that holds it. Recovery merges runs at
// other chunks than the commits did, so it can keep the start of a run whose segment was deleted.
func TestRecoveryKeepsNoRunInADeletedSegment(t *testing.T) {
	testtier.RequireIntegration(t)
	const repeatedSequence, checkpointSequence = 100, mergeIntervalCount + 50
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes = 1 << 20
	opened, err := Open(config)
	require.NoError(t, err)
	state := NewShardState(1, record.FullRange)
	commitChanges := func(first, last uint64) {
		for sequence := first; sequence <= last; sequence++ {
			var changes ChangeWriter
			changes.Append(&Change{Sequence: sequence, Version: sequence})
			state.Sequence = sequence
			batch := opened.NewBatch()
			batch.AppendChanges(state.ID, &changes)
			batch.SetState(state)
			require.NoError(t, batch.Commit())
		}
	}

	// The checkpoint omits the truncated chunks, so recovery reaches the merge 10 chunks later.
	commitChanges(1, checkpointSequence)
	require.NoError(t, opened.DeleteGarbage(func(*ShardState) uint64 { return 10 }))
	for range minReplaySegmentCount {
		fillMainSegment(t, opened)
	}
	require.Eventually(t, func() bool { return opened.maintenance.checkpointBytes.Load() > 0 }, waitTimeout, time.Millisecond)
	commitChanges(checkpointSequence+1, 2*mergeIntervalCount+1)
	commitChanges(repeatedSequence, repeatedSequence)
	require.Eventually(t, func() bool { return opened.log.ListSegments()[0].Number > 1 }, waitTimeout, time.Millisecond)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))

	opened, err = Open(config)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.WithView(func(view *View) error {
		checkChanges(t, view, state)
		_, err := view.ScanChanges(state, repeatedSequence/2, func(*Change) bool { return true })
		require.ErrorIs(t, err, ErrChangesMissing)
		return nil
	}))
	snapshot, err := opened.OpenSnapshot(state.ID)
	require.NoError(t, err)
	require.NoError(t, errors.Join(snapshot.Encode(io.Discard), snapshot.Close()))
}

// changeModel holds the version of each sequence of one shard, which also seeds its embedding.
type changeModel struct {
	state    *ShardState
	versions map[uint64]uint64
	// The changes above floor were neither truncated, nor dropped with the run of a repeated sequence.
	floor uint64
}

func (m *changeModel) commitChanges(t *testing.T, opened *Store, count int) {
	for range count {
		m.state.Sequence++
		m.state.Version++
		m.versions[m.state.Sequence] = m.state.Version
		var changes ChangeWriter
		changes.Append(&Change{Sequence: m.state.Sequence, Version: m.state.Version, Embedding: newTestBlob(m.state.Version)})
		batch := opened.NewBatch()
		batch.AppendChanges(m.state.ID, &changes)
		batch.SetState(m.state)
		require.NoError(t, batch.Commit())
	}
}

// checkStore requires that each change is right, or missing if it is at most floor.
func (m *changeModel) checkStore(t *testing.T, opened *Store) {
	require.NoError(t, opened.WithView(func(view *View) error {
		for after := uint64(0); after < m.state.Sequence; {
			last, err := view.ScanChanges(m.state, after, func(change *Change) bool {
				require.Equal(t, newTestBlob(m.versions[change.Sequence]), []byte(change.Embedding), "change %d", change.Sequence)
				return true
			})
			if !errors.Is(err, ErrChangesMissing) || after >= m.floor {
				require.NoError(t, err, "changes after %d, with floor %d", after, m.floor)
			}
			after = max(last, after+1)
		}
		return nil
	}))
}

func TestMergedRunsSurviveRepetitionsCleaningAndRestarts(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(3) {
		config, random := newTestConfig(t, vfs.NewMem()), rand.New(rand.NewPCG(seed, 0))
		config.SegmentBytes = 16 << 10 << (seed % 3 * 2)
		opened, err := Open(config)
		require.NoError(t, err)
		m := &changeModel{state: NewShardState(1, record.FullRange), versions: map[uint64]uint64{}}
		for range 40 {
			m.commitChanges(t, opened, random.IntN(2*mergeIntervalCount))
			earlier := m.state.Sequence - min(m.state.Sequence, random.Uint64N(4*mergeIntervalCount))
			switch random.IntN(4) {
			case 0:
				m.state.Sequence, m.floor = earlier, earlier
				m.commitChanges(t, opened, 1)
			case 1:
				m.floor = max(m.floor, earlier)
				require.NoError(t, opened.DeleteGarbage(func(*ShardState) uint64 { return earlier }))
			default:
				require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
				opened, err = Open(config)
				require.NoError(t, err)
			}
			m.checkStore(t, opened)
		}
		require.NoError(t, opened.Close())
	}
}
