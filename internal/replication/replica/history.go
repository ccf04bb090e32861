package replica

import (
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// getStoredCommitIndex returns the last committed entry that the log is known to hold.
func (r *Replica) getStoredCommitIndex() uint64 {
	if r.outbox.isWriting() {
		return max(r.applied.Index, r.config.Log.GetState().Commit) // A pending write may replace stored entries above it.
	}
	return r.hardState.Commit
}

// GetHistory returns the history of the committed entries, or nil if the replica is suspended or stopped.
func (r *Replica) GetHistory() wal.History {
	if r.node == nil {
		return nil
	}
	return r.config.Log.GetHistory(r.getStoredCommitIndex())
}

func (r *Replica) compareHistory(e CompareHistory) {
	if r.GetHistory().ConflictsWith(e.History) {
		r.fence(e.Node)
	}
}

// fence stops the replica for good and keeps its data, because peer's log contradicts its committed entries.
func (r *Replica) fence(peer transport.NodeID) {
	r.config.Logger.Error("fenced the replica: its group lacks committed entries, so a majority of the group has lost data",
		"peer", peer, "commit_index", r.hardState.Commit)
	r.stop(ErrFenced)
	r.hardState.IsFenced = true
	r.outbox.beginWrite(Write{State: r.hardState}, r.environment.Tick)
}
