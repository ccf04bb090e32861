package multiraft

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const barrierRetryTicks = 3

// barrier is one ReadIndex request and the calls that share it.
type barrier struct {
	id          uint64
	waiterCount int
	// index and err are readable once done is closed.
	done  chan struct{}
	index uint64
	err   error
}

// barrierState holds a barrier at each stage. Calls join only next, which is
// not sent yet, so their request is made after they began.
type barrierState struct {
	next, inFlight *barrier
	// confirmed have a read index and wait for Apply.
	confirmed []*barrier
	sentTick  int64
	lastID    uint64
}

// newBarrierID is random, so that a response to a request of an earlier process
// matches no request of this one.
func newBarrierID() uint64 { return rand.Uint64() }

// ReadBarrier returns once this replica has applied every entry that was
// committed before the call. It retries across leader changes until ctx ends.
func (g *Group) ReadBarrier(ctx context.Context) (index uint64, err error) {
	shared, err := g.joinBarrier()
	g.host.flushPeers()
	if err != nil {
		return 0, err
	}
	select {
	case <-shared.done:
		return shared.index, shared.err
	case <-ctx.Done():
		g.mutex.Lock()
		defer g.mutex.Unlock()
		shared.waiterCount--
		return 0, ctx.Err()
	}
}

func (g *Group) joinBarrier() (*barrier, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.stopErr != nil {
		return nil, g.stopErr
	}
	state := &g.barriers
	if state.next == nil {
		state.lastID++
		state.next = &barrier{id: state.lastID, done: make(chan struct{})}
	}
	shared := state.next
	shared.waiterCount++
	if state.inFlight == nil {
		g.runLocked(g.resendBarrier)
	}
	return shared, nil
}

// resendBarrier sends the request in flight again, or else the next one.
func (g *Group) resendBarrier() {
	state := &g.barriers
	if state.inFlight == nil {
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
	g.resendBarrier()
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
		g.applied.countVoters() > 3 || !g.applied.findReplica(request.GetFrom()).isVoter() {
		return false
	}
	g.sendMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), To: request.From, From: request.To,
		Term: request.LogTerm, Index: new(g.hardState.Commit), Entries: request.GetEntries(),
	})
	return true
}

// releaseBarriers completes the barriers that are applied or abandoned.
func (g *Group) releaseBarriers() {
	g.barriers.confirmed = slices.DeleteFunc(g.barriers.confirmed, func(b *barrier) bool {
		if b.index <= g.applied.Index {
			close(b.done)
			return true
		}
		return b.waiterCount == 0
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
