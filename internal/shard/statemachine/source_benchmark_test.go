package statemachine_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/process"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/shard/statemachine/machinetest"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// addRaftLog makes the shard log its entries before it applies them.
func (c *churnShard) addRaftLog(b *testing.B, sharesBlobs bool) {
	directory := b.TempDir()
	log, err := wal.Open(wal.Config{FS: vfs.Default, Directory: directory, RetainedBytes: 320 << 20})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, log.Close()) })
	require.NoError(b, c.store.Close())
	c.config.ListSourceFiles = func() ([]uint32, error) { return wal.ListSegmentNumbers(vfs.Default, directory) }
	c.open(b)
	group := log.GetGroup(1)
	c.logEntry = func(entry statemachine.Entry) {
		logged := wal.NewEntry(wal.EntryID{Index: entry.Index}, raftpb.EntryNormal, entry.Data)
		log.Append(wal.Write{Group: group, Entries: []*raftpb.Entry{logged}, Done: func() {}})
		require.NoError(b, log.Sync())
		group.Truncate(group.GetExpiredIndex())
	}
	c.machine = statemachine.New(statemachine.Config{
		Store: c.store, OnCommit: func(statemachine.Commit) error { return nil },
		LocateEntry: func(entry statemachine.Entry) (store.SourceLocation, bool) {
			location, exists := group.LocateData(wal.EntryID{Index: entry.Index}, len(entry.Data))
			return store.SourceLocation(location), exists && sharesBlobs
		},
	}, machinetest.LoadState(b, c.store))
}

// BenchmarkSharedBlobs measures the Raft log and the store in the cleaner's steady state. It needs -benchtime 1x.
func BenchmarkSharedBlobs(b *testing.B) {
	const recordCount, changeCount = 400_000, 1_500_000
	for _, sharesBlobs := range []bool{false, true} {
		b.Run(fmt.Sprint("shared=", sharesBlobs), func(b *testing.B) {
			shard := newChurnShard(b, 768)
			shard.addRaftLog(b, sharesBlobs)
			measurePhase := func(name string, count int, isCreate bool) {
				startBytes := process.GetWrittenBytes()
				b.ReportMetric(float64(shard.applyChanges(b, count, isCreate))/float64(count), name+"-cpu-ns")
				b.ReportMetric(float64(process.GetWrittenBytes()-startBytes)/float64(count), name+"-written-B")
				b.ReportMetric(float64(shard.store.GetLoad().DiskBytes>>20), name+"-store-MiB")
			}
			measurePhase("create", recordCount, true)
			shard.applyChanges(b, changeCount, false)
			measurePhase("churn", changeCount, false)
			require.NoError(b, shard.store.Close())
		})
	}
}
