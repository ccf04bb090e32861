package wal

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestDataIsLocatedOnlyAfterBothSyncs(t *testing.T) {
	id, data := EntryID{Index: 1, Term: 1}, []byte("embedding")
	var group atomic.Pointer[GroupLog]
	var resultsAtSyncs []bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if observed := group.Load(); observed != nil && operation.Kind == errorfs.OpFileSyncData {
			_, exists := observed.LocateData(id, len(data))
			resultsAtSyncs = append(resultsAtSyncs, exists)
		}
		return nil
	}))
	log, err := Open(Config{FS: fs, Directory: "/raft", RetainedBytes: 1 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, log.Close()) }()
	group.Store(log.GetGroup(1))
	entries := []*raftpb.Entry{NewEntry(id, raftpb.EntryNormal, data)}
	require.NoError(t, log.appendAndWait(Write{Group: group.Load(), Entries: entries}))
	require.Equal(t, []bool{false, false}, resultsAtSyncs)

	location, exists := group.Load().LocateData(id, len(data))
	require.True(t, exists)
	stored := make([]byte, len(data))
	require.NoError(t, log.findSegment(location.FileNumber).readAt(stored, int64(location.Offset)))
	require.Equal(t, data, stored)

	_, exists = group.Load().LocateData(EntryID{Index: 1, Term: 2}, len(data))
	require.False(t, exists, "an entry of another term")
	group.Load().Truncate(1)
	_, exists = group.Load().LocateData(id, len(data))
	require.False(t, exists, "a truncated entry")
}
