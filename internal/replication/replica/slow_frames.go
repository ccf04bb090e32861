package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

// slowLinkTicks is how long a replica waits for slow frames after it has last needed to.
const slowLinkTicks = 60 * ElectionTicks

// slowFrameState handles frames that delay heartbeats beyond ElectionTicks. The first one causes an election, which
// is the remedy if only the leader's link is slow. Under another leader their progress counts as contact, or else
// every leader would be replaced before it could commit a large entry.
type slowFrameState struct {
	// progressTick is when a frame from the leader, or from a follower of this leader, last progressed.
	progressTick int64
	// Progress counts as contact until waitEndTick.
	waitEndTick int64
	// slowLeader is the replica that has last lost its leadership during a slow frame. Its link may be the only slow one.
	slowLeader uint64
}

// noteContactTimeout precedes the loss of the leader, or of the leadership, for lack of messages.
func (r *Replica) noteContactTimeout() {
	if state := &r.election.slowFrames; r.countTicksSince(state.progressTick) <= ResponsiveTicks {
		state.waitEndTick, state.slowLeader = r.environment.Tick+slowLinkTicks, r.softState.Lead
	}
}

// handleFrameProgressed gives Raft a message that the peer could have sent earlier in this term. It acknowledges no
// entry and confirms no read, so it affects only timeouts.
func (r *Replica) handleFrameProgressed(node transport.NodeID) {
	peer, state := r.applied.FindNode(node), &r.election.slowFrames
	if peer.ReplicaID == 0 || r.isUnconfirmedCopy() || (!r.isLeader() && peer.ReplicaID != r.softState.Lead) {
		return
	}
	tick := r.environment.Tick
	state.progressTick = tick
	if tick > state.waitEndTick || r.softState.Lead == state.slowLeader {
		return
	}
	state.waitEndTick = tick + slowLinkTicks
	if !r.isLeader() {
		// A response to a heartbeat would make a leader that probes this replica send the entry again.
		r.election.leaderTick = tick
		r.stepResponse(raftpb.MsgApp, peer.ReplicaID, r.hardState.Term, 0)
	} else if f := r.getFollower(peer.ReplicaID); r.countTicksSince(f.responseTick) <= ElectionTicks {
		f.responseTick = tick
		r.stepResponse(raftpb.MsgHeartbeatResp, peer.ReplicaID, r.hardState.Term, 0)
	}
}
