package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

func TestSnapshotWithARepeatedKeyIsRefused(t *testing.T) {
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	embedding, encoded := make([]byte, 256), (&record.Record{HasEmbedding: true}).Append(nil)
	// The second count puts the repetition in another batch.
	for _, keyCount := range []int{2, 2 * stagedBatchBytes / len(embedding)} {
		var stream bytes.Buffer
		require.NoError(t, safefile.Encode(&stream, snapshotFormat, func(writer io.Writer) error {
			messages := &messageWriter{writer: writer}
			err := messages.write(stateMessage, NewShardState(1, record.FullRange).encode())
			err = errors.Join(err, messages.write(sizeMessage, []byte{0}))
			for i := range keyCount + 1 {
				key := record.NewKey(fmt.Sprint(i % keyCount))
				err = errors.Join(err, messages.write(recordMessage, key[:], encoded, embedding, nil))
			}
			return err
		}))
		_, err := opened.StageSnapshot(&stream, func(*ShardState, uint64) error { return nil })
		require.ErrorContains(t, err, "is repeated")
	}
}

// Replicas may have recorded different split entries, because release 0.3.0 recorded none.
func TestSplitEntriesAreInSnapshotsButNotInChecksums(t *testing.T) {
	openSnapshot := func(splits []SplitEntry) *Snapshot {
		opened := openTestStore(t, vfs.NewMem())
		state, batch := NewShardState(1, record.FullRange), opened.NewBatch()
		state.Splits = splits
		batch.SetState(state)
		require.NoError(t, batch.Commit())
		require.NoError(t, opened.SetDiverged(1, true))
		_, digest := opened.GetDigest(1)
		require.True(t, digest.IsDiverged, "the digest follows the split entries")
		snapshot, err := opened.OpenSnapshot(1)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, errors.Join(snapshot.Close(), opened.Close())) })
		return snapshot
	}
	splits := []SplitEntry{{Index: 20, Term: 2}, {Index: 300, Term: 1 << 33}}
	withSplits, withoutSplits := openSnapshot(splits), openSnapshot(nil)
	var stream bytes.Buffer
	require.NoError(t, withSplits.Encode(&stream))
	staged, err := withoutSplits.store.StageSnapshot(&stream, func(*ShardState, uint64) error { return nil })
	require.NoError(t, err)
	require.Equal(t, splits, staged.State.Splits)
	staged.Discard()

	checksum, err := withSplits.ComputeChecksum(nil)
	require.NoError(t, err)
	expectedChecksum, err := withoutSplits.ComputeChecksum(nil)
	require.NoError(t, err)
	require.Equal(t, expectedChecksum, checksum)
}
