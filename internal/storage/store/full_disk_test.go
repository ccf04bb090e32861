package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	release "github.com/lagbound/lagbound/internal/base/version"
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
	// These are the last arguments of their setters in Config.
	checkpointBytes, compactionBytes atomic.Int64
	// isLinked is set once the staged tables of results have hard links, and so take no space of their own.
	isLinked atomic.Bool
}

func (d *smallDisk) measureTree(name string) (byteCount int64) {
	info, err := d.memory.Stat(name)
	if err != nil || d.isLinked.Load() && strings.Count(path.Base(name), ".") > 1 && strings.Contains(name, resultsSuffix) {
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

func (d *smallDisk) getLowestBytes() int64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.lowestBytes
}

func (d *smallDisk) measureSpareBytes() int64 {
	return d.measureFreeBytes() - d.checkpointBytes.Load() - d.compactionBytes.Load() - smallHeadroomBytes
}

func newSmallDisk(t *testing.T) (*smallDisk, Config) {
	d := &smallDisk{memory: vfs.NewMem(), lowestBytes: smallDiskBytes}
	config := newTestConfig(t, errorfs.Wrap(d.memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpFileSyncData {
			d.measureFreeBytes()
		}
		if operation.Kind == errorfs.OpLink {
			d.isLinked.Store(true)
		}
		return nil
	})))
	config.SegmentBytes = smallHeadroomBytes / 16
	config.SetCheckpointBytes, config.SetCompactionBytes = d.checkpointBytes.Store, d.compactionBytes.Store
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
					require.Greater(t, disk.getLowestBytes(), int64(smallReserveBytes/2))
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

// commitMarkers adds 200 delete markers with random keys to state.
func commitMarkers(t *testing.T, opened *Store, state *ShardState, random *rand.Rand) {
	state.Markers.HasSourceVersions, state.Markers.RetentionMillis = true, 1000
	batch := opened.NewBatch()
	for range 200 {
		generation, encoded := state.RecordMarker(make([]byte, 100+random.IntN(157)), 1)
		batch.SetResults(generation, newKeyWithHash(random.Uint64()), encoded)
	}
	batch.SetState(state)
	require.NoError(t, batch.Commit())
	synctest.Wait()
}

// H385 and R383
func TestMarkersLeaveTheReserveAndFreeTheirSpaceWithoutAChangedRecord(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed := range uint64(2) {
		synctest.Test(t, func(t *testing.T) {
			random, state := rand.New(rand.NewPCG(seed, 385)), NewShardState(1, record.FullRange)
			disk, config := newSmallDisk(t)
			config.MemtableBytes = 4 << 20
			opened, err := Open(config)
			require.NoError(t, err)
			defer opened.Close()
			for refusalCount := 0; refusalCount < 3; {
				if config.IsDiskFull() {
					refusalCount++
					time.Sleep(10 * time.Second)
				} else {
					commitMarkers(t, opened, state, random)
				}
			}
			require.Greater(t, disk.measureTree("/store/results"), int64(smallDiskBytes/2))
			names, err := disk.memory.List("/store/results")
			require.NoError(t, err)
			require.NotContains(t, strings.Join(names, " "), ".blob", "the reservation counts only tables")
			require.Greater(t, disk.getLowestBytes(), int64(smallReserveBytes/2))

			state.ClockMillis += state.Markers.RetentionMillis
			state.DropExpiredMarkers()
			batch := opened.NewBatch()
			batch.SetState(state)
			require.NoError(t, batch.Commit())
			time.Sleep(time.Minute)
			require.Less(t, disk.measureTree("/store/results"), int64(smallDiskBytes/10))
		})
	}
}

// H382
func TestSnapshotOfMarkersFitsOnAnEqualDisk(t *testing.T) {
	testtier.RequireIntegration(t)
	synctest.Test(t, func(t *testing.T) {
		const markerBytes = smallDiskBytes * 55 / 100
		random, state := rand.New(rand.NewPCG(1, 382)), NewShardState(1, record.Range{Last: 1<<64 - 2})
		sourceDisk, config := newSmallDisk(t)
		source, err := Open(config)
		require.NoError(t, err)
		defer source.Close()
		for sourceDisk.measureTree("/store/results") < markerBytes {
			commitMarkers(t, source, state, random)
		}
		encode := func(opened *Store) []byte {
			snapshot, err := opened.OpenSnapshot(state.ID)
			require.NoError(t, err)
			defer snapshot.Close()
			var stream bytes.Buffer
			require.NoError(t, snapshot.Encode(&stream))
			return stream.Bytes()
		}
		computeChecksum := func(opened *Store) []byte {
			snapshot, err := opened.OpenSnapshot(state.ID)
			require.NoError(t, err)
			defer snapshot.Close()
			checksum, err := snapshot.ComputeChecksum(nil)
			require.NoError(t, err)
			return checksum
		}
		stream, expected := encode(source), computeChecksum(source)
		stage := func(destination *Store) *StagedSnapshot {
			staged, err := destination.StageSnapshot(bytes.NewReader(stream), func(_ *ShardState, announcedBytes uint64) error {
				require.InEpsilon(t, markerBytes, announcedBytes, 0.2)
				return nil
			})
			require.NoError(t, err)
			return staged
		}

		disk, config := newSmallDisk(t)
		config.VersionGate = &release.Gate{}
		destination, err := Open(config)
		require.NoError(t, err)
		staged := stage(destination)
		require.InEpsilon(t, markerBytes, staged.GetInstallBytes(), 0.2, "before the finalization, the install copies all")
		staged.Discard()

		config.VersionGate.Raise(release.Current)
		// One of the destination's tables spans the snapshot's keys, with a value in a blob file.
		batch := destination.NewBatch()
		batch.SetResults(NewShardState(state.ID+1, record.FullRange).Generations[0], record.Key{}, make([]byte, 1000))
		require.NoError(t, batch.Commit())
		other := NewShardState(state.ID+1, record.Range{First: 1<<64 - 1, Last: 1<<64 - 1})
		commitMarkers(t, destination, other, random)
		require.NoError(t, stage(destination).Install())
		require.Less(t, destination.results.EstimateCompactionBytes(), int64(smallHeadroomBytes), "the tables must not join level 0")
		time.Sleep(time.Minute)
		require.Equal(t, expected, computeChecksum(destination))
		require.Zero(t, disk.measureTree("/store/tables"))
		require.Greater(t, disk.getLowestBytes(), int64(smallHeadroomBytes))
		require.NoError(t, destination.Close())
		destination, err = Open(config)
		require.NoError(t, err)
		require.Equal(t, expected, computeChecksum(destination))
		require.NoError(t, destination.Close())

		// Without a checkpoint, each start repeats the install.
		config = newTestConfig(t, vfs.NewMem())
		config.BulkFS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if strings.Contains(operation.Path, checkpointName) {
				return syscall.ENOSPC
			}
			return nil
		}))
		config.SegmentBytes = smallHeadroomBytes / 16
		for start := range 3 {
			destination, err = Open(config)
			require.NoError(t, err)
			if start == 0 {
				require.NoError(t, stage(destination).Install())
			}
			require.Equal(t, expected, computeChecksum(destination))
			require.NoError(t, destination.Close())
		}
	})
}

// R384
func TestSegmentsGrowWithTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limit atomic.Uint64
		limit.Store(16 << 10)
		config := newTestConfig(t, vfs.NewMem())
		config.SegmentBytes, config.GetSegmentLimit = 0, limit.Load
		opened, err := Open(config)
		require.NoError(t, err)
		defer opened.Close()
		limit.Store(1 << 20)
		time.Sleep(time.Minute)
		for hash := range uint64(1000) {
			commitRecord(t, opened, hash, make([]byte, 200))
		}
		require.Len(t, opened.log.ListSegments(), 1)
	})
}

// H1020
func TestReportedGarbageIsWhatTheCleanerFrees(t *testing.T) {
	for name, recordBytes := range map[string]struct{ fields, blob int }{"items": {8000, 0}, "blobs": {100, 8000}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk, config := newSmallDisk(t)
				var availableBytes, garbageBytes, copyBytes atomic.Int64
				config.GetAvailableBytes, config.IsDiskFull = availableBytes.Load, func() bool { return true }
				config.GetSurplusBytes = func() int64 { return 0 }
				config.SetGarbageBytes = func(garbage, firstCopy int64) { garbageBytes.Store(garbage); copyBytes.Store(firstCopy) }
				// As on a disk that root has filled, a checkpoint needs available space.
				config.BulkFS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpCreate && availableBytes.Load() == 0 && strings.Contains(operation.Path, checkpointName) {
						return syscall.ENOSPC
					}
					return nil
				}))
				availableBytes.Store(smallDiskBytes)
				opened, err := Open(config)
				require.NoError(t, err)
				defer opened.Close()
				availableBytes.Store(0)
				const recordCount = 500
				for i := range uint64(recordCount) {
					batch := opened.NewBatch()
					batch.SetRecord(newKeyWithHash(i), &record.Record{Fields: make([]byte, recordBytes.fields)})
					if recordBytes.blob > 0 {
						batch.SetPart(newKeyWithHash(i), record.EmbeddingPart, make([]byte, recordBytes.blob))
					}
					require.NoError(t, batch.Commit())
				}
				time.Sleep(time.Minute)
				require.Zero(t, garbageBytes.Load())

				batch := opened.NewBatch()
				for i := range uint64(recordCount) {
					if i%4 > 0 {
						batch.SetRecord(newKeyWithHash(i), nil)
					}
				}
				require.NoError(t, batch.Commit())
				time.Sleep(time.Minute)
				reportedBytes, freeBytes := garbageBytes.Load(), disk.measureFreeBytes()
				availableBytes.Store(copyBytes.Load())
				time.Sleep(time.Minute)
				require.Greater(t, disk.measureFreeBytes(), freeBytes, "the reported copy suffices for the first segment")
				availableBytes.Store(smallDiskBytes)
				time.Sleep(time.Minute)
				require.InEpsilon(t, disk.measureFreeBytes()-freeBytes, reportedBytes, 0.15)
				require.Zero(t, garbageBytes.Load())
			})
		})
	}
}
