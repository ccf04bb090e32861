package host

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// A follower is responsive if it answered within responsiveTicks.
	responsiveTicks = 6
	// A leader whose log write is pending for stalledWriteTicks hands over.
	stalledWriteTicks = 20
	// Each heartbeat at which Apply is behind adds slowApplyScore,
	// and any other subtracts one. At maxSlowScore the leader hands over.
	slowApplyScore = 4
	maxSlowScore   = 16
	// The interval between transfers to the preferred leader doubles from
	// minTransferTicks, and is reset after twice maxTransferTicks without one.
	minTransferTicks = 20
	maxTransferTicks = 600
)

// leadershipState is what a replica tracks while it leads.
type leadershipState struct {
	followers map[uint64]*follower
	// firstIndex is the first entry of the term.
	firstIndex uint64
	// membershipIndex must be applied before the next membership change.
	membershipIndex uint64
	// earlierCommits holds the commit index at the last two heartbeats, oldest first.
	earlierCommits [2]uint64
	// lastReadSequence is the last value that Raft sent in a heartbeat's context.
	lastReadSequence uint64
	// This replica was the leader from firstTick to lastTick.
	firstTick, lastTick int64
	slowScore           int

	nextTransferTick, transferIntervalTicks int64
}

// follower outlives a term, because a snapshot transfer does.
type follower struct {
	// match and next mirror Raft's progress as of the last refreshProgress.
	match, next               uint64
	responseTick              int64
	isDraining, isUnreachable bool
	// behindTick is when the follower last said that its Apply is behind.
	behindTick int64
	// The node answered "no replica" from firstMissingTick to lastMissingTick.
	firstMissingTick, lastMissingTick int64

	cancelTransfer                         context.CancelFunc
	nextSnapshotTick, snapshotBackoffTicks int64
	// Until catchUpTick the log is not truncated past match.
	catchUpTick int64
}

// SetTarget sets the nodes that should be the voters, the nodes whose disks are
// gone for good, and the node that should lead (zero for any). Call it on every
// replica: the leader moves toward the target one safe step at a time.
func (g *Group) SetTarget(nodes, retired []transport.NodeID, preferredLeader transport.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.target = target{slices.Clone(nodes), slices.Clone(retired), preferredLeader}
}

func (g *Group) beginLeadership() {
	g.failProposals()
	state := &g.leadership
	state.firstIndex, state.membershipIndex, state.lastReadSequence = g.lastIndex, g.lastIndex, 0
	state.earlierCommits = [2]uint64{g.lastIndex, g.lastIndex}
	state.firstTick = g.host.tick.Load()
	state.lastTick = state.firstTick
}

func (g *Group) getFollower(replicaID uint64) *follower {
	if g.leadership.followers == nil {
		g.leadership.followers = map[uint64]*follower{}
	}
	if g.leadership.followers[replicaID] == nil {
		g.leadership.followers[replicaID] = &follower{}
	}
	return g.leadership.followers[replicaID]
}

func (g *Group) noteFollowerMessage(incoming message) {
	f, tick := g.getFollower(incoming.raft.GetFrom()), g.host.tick.Load()
	f.isDraining, f.isUnreachable = incoming.isDraining, incoming.isUnreachable
	if incoming.isApplyBehind {
		f.behindTick = tick
	}
	switch {
	case incoming.kind == kindNoReplica:
		if tick-f.lastMissingTick > responsiveTicks {
			f.firstMissingTick = tick
		}
		f.lastMissingTick = tick
	case incoming.raft.GetType() == raftpb.MsgHeartbeatResp || incoming.raft.GetType() == raftpb.MsgAppResp:
		f.responseTick, f.lastMissingTick = tick, 0
	}
}

func (g *Group) isResponsive(f *follower) bool {
	return g.host.tick.Load()-f.responseTick <= responsiveTicks
}

func (g *Group) refreshProgress() {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != g.replicaID {
			f := g.getFollower(id)
			f.match, f.next = progress.Match, progress.Next
		}
	})
	for id, f := range g.leadership.followers {
		if g.applied.FindReplica(id).ReplicaID == 0 {
			if f.cancelTransfer != nil {
				f.cancelTransfer()
			}
			delete(g.leadership.followers, id)
		}
	}
}

// tickLeader works on every second tick and then ticks Raft twice, so that the
// heartbeats of all groups share a frame.
func (g *Group) tickLeader(tick int64) {
	state := &g.leadership
	state.lastTick = tick
	if tick%heartbeatTicks != 0 {
		return
	}
	if !g.hasRecentMajority(tick) {
		g.resignLeadership()
		return
	}
	g.refreshProgress()
	g.startTransfers(tick)
	if g.avoidsLeadership() || (g.writes.pendingCount > 0 && tick-g.writes.progressTick > stalledWriteTicks) {
		g.handOverLeadership()
	} else if !g.handOverIfUnreachable() {
		g.takeStep(g.chooseStep(), tick)
	}
	state.earlierCommits = [2]uint64{state.earlierCommits[1], g.hardState.Commit}
	for range heartbeatTicks {
		g.node.Tick()
	}
}

func (g *Group) chooseStep() step {
	if successor := g.findFasterSuccessor(); successor != raft.None {
		return step{transferee: successor}
	}
	if g.applied.Index < g.leadership.membershipIndex {
		return step{}
	}
	return g.newPlanner().planStep()
}

// findFasterSuccessor returns a caught-up voter if this leader has often been
// slow to apply what its group commits, as it is with a slow disk.
func (g *Group) findFasterSuccessor() uint64 {
	state := &g.leadership
	if !g.applier.progress.isBehind {
		state.slowScore = max(state.slowScore-1, 0)
		return raft.None
	}
	if state.slowScore += slowApplyScore; state.slowScore < maxSlowScore {
		return raft.None
	}
	state.slowScore = maxSlowScore / 2
	p := g.newPlanner()
	if successor := p.chooseSuccessor(); successor.ReplicaID != 0 && p.getHealth(successor) == caughtUp {
		return successor.ReplicaID
	}
	return raft.None
}

// hasRecentMajority reports whether a majority answered within electionTicks.
func (g *Group) hasRecentMajority(tick int64) bool {
	count := 0
	for _, member := range g.applied.Members {
		if member.IsVoter() && (member.ReplicaID == g.replicaID ||
			tick-max(g.getFollower(member.ReplicaID).responseTick, g.leadership.firstTick) <= electionTicks) {
			count++
		}
	}
	return 2*count > g.applied.CountVoters()
}

// resignLeadership steps down and tells the followers. If they still hear this
// replica, Raft alone would take up to three election timeouts to replace it.
func (g *Group) resignLeadership() {
	// The first check clears Raft's record of active followers, so the second fails.
	for range 2 {
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
	}
	for _, member := range g.applied.Members {
		if member.ReplicaID != g.replicaID {
			notice := &raftpb.Message{To: &member.ReplicaID, From: &g.replicaID, Term: &g.hardState.Term}
			g.host.send(member.Node, message{kind: kindResignation, group: g.id, raft: notice}, false)
		}
	}
}

func (g *Group) newPlanner() planner {
	p, tick := planner{state: g.applied, target: g.getEffectiveTarget(), leader: g.replicaID}, g.host.tick.Load()
	p.getHealth = func(member membership.Member) health {
		f := g.leadership.followers[member.ReplicaID]
		switch {
		case member.ReplicaID == g.replicaID:
			return caughtUp
		case f == nil || f.isDraining || !g.isResponsive(f):
			return unresponsive
		case f.isUnreachable, f.behindTick > 0 && tick-f.behindTick <= 2*applyBehindTicks, f.match < max(g.leadership.earlierCommits[0], g.leadership.firstIndex):
			return lagging
		}
		return caughtUp
	}
	return p
}

func (g *Group) takeStep(next step, tick int64) {
	state := &g.leadership
	switch {
	case next.change != nil:
		if g.node.ProposeConfChange(next.change) == nil { // Otherwise a later tick retries.
			state.membershipIndex = g.lastIndex + 1
		}
	case next.transferee != raft.None && tick >= state.nextTransferTick:
		if tick-state.nextTransferTick > 2*maxTransferTicks {
			state.transferIntervalTicks = 0
		}
		state.transferIntervalTicks = min(max(2*state.transferIntervalTicks, minTransferTicks), maxTransferTicks)
		state.nextTransferTick = tick + state.transferIntervalTicks
		g.node.TransferLeader(next.transferee)
	}
}

// handOverLeadership starts a transfer to the best other voter, and reports
// whether this replica leads and there is one.
func (g *Group) handOverLeadership() bool {
	if !g.isLeader() {
		return false
	}
	g.refreshProgress()
	return g.transferToSuccessor(g.newPlanner())
}

func (g *Group) transferToSuccessor(p planner) bool {
	successor := p.chooseSuccessor()
	if successor.ReplicaID != 0 && g.node.BasicStatus().LeadTransferee == raft.None {
		g.node.TransferLeader(successor.ReplicaID)
	}
	return successor.ReplicaID != 0
}
