package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

const waitTimeout = 30 * time.Second

// crashImage is a disk after a crash. It must hold one of the states from
// firstState to lastState.
type crashImage struct {
	failpoint             string
	fs                    *vfs.MemFS
	firstState, lastState int
}

// crashRun drives two shards through random operations, and takes crash images.
type crashRun struct {
	t         *testing.T
	random    *rand.Rand
	store     *Store
	histories [2]*shardHistory

	mutex sync.Mutex
	// states holds both shards' indexes after each operation that has begun.
	states       [][2]uint64
	durableState int
	images       []crashImage
}

func (r *crashRun) getIndexes() [2]uint64 { return r.states[len(r.states)-1] }

func (r *crashRun) addState(shard int, index uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	indexes := r.getIndexes()
	indexes[shard] = index
	r.states = append(r.states, indexes)
}

func (r *crashRun) markDurable() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.durableState = len(r.states) - 1
}

func (r *crashRun) commitStep(shard int) {
	index := r.getIndexes()[shard]
	r.addState(shard, index+1)
	require.NoError(r.t, r.histories[shard].commitStep(r.t, r.store, index))
}

func (r *crashRun) installSnapshot(shard int) {
	index := r.getIndexes()[shard] + 1 + r.random.Uint64N(20)
	staged := stageSnapshot(r.t, r.store, r.histories[shard].encodeSnapshot(r.t, index))
	defer staged.Discard()
	for range r.random.IntN(30) {
		r.commitStep(1 - shard)
		truncateChanges(r.t, r.store)
	}
	if r.random.IntN(4) > 0 {
		r.addState(shard, index)
		require.NoError(r.t, staged.Install())
		r.markDurable()
	}
}

func (r *crashRun) runOperation() {
	switch shard, choice := r.random.IntN(2), r.random.IntN(200); {
	case choice < 2:
		r.installSnapshot(shard)
	case choice < 3:
		r.addState(shard, 0)
		r.histories[shard].deleteShard(r.t, r.store)
		truncateChanges(r.t, r.store)
	case choice < 10:
		truncateChanges(r.t, r.store)
	case choice < 15:
		truncateExcessChanges(r.t, r.store, r.random.Uint64N(4*testSegmentBytes))
	case choice < 20:
		require.NoError(r.t, r.store.Flush())
		r.markDurable()
	case choice < 23:
		require.Equal(r.t, r.getIndexes()[shard], r.histories[shard].checkStore(r.t, r.store))
	default:
		r.commitStep(shard)
	}
}

// runUntilImages keeps the first image of each failpoint and a sample of the rest.
func (r *crashRun) runUntilImages(fs *vfs.MemFS, counts map[string]int) {
	random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	removeHook := failpoint.SetHook(func(name string) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if counts[name]++; random.IntN(counts[name]) == 0 {
			clone := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			r.images = append(r.images, crashImage{name, clone, r.durableState, len(r.states) - 1})
		}
	})
	defer removeHook()
	for range 400 {
		r.runOperation()
	}
	require.NoError(r.t, r.store.Close())
}

func (r *crashRun) recoverImage(image crashImage) (indexes [2]uint64) {
	r.store = openTestStore(r.t, image.fs)
	for shard, history := range r.histories {
		indexes[shard] = history.checkStore(r.t, r.store)
	}
	require.Contains(r.t, r.states[image.firstState:image.lastState+1], indexes, image.failpoint)
	return indexes
}

func TestCrashLeavesAPrefixOfTheCommits(t *testing.T) {
	testtier.RequireIntegration(t)
	reached := map[string]bool{}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			fs, ranges := vfs.NewCrashableMem(), record.FullRange.Divide(2)
			run := &crashRun{t: t, random: rand.New(rand.NewPCG(seed, 0)), store: openTestStore(t, fs), states: [][2]uint64{{}}}
			run.histories = [2]*shardHistory{newShardHistory(seed, 1, ranges[0]), newShardHistory(seed, 2, ranges[1])}
			for range 3 {
				run.runUntilImages(fs, map[string]int{})
				// The run continues from a random late image.
				continued := len(run.images) - 1 - run.random.IntN(5)
				for i, image := range run.images {
					if reached[image.failpoint] = true; i != continued {
						run.recoverImage(image)
						require.NoError(t, run.store.Close())
					}
				}
				fs = run.images[continued].fs
				run.states, run.durableState, run.images = [][2]uint64{run.recoverImage(run.images[continued])}, 0, nil
				// As at the start of a node, this deletes the saved results of a shard that was removed before the crash.
				require.NoError(t, run.store.DeleteGarbage(KeepAllChanges))
			}
			require.NoError(t, run.store.Close())
		})
	}
	for _, name := range []string{
		"store/after-blobs", "store/after-append", "datalog/before-manifest",
		"data-log-manifest/after-rename", "store/before-relocate", "store/before-retire",
		"store-checkpoint/before-flush", "store-checkpoint/after-rename", "store/before-replace", "snapshot/before-results",
	} {
		require.True(t, reached[name], name)
	}
}

func TestViewsAndSnapshotsAreStableAmongCommits(t *testing.T) {
	testtier.RequireIntegration(t)
	const stepCount = 1500
	opened, ranges := openTestStore(t, vfs.NewMem()), record.FullRange.Divide(3)
	defer opened.Close()
	var writers, readers sync.WaitGroup
	done := make(chan struct{})
	for i, keyRange := range ranges {
		history := newShardHistory(1, uint64(i+1), keyRange)
		for index := range uint64(stepCount) {
			history.fillBatch(t, index, opened.NewBatch(), nil)
		}
		stream := history.encodeSnapshot(t, stepCount/2)
		history.commitSteps(t, opened, 0, 1)
		writers.Go(func() {
			for index := uint64(1); index < stepCount; index++ {
				if index == stepCount/3 {
					require.NoError(t, stageSnapshot(t, opened, stream).Install())
					index = stepCount / 2
				}
				if history.commitSteps(t, opened, index, index+1); index%20 == 0 {
					truncateChanges(t, opened)
				}
			}
			require.EqualValues(t, stepCount, history.checkStore(t, opened))
		})
		readers.Go(func() { readUntilDone(t, opened, history, done) })
	}
	writers.Wait()
	close(done)
	readers.Wait()
}

func readUntilDone(t *testing.T, source *Store, history *shardHistory, done <-chan struct{}) {
	checkView := func(view *View) error {
		history.checkView(t, view, view.snapshot != nil)
		return nil
	}
	for isDone := false; !isDone; {
		snapshot, err := source.OpenSnapshot(history.shards[0].state.ID)
		require.NoError(t, err)
		for _, withView := range slices.Repeat([]func(func(*View) error) error{
			source.WithView, source.WithDurableView, snapshot.WithView,
		}, 3) {
			require.NoError(t, withView(checkView))
		}
		require.NoError(t, snapshot.Close())
		select {
		case <-done:
			isDone = true
		default:
		}
	}
}

// Pebble may persist the snapshot's results at any time, and the Raft log is reset after Install.
func TestInstallIsDurableBeforeItReplacesTheResults(t *testing.T) {
	fs, history := vfs.NewCrashableMem(), newShardHistory(1, 1, record.FullRange)
	opened := openTestStore(t, fs)
	history.commitSteps(t, opened, 0, 3)
	require.NoError(t, opened.Flush())
	staged := stageSnapshot(t, opened, history.encodeSnapshot(t, 6))
	var image *vfs.MemFS
	removeHook := failpoint.SetHook(func(name string) {
		if name == "snapshot/before-results" {
			image = fs.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	defer removeHook()
	require.NoError(t, staged.Install())
	require.NoError(t, opened.Close())

	recovered := openTestStore(t, image)
	defer recovered.Close()
	require.EqualValues(t, 6, history.checkStore(t, recovered))
}
