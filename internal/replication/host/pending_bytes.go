package host

import (
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

// unappliedWrites counts a group's accepted entries in Host.pendingDiskBytes until the state machine has stored them.
type unappliedWrites struct {
	totalBytes *atomic.Int64
	// writes is sorted by lastIndex.
	writes []unappliedWrite
}

type unappliedWrite struct {
	lastIndex uint64
	byteCount int64
}

// addEntries returns the size of entries, which replace those from their first index on.
func (u *unappliedWrites) addEntries(entries []*raftpb.Entry) (byteCount int64) {
	if len(entries) == 0 {
		return 0
	}
	for last := len(u.writes) - 1; last >= 0 && u.writes[last].lastIndex >= entries[0].GetIndex(); last-- {
		u.totalBytes.Add(-u.writes[last].byteCount)
		u.writes = u.writes[:last]
	}
	byteCount = replica.SumEntryBytes(entries)
	u.writes = append(u.writes, unappliedWrite{entries[len(entries)-1].GetIndex(), byteCount})
	u.totalBytes.Add(byteCount)
	return byteCount
}

func (u *unappliedWrites) releaseThrough(appliedIndex uint64) {
	for len(u.writes) > 0 && u.writes[0].lastIndex <= appliedIndex {
		u.totalBytes.Add(-u.writes[0].byteCount)
		u.writes = u.writes[1:]
	}
}
