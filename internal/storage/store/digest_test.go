package store

import (
	"bytes"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// recomputeDigest calls duringScan, unless it is nil, at the first record.
func recomputeDigest(t *testing.T, source *Store, shardID uint64, duringScan func()) Digest {
	require.NoError(t, source.RecomputeDigest(shardID, func() error {
		if duringScan != nil {
			duringScan()
		}
		duringScan = nil
		return nil
	}))
	return getStoredDigest(source, shardID)
}

func getStoredDigest(source *Store, shardID uint64) Digest {
	_, digest := source.GetDigest(shardID)
	return digest
}

// computeExpectedDigest returns the digest of a replica that received the step at index as a snapshot.
func (h *shardHistory) computeExpectedDigest(t *testing.T, index uint64) Digest {
	recipient := openTestStore(t, vfs.NewMem())
	defer recipient.Close()
	require.NoError(t, stageSnapshot(t, recipient, h.encodeSnapshot(t, index)).Install())
	digest := getStoredDigest(recipient, 1)
	require.True(t, digest.IsComplete)
	return digest
}

const filledStepCount = 50

func openFilledStore(t *testing.T) (*Store, *shardHistory) {
	opened, history := openTestStore(t, vfs.NewMem()), newShardHistory(1, 1, record.FullRange)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	history.commitSteps(t, opened, 0, filledStepCount)
	return opened, history
}

func TestDigestFollowsCommitsCleaningAndRestarts(t *testing.T) {
	fs := vfs.NewMem()
	opened, history := openTestStore(t, fs), newShardHistory(1, 1, record.FullRange)
	history.commitSteps(t, opened, 0, 100)
	require.False(t, getStoredDigest(opened, 1).IsComplete)
	scanned := recomputeDigest(t, opened, 1, func() { history.commitSteps(t, opened, 100, 200) })
	require.Equal(t, history.computeExpectedDigest(t, 200), scanned)

	history.commitSteps(t, opened, 200, 1000)
	truncateChanges(t, opened)
	waitUntilLogIsBelow(t, opened, 8*testSegmentBytes)
	require.NoError(t, opened.SetDiverged(1, true))
	require.NoError(t, opened.Close())
	opened = openTestStore(t, fs)
	defer opened.Close()
	expected := history.computeExpectedDigest(t, 1000)
	require.NotEqual(t, scanned, expected)
	expected.IsDiverged = true
	require.Equal(t, expected, getStoredDigest(opened, 1))
}

func TestStaleScanDoesNotChangeTheDigest(t *testing.T) {
	t.Run("another scan", func(t *testing.T) {
		opened, history := openFilledStore(t)
		digest := recomputeDigest(t, opened, 1, func() { recomputeDigest(t, opened, 1, nil) })
		require.Equal(t, history.computeExpectedDigest(t, filledStepCount), digest)
	})
	t.Run("install", func(t *testing.T) {
		opened, history := openFilledStore(t)
		require.NoError(t, opened.SetDiverged(1, true))
		digest := recomputeDigest(t, opened, 1, func() {
			require.NoError(t, stageSnapshot(t, opened, history.encodeSnapshot(t, 80)).Install())
		})
		require.Equal(t, history.computeExpectedDigest(t, 80), digest)
	})
	t.Run("split", func(t *testing.T) {
		opened, history := openFilledStore(t)
		require.NoError(t, opened.SetDiverged(1, true))
		digest := recomputeDigest(t, opened, 1, func() {
			halves, batch := record.FullRange.Divide(2), opened.NewBatch()
			child := NewShardState(2, halves[1])
			child.Ancestors = []Ancestor{{ShardID: 1}}
			batch.SetState(child)
			batch.SetState(NewShardState(1, halves[0]))
			require.NoError(t, batch.Commit())
		})
		require.Equal(t, Digest{IsDiverged: true}, digest)
		require.Equal(t, Digest{IsDiverged: true}, getStoredDigest(opened, 2))
		lower, upper := recomputeDigest(t, opened, 1, nil), recomputeDigest(t, opened, 2, nil)
		require.Equal(t, history.computeExpectedDigest(t, filledStepCount).Sum, lower.Sum+upper.Sum)
	})
}

func TestSnapshotCorrectsAWrongDigest(t *testing.T) {
	opened, _ := openFilledStore(t)
	before, batch := recomputeDigest(t, opened, 1, nil), opened.NewBatch()
	batch.SetRecord(record.NewKey("outside the digest"), &record.Record{})
	require.NoError(t, batch.Commit())
	for _, expected := range []bool{true, false} {
		snapshot, err := opened.OpenSnapshot(1)
		require.NoError(t, err)
		require.NoError(t, snapshot.Encode(io.Discard))
		require.Equal(t, expected, snapshot.HasWrongDigest())
		require.NoError(t, snapshot.Close())
		require.NotEqual(t, before, getStoredDigest(opened, 1))
	}
}

func TestCorrectedDigestSurvivesACrash(t *testing.T) {
	fs := vfs.NewCrashableMem()
	opened := openTestStore(t, fs)
	defer opened.Close()
	newShardHistory(1, 1, record.FullRange).commitSteps(t, opened, 0, filledStepCount)
	wrong, batch := recomputeDigest(t, opened, 1, nil), opened.NewBatch()
	batch.SetRecord(record.NewKey("outside the digest"), &record.Record{})
	require.NoError(t, batch.Commit())
	require.NoError(t, opened.Flush())
	corrected := recomputeDigest(t, opened, 1, nil)
	require.NotEqual(t, wrong, corrected)

	recovered := openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	defer recovered.Close()
	require.Equal(t, corrected, getStoredDigest(recovered, 1))
}

// Replicas of different releases compare sums, so a new value needs a new digestVersion.
func TestDigestSumIsStable(t *testing.T) {
	stored := item{key: record.NewKey("a"), record: []byte("record")}
	stored.parts = stored.parts.appendPart(&part{value: []byte("embedding")}).appendPart(&part{id: record.PayloadPart})
	require.Equal(t, uint64(0xf88ed7dda613231f), stored.sumHashes())
}

func BenchmarkDigestOfFieldEdit(b *testing.B) {
	previous, next := item{record: bytes.Repeat([]byte{1}, 80)}, item{record: bytes.Repeat([]byte{2}, 80)}
	for b.Loop() {
		_ = next.hashRecord() - previous.hashRecord()
	}
}
