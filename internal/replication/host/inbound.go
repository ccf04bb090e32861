package host

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// dispatchMessage delivers a decoded message. It never waits for memory or a
// sync, because that would delay the heartbeats of other groups.
func (h *Host) dispatchMessage(sender transport.NodeID, incoming message) {
	if incoming.Flags.Has(replica.FlagRecipientUnreachable) {
		h.unreachableTick.Store(h.tick.Load())
	}
	if incoming.group == probeGroup {
		h.receiveProbe(sender, incoming.Raft.GetContext())
		return
	}
	g := h.findGroup(incoming.group)
	if g == nil || g.replicaID != incoming.Raft.GetTo() {
		h.answerForAbsentReplica(sender, incoming, g)
		return
	}
	event, size := replica.Received{Sender: sender, Message: incoming.Message}, incoming.GetAppendBytes()
	if size > 0 && !h.unsyncedQuota.tryReserve(size, h.unsyncedQuota.limit) {
		event.IsOverBudget, size = true, 0
	}
	g.stepReserved(event, size)
}

// answerForAbsentReplica handles a message for a replica that the node does not have.
// other is the node's replica of the same group, or nil.
func (h *Host) answerForAbsentReplica(sender transport.NodeID, incoming message, other *Group) {
	m := incoming.Raft
	isHeartbeat := incoming.Kind == replica.KindRaft && m.GetType() == raftpb.MsgHeartbeat
	switch {
	case !isHeartbeat && incoming.Kind != replica.KindResignation:
	case m.GetCommit() > 0 && h.log.GetState(uint64(incoming.group)).ReplicaID < m.GetTo():
		h.fail(fmt.Errorf("%w: replica %d of group %d acknowledged index %d to node %s, and the log has no record of that replica",
			replica.ErrStaleDisk, m.GetTo(), incoming.group, m.GetCommit(), sender))
	case other == nil:
		reply := replica.Message{Kind: replica.KindNoReplica, Raft: &raftpb.Message{To: m.From, From: m.To}}
		if replica.IsTombstoned(h.log.GetState(uint64(incoming.group)), m.GetTo()) {
			reply.Flags = replica.FlagTombstoned
		}
		h.send(sender, message{reply, incoming.group}, false)
	case other.replicaID < m.GetTo():
		// A node has one replica per group, so the old one has been removed.
		other.beginRemoval(sender)
	}
}
