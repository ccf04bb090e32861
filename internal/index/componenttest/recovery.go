package componenttest

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// disk is what a node has stored of its index.
type disk struct {
	fs *vfs.MemFS
	// manifest is the durable one, after which the model's log is replayed from logPosition on.
	manifest    []byte
	logPosition int
}

func newDisk() *disk { return &disk{fs: vfs.NewCrashableMem()} }

func (d *disk) getDirectory() itemlog.Directory {
	return itemlog.Directory{FS: d.fs, Path: "/segments"}
}

// writeCheckpoint calls beforeTurn before each slice, and fails with its error. It makes the manifest durable,
// and leaves Commit or Abort to its caller.
func (f *fixture) writeCheckpoint(d *disk, beforeTurn func() error) (*index.Checkpoint, error) {
	logPosition, checkpoint := len(f.log), f.index.BeginCheckpoint()
	manifest, err := checkpoint.WriteLogs(d.getDirectory(), func(work func() error) error {
		if err := beforeTurn(); err != nil {
			return err
		}
		return work()
	})
	if err == nil {
		d.manifest, d.logPosition = manifest, logPosition
	}
	return checkpoint, err
}

// saveCheckpoint commits a checkpoint with changeCount changes before each of its slices.
func (f *fixture) saveCheckpoint(d *disk, changeCount int) {
	checkpoint, err := f.writeCheckpoint(d, func() error { return f.index.Apply(f.generateChanges(changeCount, 40)) })
	require.NoError(f.t, err)
	checkpoint.Commit()
	require.NoError(f.t, f.index.RemoveObsoleteFiles(d.getDirectory()))
}

// crashAndReplay loses the index and all unsynced data, loads the checkpoint, and replays the log in random batches.
func (f *fixture) crashAndReplay(d *disk) {
	f.closeIndex()
	d.fs = d.fs.CrashClone(vfs.CrashCloneCfg{})
	loaded, err := index.Load(f.config, d.getDirectory(), d.manifest)
	require.NoError(f.t, err)
	f.index = loaded
	f.requireValidStructure()
	for batch := range slices.Chunk(f.log[d.logPosition:], 1+f.random.IntN(700)) {
		require.NoError(f.t, f.index.Apply(batch))
	}
}

// checkCrashAndReplay crashes after checkpoints that were committed, that failed, and that are durable but uncommitted.
func checkCrashAndReplay(t *testing.T, subject Subject) {
	f, d := newFixture(t, subject, 4, defaultBudgetBytes), newDisk()
	errInjected := errors.New("injected failure")
	f.putRecords(0, keyCount)
	f.saveCheckpoint(d, 100)
	for round := range 15 {
		f.applyRandomChanges(400, []int{10, 70}[round%2])
		if round%5 == 3 {
			f.runMaintenance()
		}
		if round%3 == 0 {
			f.saveCheckpoint(d, 30)
		} else {
			checkpoint, err := f.writeCheckpoint(d, func() error {
				if round%3 == 1 && f.random.IntN(5) == 0 {
					return errInjected
				}
				f.index.Reclaim(time.Second)
				return f.index.Apply(f.generateChanges(30, 40))
			})
			require.True(t, err == nil || errors.Is(err, errInjected), "%v", err)
			checkpoint.Abort()
			if err != nil {
				require.NoError(t, f.index.RemoveObsoleteFiles(d.getDirectory()))
			}
		}
		if round%2 == 0 {
			f.crashAndReplay(d)
			require.NoError(t, f.index.GetSectionError())
			f.requireExact()
		}
	}
}

// truncatingKind opens components that get only the first byte of their section.
type truncatingKind struct{ component.Kind }

type truncatingComponent struct{ component.Component }

func (k truncatingKind) Open(environment component.Environment) (component.Component, error) {
	opened, err := k.Kind.Open(environment)
	return truncatingComponent{opened}, err
}

func (c truncatingComponent) ReadCheckpoint(directory itemlog.Directory, section []byte) error {
	return c.Component.ReadCheckpoint(directory, section[:1])
}

// checkUnreadableSection requires that only the damaged component needs a backfill, and that what its
// predecessor saved does not affect its next checkpoint.
func checkUnreadableSection(t *testing.T, subject Subject) {
	f, d := newFixture(t, subject, 5, defaultBudgetBytes), newDisk()
	f.applyRandomChanges(2000, 10)
	f.saveCheckpoint(d, 30)
	f.applyRandomChanges(100, 10)
	f.definitions[1].Kind = truncatingKind{subject.Kind}
	f.crashAndReplay(d)
	require.Error(t, f.index.GetSectionError())
	require.Equal(t, []component.ID{index.DefaultEmbeddingID, componentIDs[1]}, f.index.ListComponentIDs())

	f.definitions[1].Kind = subject.Kind
	f.setInstanceCount(2)
	f.putRecords(keyCount, keyCount+200)
	f.saveCheckpoint(d, 0)
	f.crashAndReplay(d)
	for number := range keyCount {
		if stored, exists := f.records[getKey(number)]; exists {
			require.Equal(t, index.Equal, f.compareRecord(replacePart(stored, partIDs[0], nil)), "before the backfill")
		}
	}
	require.Equal(t, componentIDs[:1], f.index.ListPendingIDs())
	f.fillRows(f.listRecords())
	f.index.CompleteBackfill()
	f.requireExact()
}
