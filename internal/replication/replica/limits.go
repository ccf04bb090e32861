package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/wal"
)

const (
	// FirstTick makes the zero value of a tick field mean "long ago".
	FirstTick = 1 << 20
	// HeartbeatTicks is the interval between a leader's heartbeats.
	HeartbeatTicks = 2
	// ResponsiveTicks is how long a follower counts as responsive after a response.
	ResponsiveTicks = 6
	// ElectionTicks is how long a follower waits for a silent leader.
	ElectionTicks = 10
)

const (
	// MaxCommandBytes is the largest command that Propose accepts.
	MaxCommandBytes = 4 << 20
	// MaxApplyingBytes bounds a group's committed entries in memory. The rest of a backlog stays on disk.
	MaxApplyingBytes = 512 << 10
	// MaxMessageEntries exceeds what fits in maxAppendBytes, since Raft counts at least 4 bytes per entry.
	MaxMessageEntries = maxAppendBytes / 4

	maxAppendBytes      = 256 << 10
	maxInflightBytes    = 2 << 20
	maxInflightMessages = 512
	// A follower drops appends beyond these limits, and the leader resends them.
	maxUnappliedEntries = 128 << 10
	maxHeldMessages     = 8192
)

// SumEntryBytes estimates the heap that entries take.
func SumEntryBytes(entries []*raftpb.Entry) (size int64) {
	for _, entry := range entries {
		size += int64(len(entry.GetData())) + wal.EntryOverheadBytes
	}
	return size
}
