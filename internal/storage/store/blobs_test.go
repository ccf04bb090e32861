package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

const testBlobBytes = 1000

func measureStream(opened *Store, stream datalog.Stream) (byteCount uint64) {
	for _, segment := range opened.log.ListSegments() {
		if segment.Stream == stream {
			byteCount += segment.Size
		}
	}
	return byteCount
}

func waitUntilStreamIsBelow(t *testing.T, opened *Store, stream datalog.Stream, limit uint64) {
	require.Eventually(t, func() bool {
		concurrent.Signal(opened.maintenance.wakeups)
		return measureStream(opened, stream) < limit
	}, waitTimeout, 5*time.Millisecond)
}

func newKeyWithHash(hash uint64) (key record.Key) {
	binary.BigEndian.PutUint64(key[:], hash)
	return key
}

// fillMainSegment appends a segment's size of garbage to the main stream.
func fillMainSegment(t *testing.T, opened *Store) {
	const payloadBytes = 8 << 10
	for _, size := range []int{payloadBytes, 0} {
		batch := opened.NewBatch()
		for hash := range opened.config.SegmentBytes / payloadBytes {
			batch.SetRecord(newKeyWithHash(hash), &record.Record{Payload: make([]byte, size)})
		}
		require.NoError(t, batch.Commit())
	}
}

func newTestBlob(seed uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, seed), testBlobBytes/8)
}

// commitRecord reads the record first, as the state machine does. It keeps the record's embedding if embedding is nil.
func commitRecord(t *testing.T, opened *Store, hash uint64, embedding []byte) {
	batch := opened.NewBatch()
	require.NoError(t, opened.WithView(func(view *View) error {
		_, err := view.GetRecordForUpdate(batch, newKeyWithHash(hash))
		return err
	}))
	batch.SetRecord(newKeyWithHash(hash), &record.Record{HasEmbedding: true})
	if embedding != nil {
		batch.SetEmbedding(newKeyWithHash(hash), embedding)
	}
	require.NoError(t, batch.Commit())
}

func checkEmbeddings(t *testing.T, opened *Store, firstHash, endHash uint64) {
	require.NoError(t, opened.WithView(func(view *View) error {
		for hash := firstHash; hash < endHash; hash++ {
			actual, err := view.GetEmbedding(newKeyWithHash(hash))
			require.NoError(t, err)
			require.EqualValues(t, newTestBlob(hash), actual)
		}
		return nil
	}))
}

func TestEditsCopyNoOtherEmbedding(t *testing.T) {
	const recordCount, hotHash = 500, 1 << 20
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	for hash := range uint64(recordCount) {
		commitRecord(t, opened, hash, newTestBlob(hash))
		commitRecord(t, opened, hotHash, newTestBlob(hash))
	}
	for editIndex := range uint64(10 * recordCount) {
		commitRecord(t, opened, editIndex%recordCount, nil)
	}
	waitUntilStreamIsBelow(t, opened, datalog.MainStream, 12*testSegmentBytes)
	waitUntilStreamIsBelow(t, opened, datalog.EditedBlobs, 2*testSegmentBytes)
	// Only the hot key's last embedding can have been copied.
	require.Less(t, measureStream(opened, datalog.RelocatedBlobs), uint64(4*testSegmentBytes))
	require.Greater(t, measureStream(opened, datalog.CreatedBlobs), uint64(recordCount*testBlobBytes))
	checkEmbeddings(t, opened, 0, recordCount)
}

func TestDeletedRangeFreesItsBlobSegmentsAfterARestart(t *testing.T) {
	// The deleted share is below blobGarbageRatio, so only empty segments are freed.
	const recordCount, deletedCount = 1000, 160
	fs := vfs.NewMem()
	opened := openTestStore(t, fs)
	for hash := range uint64(recordCount) {
		commitRecord(t, opened, hash, newTestBlob(hash))
	}
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))
	opened = openTestStore(t, fs)
	defer opened.Close()
	remainingBytes := measureStream(opened, datalog.CreatedBlobs) * (recordCount - deletedCount) / recordCount
	batch := opened.NewBatch()
	batch.DeleteRecords(record.Range{Last: deletedCount - 1})
	require.NoError(t, batch.Commit())
	waitUntilStreamIsBelow(t, opened, datalog.CreatedBlobs, remainingBytes+2*testSegmentBytes)
	require.Less(t, measureStream(opened, datalog.RelocatedBlobs), uint64(testSegmentBytes))
	checkEmbeddings(t, opened, deletedCount, recordCount)
}

// Recovery counts chunks from its checkpoint, so it merges runs at other chunks than the commits did.
// Its truncation then keeps a whole merged run, of which the commits had dropped the start.
func TestRecoveryKeepsNoChangeWhoseBlobWasDeleted(t *testing.T) {
	synctest.Test(t, checkRecoveryAfterBlobsAreDeleted)
}

func checkRecoveryAfterBlobsAreDeleted(t *testing.T) {
	config := newTestConfig(t, vfs.NewMem())
	config.SegmentBytes = 64 << 10
	opened, err := Open(config)
	require.NoError(t, err)
	state := NewShardState(1, record.FullRange)
	commitChanges := func(lastSequence uint64) {
		for state.Sequence < lastSequence {
			state.Sequence++
			var changes ChangeWriter
			changes.Append(&Change{Sequence: state.Sequence, Version: state.Sequence, Embedding: newTestBlob(state.Sequence)})
			batch := opened.NewBatch()
			batch.AppendChanges(state.ID, &changes)
			batch.SetState(state)
			require.NoError(t, batch.Commit())
		}
	}
	const checkpointSequence, truncatedSequence = 2*mergeIntervalCount - 10, mergeIntervalCount + 4
	commitChanges(checkpointSequence)
	require.NoError(t, opened.DeleteGarbage(func(*ShardState) uint64 { return 10 }))
	synctest.Wait() // The maintenance goroutine may be writing a checkpoint too.
	require.NoError(t, opened.saveCheckpoint())
	commitChanges(checkpointSequence + 30)
	require.NoError(t, opened.DeleteGarbage(func(*ShardState) uint64 { return truncatedSequence }))
	waitUntilStreamIsBelow(t, opened, datalog.CreatedBlobs, 6*config.SegmentBytes)
	require.NoError(t, errors.Join(opened.Flush(), opened.Close()))

	opened, err = Open(config)
	require.NoError(t, err)
	defer opened.Close()
	require.NoError(t, opened.WithView(func(view *View) error {
		checkChanges(t, view, state)
		_, err := view.ScanChanges(state, 0, func(*Change) bool { return true })
		require.ErrorIs(t, err, ErrChangesMissing)
		_, err = view.ScanChanges(state, truncatedSequence, func(change *Change) bool {
			require.EqualValues(t, newTestBlob(change.Sequence), change.Embedding)
			return true
		})
		return err
	}))
	snapshot, err := opened.OpenSnapshot(state.ID)
	require.NoError(t, err)
	require.NoError(t, errors.Join(snapshot.Encode(io.Discard), snapshot.Close()))
}

func TestCleanerOnAFullDiskCopiesOnlyWhatItCanFree(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount, deletedHash = 300, 1 << 20
		var availableBytes atomic.Int64
		config := newTestConfig(t, vfs.NewMem())
		config.IsDiskFull, config.GetAvailableBytes = func() bool { return true }, availableBytes.Load
		opened, err := Open(config)
		require.NoError(t, err)
		defer opened.Close()
		for hash := range uint64(recordCount) {
			commitRecord(t, opened, hash, newTestBlob(hash))
			commitRecord(t, opened, deletedHash, newTestBlob(hash))
			batch := opened.NewBatch()
			batch.SetRecord(newKeyWithHash(deletedHash), nil)
			batch.SetState(NewShardState(1, record.FullRange))
			require.NoError(t, batch.Commit())
		}
		time.Sleep(time.Minute)
		require.Zero(t, measureStream(opened, datalog.RelocatedBlobs))

		snapshot, err := opened.OpenSnapshot(1)
		require.NoError(t, err)
		availableBytes.Store(2 * testSegmentBytes)
		time.Sleep(time.Minute)
		require.Less(t, measureStream(opened, datalog.RelocatedBlobs), uint64(testSegmentBytes))

		require.NoError(t, snapshot.Close())
		time.Sleep(time.Minute)
		require.Less(t, measureStream(opened, datalog.CreatedBlobs), uint64(recordCount*testBlobBytes/3))
		checkEmbeddings(t, opened, 0, recordCount)
	})
}

func TestCleanerKeepsBlobsThatAwaitTheirCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 2 * testSegmentBytes / testBlobBytes
		opened := openTestStore(t, vfs.NewMem())
		defer opened.Close()
		var hasPaused atomic.Bool
		defer failpoint.SetHook(func(name string) {
			if name == "store/after-blobs" && !hasPaused.Swap(true) {
				commitRecord(t, opened, recordCount, newTestBlob(recordCount))
				time.Sleep(time.Minute)
			}
		})()
		batch := opened.NewBatch()
		for hash := range uint64(recordCount) {
			batch.SetRecord(newKeyWithHash(hash), &record.Record{HasEmbedding: true})
			batch.SetEmbedding(newKeyWithHash(hash), newTestBlob(hash))
		}
		require.NoError(t, batch.Commit())
		checkEmbeddings(t, opened, 0, recordCount+1)
		require.Empty(t, opened.blobWriter.uncommittedSlots)
	})
}

func TestLiveBytesCountThePackedSize(t *testing.T) {
	opened := openTestStore(t, vfs.NewMem())
	defer opened.Close()
	for range 3 {
		commitRecord(t, opened, 1, bytes.Repeat([]byte{0x3f}, testBlobBytes))
		_, blobs := opened.measurePools(opened.measureCleanerSpace(), opened.maintenance.replayStart)
		require.InDelta(t, testBlobBytes*7/8, blobs.liveBytes, 20)
	}
}

func TestOnlySmallBlobsHaveMoreGarbageThanTheirShare(t *testing.T) {
	const recordCount = 240
	for _, test := range []struct {
		blobBytes, deletedOfEight int
		isCleaned                 bool
	}{{1000, 3, false}, {1000, 5, true}, {3000, 2, false}, {3000, 4, true}, {8000, 1, false}, {8000, 2, true}} {
		synctest.Test(t, func(t *testing.T) {
			config := newTestConfig(t, vfs.NewMem())
			config.SegmentBytes = uint64(16 * test.blobBytes)
			opened, err := Open(config)
			require.NoError(t, err)
			defer opened.Close()
			for hash := range uint64(recordCount) {
				commitRecord(t, opened, hash, bytes.Repeat([]byte{1}, test.blobBytes+1)) // An odd size is not packed.
			}
			batch := opened.NewBatch()
			for hash := range recordCount {
				if hash%8 < test.deletedOfEight {
					batch.SetRecord(newKeyWithHash(uint64(hash)), nil)
				}
			}
			require.NoError(t, batch.Commit())
			time.Sleep(3 * maintenanceInterval)
			require.Equal(t, test.isCleaned, measureStream(opened, datalog.RelocatedBlobs) > 0, "%+v", test)
		})
	}
}
