package store

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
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
