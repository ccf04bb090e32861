package store

import (
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

const (
	smallDiskBytes     = 40 << 20
	smallHeadroomBytes = smallDiskBytes / 10
	smallReserveBytes  = smallHeadroomBytes / 2
)

// smallDisk has the thresholds of a node's disk, and records the least space that a sync or a removal has seen.
type smallDisk struct {
	memory      *vfs.MemFS
	mutex       sync.Mutex
	lowestBytes int64
	// keptBytes is the last argument of Config.SetCheckpointBytes.
	keptBytes atomic.Int64
}

func (d *smallDisk) measureTree(name string) (byteCount int64) {
	info, err := d.memory.Stat(name)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	children, _ := d.memory.List(name)
	for _, child := range children {
		byteCount += d.measureTree(path.Join(name, child))
	}
	return byteCount
}

func (d *smallDisk) measureFreeBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	freeBytes := smallDiskBytes - d.measureTree("/")
	d.lowestBytes = min(d.lowestBytes, freeBytes)
	return freeBytes
}

func (d *smallDisk) measureSpareBytes() int64 {
	return d.measureFreeBytes() - d.keptBytes.Load() - smallHeadroomBytes
}

func newSmallDisk(t *testing.T) (*smallDisk, Config) {
	d := &smallDisk{memory: vfs.NewMem(), lowestBytes: smallDiskBytes}
	config := newTestConfig(t, errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpFileSyncData {
			d.measureFreeBytes()
		}
		return nil
	})))
	config.SegmentBytes, config.SetCheckpointBytes = smallHeadroomBytes/16, d.keptBytes.Store
	config.GetAvailableBytes, config.GetSpareBytes = d.measureFreeBytes, d.measureSpareBytes
	config.GetSurplusBytes = func() int64 { return d.measureSpareBytes() + smallHeadroomBytes - smallReserveBytes*3/4 }
	config.IsDiskFull = func() bool { return d.measureSpareBytes() <= 0 }
	return d, config
}

// H381
func TestMaintenanceLeavesTheReserveForEveryKindOfRecord(t *testing.T) {
	testtier.RequireIntegration(t)
	namedPart := record.NewPartID(1, record.Float16Embedding)
	for name, kind := range map[string]struct {
		fieldBytes int
		partBytes  map[record.PartID]int
	}{
		"short text":                  {1600, map[record.PartID]int{record.TextPart: 20}},
		"short text and embedding":    {6000, map[record.PartID]int{record.TextPart: 20, namedPart: 16}},
		"long lists":                  {8000, nil},
		"small blob beside long list": {12000, map[record.PartID]int{record.EmbeddingPart: maxInlinePartBytes + 4}},
		"large blob and short text":   {200, map[record.PartID]int{record.EmbeddingPart: 3072, record.TextPart: 20}},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					random := rand.New(rand.NewPCG(seed, 381))
					disk, config := newSmallDisk(t)
					opened, err := Open(config)
					require.NoError(t, err)
					var keys []record.Key
					for !config.IsDiskFull() {
						batch := opened.NewBatch()
						for range 1 + random.IntN(20) {
							key := newKeyWithHash(random.Uint64())
							batch.SetRecord(key, &record.Record{Fields: make([]byte, kind.fieldBytes)})
							for id, size := range kind.partBytes {
								batch.SetPart(key, id, make([]byte, size))
							}
							keys = append(keys, key)
						}
						require.NoError(t, batch.Commit())
						synctest.Wait()
					}
					time.Sleep(time.Minute)
					// The restart closes the open segments, so that they can be cleaned.
					require.NoError(t, opened.Flush())
					require.NoError(t, opened.Close())
					opened, err = Open(config)
					require.NoError(t, err)
					defer opened.Close()
					time.Sleep(time.Minute)

					random.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] })
					for range 3 {
						batch, count := opened.NewBatch(), len(keys)/10
						for _, key := range keys[:count] {
							batch.SetRecord(key, nil)
						}
						require.NoError(t, batch.Commit())
						keys = keys[count:]
						time.Sleep(time.Minute)
					}
					synctest.Wait()
					require.Positive(t, disk.measureSpareBytes(), "deletes must free space")
					require.Greater(t, disk.lowestBytes, int64(smallReserveBytes/2))
					require.Equal(t, len(keys), opened.GetRecordCount())
					require.NoError(t, opened.WithView(func(view *View) error {
						for _, key := range keys {
							embedding, err := view.GetEmbedding(key)
							require.NoError(t, err)
							require.Len(t, embedding, kind.partBytes[record.EmbeddingPart])
						}
						return nil
					}))
				})
			})
		}
	}
}
