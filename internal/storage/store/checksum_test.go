package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestChecksumCoversTheContentAtBeginSnapshotInAnyWriteOrder(t *testing.T) {
	computeChecksum := func(ids ...string) []byte {
		opened := openTestStore(t, vfs.NewMem())
		defer opened.Close()
		commitRecord := func(id string) {
			batch := opened.NewBatch()
			batch.SetRecord(record.NewKey(id), &record.Record{ID: []byte(id), Version: 1})
			batch.SetState(NewShardState(1, record.FullRange))
			require.NoError(t, batch.Commit())
		}
		for _, id := range ids {
			commitRecord(id)
		}
		snapshot, err := opened.BeginSnapshot(1)
		require.NoError(t, err)
		defer snapshot.Close()
		commitRecord("later")
		var visited []string
		checksum, err := snapshot.ComputeChecksum(func(_ record.Key, stored *record.Record, _ record.Embedding) error {
			visited = append(visited, string(stored.ID))
			return nil
		})
		require.NoError(t, err)
		require.ElementsMatch(t, ids, visited)
		return checksum
	}
	expected := computeChecksum("a", "b", "c")
	require.Equal(t, expected, computeChecksum("c", "a", "b"))
	require.NotEqual(t, expected, computeChecksum("a", "b", "d"))
}

func TestChecksumComparesDeleteMarkers(t *testing.T) {
	computeChecksum := func(storedVersion uint64) []byte {
		opened, state := openTestStore(t, vfs.NewMem()), NewShardState(1, record.FullRange)
		defer opened.Close()
		state.Markers.HasSourceVersions = true
		generation, _ := state.RecordMarker([]byte("id"), 1)
		batch := opened.NewBatch()
		batch.SetResults(generation, record.NewKey("id"), DeleteMarker{ID: []byte("id"), SourceVersion: storedVersion}.encode())
		batch.SetState(state)
		require.NoError(t, batch.Commit())
		snapshot, err := opened.OpenSnapshot(1)
		require.NoError(t, err)
		defer snapshot.Close()
		checksum, err := snapshot.ComputeChecksum(nil)
		require.NoError(t, err)
		return checksum
	}
	require.Equal(t, computeChecksum(1), computeChecksum(1))
	require.NotEqual(t, computeChecksum(1), computeChecksum(2))
}

// H600
func TestVerifySegmentsFindsDamageOutsideLiveRecords(t *testing.T) {
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes, config.OnFailure = 1<<20, func(error) {}
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	commitRecord(t, opened, 1, make([]byte, 100))
	commitRecord(t, opened, 1, make([]byte, 8))
	require.NoError(t, opened.VerifySegments(t.Context()))
	file, err := config.FS.OpenReadWrite(opened.getPath("log/0000000001.segment"), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0xa5}, 80)
	require.NoError(t, err)
	require.ErrorIs(t, opened.VerifySegments(t.Context()), ErrCorrupt)
}
