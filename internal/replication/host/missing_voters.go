package host

import "go.etcd.io/raft/v3/raftpb"

// createMissingVoters makes a replica without a leader send its snapshot to each voter
// whose node has no replica. A node that skips a split, through a snapshot of the parent or
// its removal from the parent, lacks the child, and the election may need its vote.
//
// Any replica may send: a snapshot holds only committed state, and the recipient's
// log keeps the votes and the tombstone of every replica that it ever had.
func (g *Group) createMissingVoters(tick int64) {
	if tick%heartbeatTicks != 0 || g.isDiverged.Load() || g.isUnconfirmedCopy() {
		return
	}
	for _, member := range g.applied.Members {
		if member.IsVoter() && member.ReplicaID != g.replicaID {
			probe := &raftpb.Message{To: &member.ReplicaID, From: &g.replicaID}
			g.host.send(member.Node, message{kind: kindResignation, group: g.id, raft: probe}, true)
		}
	}
	g.startTransfers(tick)
}
