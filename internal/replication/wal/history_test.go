package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

func TestHistoriesConflictUnlessOneCanBeAPrefix(t *testing.T) {
	history := History{{20, 3}, {30, 5}, {40, 8}}
	for entry, expected := range map[EntryID]bool{
		{15, 2}: false, {20, 2}: true,
		{20, 3}: false, {21, 3}: true, {25, 4}: true, {25, 5}: false,
		{35, 8}: false, {45, 8}: false, {40, 9}: true, {41, 9}: false,
	} {
		require.Equal(t, expected, history.ConflictsWith(History{entry}), "%+v", entry)
	}
	require.True(t, history.ConflictsWith(History{{30, 5}, {50, 9}}))
	require.False(t, history.ConflictsWith(nil))
}

func TestHistorySurvivesTruncationsAndRestarts(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, fs, 1<<20)
	group := log.GetGroup(1)
	require.NoError(t, group.Reset(State{ReplicaID: 1}, EntryID{30, 5}))
	require.NoError(t, group.ExtendHistory(History{{20, 3}, {31, 5}}))
	entries := []*raftpb.Entry{newTestEntry(31, 5, 0), newTestEntry(32, 7, 0), newTestEntry(33, 9, 0), newTestEntry(34, 9, 0)}
	require.NoError(t, log.appendAndWait(Write{Group: group, Entries: entries}))
	for index := uint64(30); index <= 33; index++ {
		log.GetGroup(1).Truncate(index)
		appendEntries(t, log.GetGroup(2), 1, 1<<20) // Starts a segment, whose checkpoint stores the truncation.
		require.NoError(t, log.Close())
		log = openLog(t, fs, 1<<20)
		require.Equal(t, History{{20, 3}, {31, 5}, {32, 7}, {33, 9}}, log.GetGroup(1).GetHistory(33))
	}
	require.NoError(t, log.Close())
}
