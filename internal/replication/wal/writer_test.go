package wal

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// H1022
func TestWritesAreDividedAmongFramesUnlessTheyChangeTheTerm(t *testing.T) {
	synctest.Test(t, testDivisionOfWrites)
}

func testDivisionOfWrites(t *testing.T) {
	const entryBytes = 10 << 10
	fs := vfs.NewMem()
	log := openLog(t, fs, 1<<20)
	group := log.GetGroup(1)
	require.NoError(t, group.SetState(State{ReplicaID: 1, Term: 1}))
	var entries []*raftpb.Entry
	for index := range uint64(9) {
		entries = append(entries, newTestEntry(index+1, 1+index/6, entryBytes))
	}
	// These are the numbers of frames at each Done.
	var frameCounts []uint64
	firstCounter := log.GetStamp().Counter
	countFrames := func() { frameCounts = append(frameCounts, log.GetStamp().Counter-firstCounter) }
	state := State{ReplicaID: 1, Term: 2, Commit: 7}
	synctest.Wait() // The writer goroutine is idle.
	// A frame has space for two entries.
	require.NoError(t, log.commitInFrames([]Write{
		{Group: group, Entries: entries[:1], Done: countFrames},
		{Group: group, Entries: entries[1:6], State: State{ReplicaID: 1, Term: 1, Commit: 6}, Done: countFrames},
		{Group: group, Entries: entries[6:], State: state, Done: countFrames},
	}, 3*entryBytes))
	require.Equal(t, []uint64{1, 3, 4}, frameCounts)
	require.NoError(t, log.Close())

	log = openLog(t, fs, 1<<20)
	(&groupModel{state: state, entries: entries}).requireEqual(t, log.GetGroup(1))
	require.NoError(t, log.Close())
}
