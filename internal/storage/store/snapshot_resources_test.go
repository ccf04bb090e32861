package store

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// descriptorCountingFS counts only tables, which no background task opens.
type descriptorCountingFS struct {
	vfs.FS
	openCount, createdCount int
}

type descriptorCountingFile struct {
	vfs.File
	fs *descriptorCountingFS
}

func (f *descriptorCountingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasSuffix(name, entriesSuffix) {
		return f.FS.Create(name, category)
	}
	f.createdCount++
	return f.countFile(f.FS.Create(name, category))
}

func (f *descriptorCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if !strings.HasSuffix(name, entriesSuffix) {
		return f.FS.Open(name, options...)
	}
	return f.countFile(f.FS.Open(name, options...))
}

func (f *descriptorCountingFS) countFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	f.openCount++
	return descriptorCountingFile{file, f}, nil
}

func (f descriptorCountingFile) Close() error {
	f.fs.openCount--
	return f.File.Close()
}

func openStoreWithShards(t *testing.T, shardCount int) (*Store, *descriptorCountingFS) {
	config := newTestConfig(t, vfs.NewMem())
	tables := &descriptorCountingFS{FS: config.FS}
	config.BulkFS = tables
	opened, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	for index, keyRange := range record.FullRange.Divide(shardCount) {
		state, batch := NewShardState(uint64(index+1), keyRange), opened.NewBatch()
		state.Sequence = 1
		var changes ChangeWriter
		changes.Append(&Change{Sequence: 1, Key: record.NewKey(fmt.Sprint(index)), Version: 1, Deleted: true})
		batch.AppendChanges(state.ID, &changes)
		batch.SetState(state)
		require.NoError(t, batch.Commit())
	}
	return opened, tables
}

func TestSnapshotHoldsADescriptorOnlyWhileItIsRead(t *testing.T) {
	opened, tables := openStoreWithShards(t, 1)
	snapshot, err := opened.OpenSnapshot(1)
	require.NoError(t, err)
	defer snapshot.Close()
	require.Zero(t, tables.openCount)
	require.NoError(t, snapshot.WithView(func(*View) error {
		require.Equal(t, 1, tables.openCount)
		return nil
	}))
	require.Zero(t, tables.openCount)
}

func TestAbandonedSnapshotWritesNoTable(t *testing.T) {
	opened, tables := openStoreWithShards(t, 1)
	snapshot, err := opened.BeginSnapshot(1)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())
	snapshot.FinishOpening()
	require.Zero(t, tables.createdCount)
}

func TestSnapshotRetainsNothingOfOtherShards(t *testing.T) {
	opened, _ := openStoreWithShards(t, 8)
	snapshot, err := opened.BeginSnapshot(3)
	require.NoError(t, err)
	defer snapshot.Close()
	require.Equal(t, []uint64{3}, snapshot.pin.states.listIDs())
	require.Len(t, maps.Collect(snapshot.pin.logs.iterateLogs()), 1)
	require.Len(t, snapshot.pin.logs.getLog(3).runs, 1)
}

// R1021
func TestSnapshotKeepsItsTableInMemoryIfNoFileCanBeCreated(t *testing.T) {
	const recordCount, tableBytes = 1000, 2 * 1000 * keydir.EntryBytes
	config := newTestConfig(t, vfs.NewMem())
	config.TableBudget = memory.NewBudget("tables", 3*tableBytes)
	config.BulkFS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, entriesSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))
	opened, err := Open(config)
	require.NoError(t, err)
	defer opened.Close()
	state, batch := NewShardState(1, record.FullRange), opened.NewBatch()
	for index := range recordCount {
		id := fmt.Sprint(index)
		batch.SetRecord(record.NewKey(id), &record.Record{ID: []byte(id)})
	}
	state.RecordCount = recordCount
	batch.SetState(state)
	require.NoError(t, batch.Commit())

	first, err := opened.OpenSnapshot(1)
	require.NoError(t, err)
	scannedCount := 0
	require.NoError(t, first.scanRecords(func(*item, *partValues) error { scannedCount++; return nil }))
	require.Equal(t, recordCount, scannedCount)
	second, err := opened.OpenSnapshot(1)
	require.NoError(t, err)
	require.ErrorIs(t, second.WithView(func(*View) error { return nil }), syscall.ENOSPC, "two tables exceed half of the budget")
	require.EqualValues(t, tableBytes, config.TableBudget.Used())
	require.NoError(t, errors.Join(first.Close(), second.Close()))
	require.Zero(t, config.TableBudget.Used())
}
