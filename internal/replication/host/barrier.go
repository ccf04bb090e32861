package host

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const barrierRetryTicks = 3

// barrier is one ReadIndex request and the calls that share it.
type barrier struct {
	id          uint64
	waiterCount int
	// sentAt precedes the first sending of the request.
	sentAt time.Time
	// index and err are readable once done is closed.
	done  chan struct{}
	index uint64
	err   error
}

// barrierState holds a barrier at each stage. A call joins next, which is not
// sent yet, or the most advanced one that was sent after the call's request began.
type barrierState struct {
	next, inFlight *barrier
	// completed is the last barrier to succeed.
	completed *barrier
	// confirmed have a read index and wait for Apply.
	confirmed []*barrier
	sentTick  int64
	lastID    uint64
}

// newBarrierID is random, so that a response to a request of an earlier process
// matches no request of this one.
func newBarrierID() uint64 { return rand.Uint64() }

// Barrier is one caller's share of a read barrier.
type Barrier struct {
	group  *Group
	shared *barrier
	err    error
}

// ReadBarrier returns once this replica has applied every entry that was
// committed before the call. It retries across leader changes until ctx ends.
func (g *Group) ReadBarrier(ctx context.Context) (index uint64, err error) {
	since := time.Now()
	joined, _ := g.JoinBarrier(since)
	g.host.SendBarriers(since, false)
	return joined.Wait(ctx)
}

// JoinBarrier returns a barrier for the entries that were committed before since,
// which must not be in the future. Unless isSent, call Host.SendBarriers after
// joining the barriers of all groups. Then call Wait or Leave.
func (g *Group) JoinBarrier(since time.Time) (joined Barrier, isSent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.stopErr != nil {
		return Barrier{err: g.stopErr}, true
	}
	state := &g.barriers
	if sent := state.findSentAfter(since); sent != nil {
		sent.waiterCount++
		return Barrier{group: g, shared: sent}, true
	}
	if state.next == nil {
		state.lastID++
		state.next = &barrier{id: state.lastID, done: make(chan struct{})}
		if state.inFlight == nil {
			g.host.rounds.addGroup(g)
		}
	}
	state.next.waiterCount++
	return Barrier{group: g, shared: state.next}, false
}

func (s *barrierState) findSentAfter(since time.Time) *barrier {
	isUsable := func(b *barrier) bool { return b != nil && b.sentAt.After(since) }
	if isUsable(s.completed) {
		return s.completed
	}
	if index := slices.IndexFunc(s.confirmed, isUsable); index >= 0 {
		return s.confirmed[index]
	}
	if isUsable(s.inFlight) {
		return s.inFlight
	}
	return nil
}

// IsDone reports whether Wait would return at once.
func (b Barrier) IsDone() bool {
	if b.err != nil {
		return true
	}
	select {
	case <-b.shared.done:
		return true
	default:
		return false
	}
}

// Wait returns once the replica has applied the barrier's entries, or ctx ends.
func (b Barrier) Wait(ctx context.Context) (index uint64, err error) {
	if b.err != nil {
		return 0, b.err
	}
	select {
	case <-b.shared.done:
	case <-ctx.Done():
	}
	if !b.IsDone() {
		b.Leave()
		return 0, ctx.Err()
	}
	return b.shared.index, b.shared.err
}

// Leave gives up the share. The barrier is still sent once, and may be joined again.
func (b Barrier) Leave() {
	if !b.IsDone() {
		b.group.mutex.Lock()
		defer b.group.mutex.Unlock()
		b.shared.waiterCount--
	}
}

func (g *Group) sendNextBarrier() {
	if g.barriers.inFlight == nil {
		g.resendBarrier()
	}
}

// resendBarrier sends the request in flight again, or else the next one.
func (g *Group) resendBarrier() {
	state := &g.barriers
	if state.inFlight == nil && state.next != nil {
		state.next.sentAt = time.Now()
		state.inFlight, state.next = state.next, nil
	}
	if state.inFlight != nil {
		state.sentTick = g.host.tick.Load()
		g.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, state.inFlight.id))
	}
}

func (g *Group) confirmBarrier(read raft.ReadState) {
	state := &g.barriers
	if state.inFlight == nil || state.inFlight.id != binary.LittleEndian.Uint64(read.RequestCtx) {
		return
	}
	state.inFlight.index = g.raiseReadIndex(read.Index)
	state.confirmed, state.inFlight = append(state.confirmed, state.inFlight), nil
	g.releaseBarriers()
	g.applier.wakeIfQueued()
	if state.next != nil {
		g.host.rounds.addGroup(g)
	}
}

// raiseReadIndex covers a sole voter, which Raft lets answer before it has
// committed in its term, when its commit index may be lower than before a restart.
func (g *Group) raiseReadIndex(index uint64) uint64 {
	if g.isLeader() {
		return max(index, g.leadership.firstIndex)
	}
	return index
}

// answerReadIndex answers a follower without a round of heartbeats if the two
// replicas are a majority: the request shows that the follower was still in the
// leader's term after its read began, which is all that a heartbeat would show.
func (g *Group) answerReadIndex(request *raftpb.Message) bool {
	if request.GetLogTerm() != g.hardState.Term || g.hardState.Commit < g.leadership.firstIndex ||
		g.applied.CountVoters() > 3 || !g.applied.FindReplica(request.GetFrom()).IsVoter() {
		return false
	}
	g.sendMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), To: request.From, From: request.To,
		Term: request.LogTerm, Index: new(g.hardState.Commit), Entries: request.GetEntries(),
	})
	return true
}

// releaseBarriers completes the barriers that are applied, and drops the abandoned
// ones except the latest, which a call may still join.
func (g *Group) releaseBarriers() {
	state := &g.barriers
	if len(state.confirmed) == 0 {
		return
	}
	latest := state.confirmed[len(state.confirmed)-1]
	state.confirmed = slices.DeleteFunc(state.confirmed, func(b *barrier) bool {
		if b.index <= g.applied.Index {
			close(b.done)
			state.completed = b
			return true
		}
		return b.waiterCount == 0 && b != latest
	})
}

func (g *Group) tickBarriers(tick int64) {
	state := &g.barriers
	g.releaseBarriers()
	if tick-state.sentTick < barrierRetryTicks {
		return
	}
	if state.inFlight != nil && state.inFlight.waiterCount == 0 {
		state.inFlight = nil
	}
	g.resendBarrier()
}

func (g *Group) failBarriers(err error) {
	for _, b := range append(g.barriers.confirmed, g.barriers.inFlight, g.barriers.next) {
		if b != nil {
			b.index, b.err = 0, err
			close(b.done)
		}
	}
	g.barriers = barrierState{}
}
