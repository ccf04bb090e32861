package store

import (
	"bytes"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/datalog"
	"github.com/lagbound/lagbound/internal/storage/keydir"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestDeletesFreeSpaceOnANearlyFullDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct{ recordCount, embeddingBytes, fieldBytes int }{
		"no blobs":                     {4000, 8, 400},
		"large blobs":                  {2000, 32 << 10, 0},
		"small blobs of large records": {1000, maxInlinePartBytes + 4, 31 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const deletedPercent = 8
				var spareBytes atomic.Int64
				spareBytes.Store(math.MaxInt64)
				config := newTestConfig(t, vfs.NewMem())
				config.GetSpareBytes, config.GetAvailableBytes = spareBytes.Load, func() int64 { return math.MaxInt64 }
				opened, err := Open(config)
				require.NoError(t, err)
				defer opened.Close()
				embedding := bytes.Repeat([]byte{0x3f}, test.embeddingBytes)
				batch := opened.NewBatch()
				for i := range test.recordCount {
					key := newKeyWithHash(uint64(i))
					batch.SetRecord(key, &record.Record{HasEmbedding: true, Fields: make([]byte, test.fieldBytes)})
					if batch.SetEmbedding(key, embedding); i%25 == 24 {
						require.NoError(t, batch.Commit())
						batch = opened.NewBatch()
					}
				}
				initialBytes := measureLog(opened)
				for i := 0; i < test.recordCount; i += 25 {
					for j := range 25 * deletedPercent / 100 {
						batch.SetRecord(newKeyWithHash(uint64(i+j)), nil)
					}
				}
				require.NoError(t, batch.Commit())
				time.Sleep(time.Minute)
				require.GreaterOrEqual(t, measureLog(opened), initialBytes, "ample space needs no cleaning")

				spareBytes.Store(1)
				time.Sleep(time.Minute)
				require.Less(t, measureLog(opened), initialBytes*(100-deletedPercent/2)/100)
				end := opened.log.GetEnd()
				time.Sleep(time.Minute)
				require.Equal(t, end, opened.log.GetEnd(), "the cleaner copies its own copies")
			})
		})
	}
}

func measureLog(opened *Store) (byteCount uint64) {
	for stream := range datalog.StreamCount {
		byteCount += measureStream(opened, stream)
	}
	return byteCount
}

func TestStoreReservesSpaceForItsNextCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 2000
		var reservedBytes atomic.Int64
		config := newTestConfig(t, vfs.NewMem())
		config.SetCheckpointBytes = reservedBytes.Store
		opened, err := Open(config)
		require.NoError(t, err)
		defer opened.Close()
		for hash := range uint64(recordCount) {
			commitRecord(t, opened, hash, make([]byte, 8))
		}
		time.Sleep(time.Minute)
		require.EqualValues(t, recordCount*keydir.EntryBytes, reservedBytes.Load())
		synctest.Wait() // The maintenance goroutine reads what saveCheckpoint writes.
		require.NoError(t, opened.saveCheckpoint())
		require.Zero(t, reservedBytes.Load(), "a written checkpoint counts as used space")
		opened.maintenance.wakeups <- struct{}{}
		time.Sleep(time.Minute)
		require.EqualValues(t, recordCount*keydir.EntryBytes, reservedBytes.Load())
	})
}

func TestRestartsDoNotAccumulateSegments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, embedding := newTestConfig(t, vfs.NewMem()), bytes.Repeat([]byte{0x3f}, 4*maxInlinePartBytes)
		config.SegmentBytes = 16 << 20
		for start := range 60 {
			opened, err := Open(config)
			require.NoError(t, err)
			synctest.Wait() // The cleaner changes the directory that GetCount reads without a lock.
			require.Equal(t, 10*start, opened.directory.GetCount())
			batch := opened.NewBatch()
			for i := range 10 {
				key := newKeyWithHash(uint64(10*start + i))
				batch.SetRecord(key, &record.Record{HasEmbedding: true, Fields: make([]byte, 1000)})
				batch.SetEmbedding(key, embedding)
			}
			require.NoError(t, batch.Commit())
			require.NoError(t, opened.Flush())
			time.Sleep(time.Minute)
			require.LessOrEqual(t, len(opened.log.ListSegments()), 4*maxSmallSegmentCount, "start %d", start)
			require.NoError(t, opened.Close())
		}
	})
}
