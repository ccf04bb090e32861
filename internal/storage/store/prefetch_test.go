package store

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// coldDisk delays the first read at each offset of a segment, unless it was prefetched.
type coldDisk struct {
	vfs.FS
	mutex     sync.Mutex
	isCached  map[fileOffset]bool
	missCount int
}

type fileOffset struct {
	file   vfs.File
	offset int64
}

type coldFile struct {
	vfs.File
	disk *coldDisk
}

func (d *coldDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(name, category)
	if err == nil && strings.HasSuffix(name, ".segment") {
		file = coldFile{file, d}
	}
	return file, err
}

func (f coldFile) Prefetch(offset, _ int64) error {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	f.disk.isCached[fileOffset{f.File, offset}] = true
	return nil
}

func (f coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	if !f.disk.isCached[fileOffset{f.File, offset}] {
		f.disk.isCached[fileOffset{f.File, offset}], f.disk.missCount = true, f.disk.missCount+1
		time.Sleep(2 * slowReadTime)
	}
	return f.File.ReadAt(buffer, offset)
}

func TestSlowReadPrefetchesTheRest(t *testing.T) {
	const keyCount = 3 * scanPrefetchCount
	disk := &coldDisk{FS: vfs.NewMem()}
	opened := openTestStore(t, disk)
	defer opened.Close()
	getEmbedding := func(key record.Key) record.Embedding { return bytes.Repeat(key[:], maxInlinePartBytes/8) }
	batch, keys := opened.NewBatch(), make([]record.Key, keyCount)
	for i := range keys {
		keys[i] = record.NewKey(fmt.Sprint(i))
		batch.SetRecord(keys[i], &record.Record{HasEmbedding: true})
		batch.SetEmbedding(keys[i], getEmbedding(keys[i]))
	}
	require.NoError(t, batch.Commit())
	countMisses := func(read func(*View) error) int {
		disk.isCached, disk.missCount = map[fileOffset]bool{}, 0
		require.NoError(t, opened.WithView(read))
		require.Len(t, disk.isCached, 2*keyCount)
		return disk.missCount
	}
	// Only the first item and its blob miss.
	require.Equal(t, 2, countMisses(func(view *View) error {
		view.Prefetch(append(keys[:keyCount:keyCount], record.NewKey("absent")), record.PartID.IsEmbedding)
		for _, key := range keys {
			embedding, err := view.GetEmbedding(key)
			require.NoError(t, err)
			require.Equal(t, getEmbedding(key), embedding)
		}
		require.True(t, view.HasMissedCache())
		return nil
	}))
	require.Zero(t, countMisses(func(view *View) error {
		require.NoError(t, view.Preload(append(keys[:keyCount:keyCount], record.NewKey("absent")), record.PartID.IsEmbedding))
		for _, key := range keys {
			_, err := view.GetEmbedding(key)
			require.NoError(t, err)
		}
		return nil
	}))
	require.LessOrEqual(t, countMisses(func(view *View) error {
		return view.ScanRecords(record.FullRange, record.Key{},
			func(key record.Key, _ *record.Record, embedding record.Embedding) (bool, error) {
				require.Equal(t, getEmbedding(key), embedding)
				return true, nil
			})
	}), 2*keyCount/scanPrefetchCount)
}
