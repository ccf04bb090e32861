package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

// IsMembershipEntry reports whether entry holds a membership change.
func IsMembershipEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChange || entry.GetType() == raftpb.EntryConfChangeV2
}

// IsCommand reports whether entry holds the data of a Propose.
func IsCommand(entry *raftpb.Entry) bool {
	return !IsMembershipEntry(entry) && len(entry.GetData()) > 0
}

func getEntryID(entry *raftpb.Entry) wal.EntryID {
	return wal.EntryID{Index: entry.GetIndex(), Term: entry.GetTerm()}
}

// getLogPosition returns the last entry of a candidate, or the entry that precedes those of an append.
func getLogPosition(m *raftpb.Message) wal.EntryID {
	return wal.EntryID{Index: m.GetIndex(), Term: m.GetLogTerm()}
}

// getLastIndex requires m to have entries.
func getLastIndex(m *raftpb.Message) uint64 { return m.GetEntries()[len(m.GetEntries())-1].GetIndex() }

// IsBehind compares the last entries of two logs, as a voter does.
func IsBehind(a, b wal.EntryID) bool {
	return a.Term < b.Term || (a.Term == b.Term && a.Index < b.Index)
}
