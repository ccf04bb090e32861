package host

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/replication/replica"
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
	// completed is the last barrier to have been applied.
	completed *barrier
	// confirmed have a read index and wait for Apply.
	confirmed []*barrier
	sentTick  int64
	lastID    uint64
}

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
	g.mutex.Lock()
	defer g.mutex.Unlock()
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
		g.stepLocked(replica.RequestReadIndex{ID: state.inFlight.id})
	}
}

func (g *Group) confirmBarrier(read replica.ReadIndex) {
	state := &g.barriers
	if state.inFlight == nil || state.inFlight.id != read.ID {
		return
	}
	state.inFlight.index = read.Index
	if read.Undecided != (replica.Undecided{}) {
		state.inFlight.err = &UndecidedError{read.Undecided}
	}
	state.confirmed, state.inFlight = append(state.confirmed, state.inFlight), nil
	if state.next != nil {
		g.host.rounds.addGroup(g)
	}
}

// releaseThrough completes the barriers that are applied, and drops the abandoned
// ones except the latest, which a call may still join.
func (s *barrierState) releaseThrough(appliedIndex uint64) {
	if len(s.confirmed) == 0 {
		return
	}
	latest := s.confirmed[len(s.confirmed)-1]
	s.confirmed = slices.DeleteFunc(s.confirmed, func(b *barrier) bool {
		if b.index <= appliedIndex {
			close(b.done)
			s.completed = b
			return true
		}
		return b.waiterCount == 0 && b != latest
	})
}

func (g *Group) tickBarriers(tick int64) {
	state := &g.barriers
	if tick-state.sentTick < barrierRetryTicks {
		return
	}
	if state.inFlight != nil && state.inFlight.waiterCount == 0 {
		state.inFlight = nil
	}
	g.resendBarrier()
}

func (s *barrierState) failAll(err error) {
	for _, b := range append(s.confirmed, s.inFlight, s.next) {
		if b != nil {
			b.index, b.err = 0, err
			close(b.done)
		}
	}
	*s = barrierState{}
}
