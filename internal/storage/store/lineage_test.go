package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

// partPrefixes holds the path prefix of each stored part.
var partPrefixes = []string{
	"/store/log/manifest", "/store/log/0", "/store/" + checkpointName, "/store/tables/", "/store/results/",
}

// fileSet maps paths to contents.
type fileSet map[string][]byte

// copyFiles returns all files at one instant, including their unsynced content.
func copyFiles(t *testing.T, fs *vfs.MemFS) fileSet {
	fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	files := fileSet{}
	for _, directory := range []string{"/store", "/store/log", "/store/tables", "/store/results"} {
		names, err := fs.List(directory)
		require.NoError(t, err)
		for _, name := range names {
			path := fs.PathJoin(directory, name)
			if info, err := fs.Stat(path); err == nil && !info.IsDir() {
				file, err := fs.Open(path)
				require.NoError(t, err)
				files[path], err = io.ReadAll(file)
				require.NoError(t, errors.Join(err, file.Close()))
			}
		}
	}
	return files
}

func (f fileSet) newFS(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	for path, content := range f {
		require.NoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
		file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(bytes.Clone(content))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return fs
}

// mixFiles takes the selected paths from other, and the rest from base. With isOverlay, it
// keeps the selected files that other lacks, as a copy into an existing directory does.
func mixFiles(base, other fileSet, isOverlay bool, isSelected func(path string) bool) fileSet {
	mixed := maps.Clone(base)
	maps.DeleteFunc(mixed, func(path string, _ []byte) bool { return !isOverlay && isSelected(path) })
	for path, content := range other {
		if isSelected(path) {
			mixed[path] = content
		}
	}
	return mixed
}

// storeCopy is a store's files at one instant, and the steps that they hold.
type storeCopy struct {
	name    string
	files   fileSet
	indexes [2]uint64
}

// copyRun commits the steps of history. After each, it saves one result under a new key
// in a second shard, so that the presence of any result is observable.
type copyRun struct {
	t       *testing.T
	history *shardHistory
	fs      *vfs.MemFS
	store   *Store
	indexes [2]uint64
	copies  []*storeCopy
}

const maxCopyRunStepCount = 200

func newResultShardState() *ShardState { return NewShardState(2, record.FullRange.Divide(2)[1]) }

// generateResult returns a value that Pebble keeps in a blob file for every third index.
func generateResult(index uint64) (record.Key, []byte) {
	return record.NewKey(fmt.Sprint(index)), bytes.Repeat([]byte{byte(index)}, int(1+index%3*150))
}

func (r *copyRun) openFiles(files fileSet) {
	if r.store != nil {
		require.NoError(r.t, r.store.Close())
	}
	r.fs = files.newFS(r.t)
	r.store = openTestStore(r.t, r.fs)
	r.indexes = r.checkContent(r.t, r.store)
}

func (r *copyRun) commitSteps(count int) {
	for range count {
		r.history.commitSteps(r.t, r.store, r.indexes[0], r.indexes[0]+1)
		state, batch := newResultShardState(), r.store.NewBatch()
		key, value := generateResult(r.indexes[1])
		r.indexes[0], r.indexes[1] = r.indexes[0]+1, r.indexes[1]+1
		state.AppliedIndex = r.indexes[1]
		batch.SetResults(state.Generations[0], key, value)
		batch.SetState(state)
		require.NoError(r.t, batch.Commit())
	}
}

func (r *copyRun) commitAndFlush(stepCount int) {
	r.commitSteps(stepCount)
	require.NoError(r.t, r.store.Flush())
}

// commitUntilCleaned returns after a checkpoint, and after the oldest segment was deleted.
func (r *copyRun) commitUntilCleaned() {
	r.commitSteps(60)
	logBytes := uint64(0)
	for _, segment := range r.store.log.ListSegments() {
		logBytes += segment.Size
	}
	truncateChanges(r.t, r.store)
	waitUntilLogIsBelow(r.t, r.store, logBytes)
}

func (r *copyRun) saveCopy(name string) fileSet {
	r.copies = append(r.copies, &storeCopy{name: name, files: copyFiles(r.t, r.fs)})
	return r.copies[len(r.copies)-1].files
}

// saveCopyDuringInstall copies files whose recovery needs the tables of a snapshot.
func (r *copyRun) saveCopyDuringInstall(name string) {
	const index = 80
	staged := stageSnapshot(r.t, r.store, r.history.encodeSnapshot(r.t, index))
	defer failpoint.SetHook(func(reached string) {
		if reached == "snapshot/before-results" {
			r.saveCopy(name)
		}
	})()
	require.NoError(r.t, staged.Install())
	r.indexes[0] = index
}

// checkContent requires that source holds exactly some step of each shard, and returns their indexes.
func (r *copyRun) checkContent(t *testing.T, source *Store) (indexes [2]uint64) {
	indexes[0] = r.history.checkStore(t, source)
	require.NoError(t, source.WithView(func(view *View) error {
		empty := newResultShardState()
		state, err := view.GetState(empty.ID)
		if state != nil {
			indexes[1] = state.AppliedIndex
		}
		for index := range uint64(maxCopyRunStepCount) {
			key, expected := generateResult(index)
			if index >= indexes[1] {
				expected = nil
			}
			actual, err := view.GetResults(empty.Generations[0], key)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "result %d after %d steps", index, indexes[1])
		}
		return err
	}))
	return indexes
}

// newCopyRun copies one store at different times, a store that continued from an older
// copy of it, and an unrelated store with the same content.
func newCopyRun(t *testing.T) *copyRun {
	r := &copyRun{t: t, history: newShardHistory(1, 1, record.FullRange.Divide(2)[0])}
	r.openFiles(nil)
	r.commitAndFlush(3)
	r.saveCopy("first-flush")
	r.commitUntilCleaned()
	cleaned := r.saveCopy("cleaned")
	r.openFiles(cleaned)
	r.commitSteps(5)
	r.openFiles(r.saveCopy("unflushed-segment"))
	r.saveCopyDuringInstall("install")
	r.commitUntilCleaned()
	r.saveCopy("cleaned-again")

	r.openFiles(cleaned)
	r.commitAndFlush(1)
	r.saveCopy("fork-flush")
	r.saveCopyDuringInstall("fork-install")

	r.openFiles(nil)
	r.commitUntilCleaned()
	r.saveCopy("other-store")
	for _, saved := range r.copies {
		r.openFiles(saved.files)
		saved.indexes = r.indexes
	}
	require.NoError(t, r.store.Close())
	return r
}

// checkMix requires that Open refuses the mixed files without deleting a segment, or that
// it recovers exactly the content of base, whose manifest they have.
func (r *copyRun) checkMix(t *testing.T, base *storeCopy, mixed fileSet) {
	config := newTestConfig(t, mixed.newFS(t))
	config.OnFailure = func(error) {}
	opened, err := Open(config)
	if err == nil {
		defer opened.Close()
		require.Equal(t, base.indexes, r.checkContent(t, opened))
		require.NoError(t, opened.getFailure())
		return
	}
	require.ErrorIs(t, err, ErrCorrupt)
	for path := range mixed {
		if strings.HasPrefix(path, "/store/log/") {
			_, err := config.FS.Stat(path)
			require.NoError(t, err)
		}
	}
}

func (r *copyRun) checkMixes(t *testing.T, base, other *storeCopy, name string, isSelected func(string) bool) {
	checked := base.files
	for _, isOverlay := range []bool{true, false} {
		mixed := mixFiles(base.files, other.files, isOverlay, isSelected)
		if !maps.EqualFunc(mixed, checked, bytes.Equal) {
			t.Run(fmt.Sprintf("%s,overlay=%t", name, isOverlay), func(t *testing.T) { r.checkMix(t, base, mixed) })
		}
		checked = mixed
	}
}

func TestMixedFilesAreRefusedOrRecoveredExactly(t *testing.T) {
	testtier.RequireIntegration(t)
	r := newCopyRun(t)
	for _, base := range r.copies {
		for _, other := range r.copies {
			t.Run(base.name+"+"+other.name, func(t *testing.T) {
				// Bit 0 is never set, because the manifest defines which copy is the base.
				for mask := 2; mask < 1<<len(partPrefixes); mask += 2 {
					r.checkMixes(t, base, other, fmt.Sprintf("parts=%05b", mask), func(path string) bool {
						hasPrefix := func(prefix string) bool { return strings.HasPrefix(path, prefix) }
						return mask>>slices.IndexFunc(partPrefixes, hasPrefix)&1 == 1
					})
				}
				for _, selected := range slices.Sorted(maps.Keys(other.files)) {
					r.checkMixes(t, base, other, selected, func(path string) bool {
						return path == selected && path != partPrefixes[0]
					})
				}
			})
		}
	}
}

// A checkpoint's entries may come from commits after its position.
func TestCheckpointRequiresTheCommitsDuringItsWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, history := vfs.NewCrashableMem(), newShardHistory(1, 1, record.FullRange)
		opened := openTestStore(t, fs)
		history.commitSteps(t, opened, 0, 2)
		require.NoError(t, opened.Flush())
		synctest.Wait() // The maintenance goroutine reads what saveCheckpoint writes.
		older := copyFiles(t, fs)
		defer failpoint.SetHook(func(name string) {
			if name == "store-checkpoint/before-flush" {
				history.commitSteps(t, opened, 2, 3)
			}
		})()
		require.NoError(t, errors.Join(opened.saveCheckpoint(), opened.Close()))
		mixed := mixFiles(copyFiles(t, fs), older, false, func(path string) bool { return path == partPrefixes[0] })
		_, err := Open(newTestConfig(t, mixed.newFS(t)))
		require.ErrorIs(t, err, ErrCorrupt)
		require.ErrorContains(t, err, checkpointName+" requires")
	})
}
