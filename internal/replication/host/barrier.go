package host

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/replication/replica"
)

const barrierRetryTicks = 3

// barrier is one RequestReadIndex and the calls that share it.
type barrier struct {
	id          uint64
	waiterCount int
	// sentAt precedes the first sending of the request.
	sentAt time.Time
	// read is zero while the barrier has no valid read index. Group.mutex guards it until done is closed.
	read replica.ReadIndex
	// confirmed is closed once the barrier has had a read index, and before done.
	confirmed, done chan struct{}
	// err is readable once done is closed.
	err error
}

func (b *barrier) closeConfirmed() {
	select {
	case <-b.confirmed:
	default:
		close(b.confirmed)
	}
}

// barrierState holds the barriers at each stage, oldest first. A call joins next, which is not
// sent yet, or the most advanced one that was sent after the call's request began.
type barrierState struct {
	next     *barrier
	inFlight []*barrier
	// confirmed have a read index and wait for Apply.
	confirmed []*barrier
	// completed is the latest barrier to have been applied.
	completed *barrier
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
		state.next = &barrier{id: state.lastID, confirmed: make(chan struct{}), done: make(chan struct{})}
		g.joinRound()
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
	if index := slices.IndexFunc(s.inFlight, isUsable); index >= 0 {
		return s.inFlight[index]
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

// WaitUntilDone returns IsDone, once that is true or ctx ends. Unlike Wait, it keeps the share.
func (b Barrier) WaitUntilDone(ctx context.Context) bool {
	if b.err == nil {
		select {
		case <-b.shared.done:
		case <-ctx.Done():
		}
	}
	return b.IsDone()
}

// HasFailed reports whether the barrier is done, and Wait would return an error.
func (b Barrier) HasFailed() bool { return b.err != nil || b.IsDone() && b.shared.err != nil }

// Wait returns once the replica has applied the barrier's entries, or ctx ends.
func (b Barrier) Wait(ctx context.Context) (index uint64, err error) {
	if b.err != nil {
		return 0, b.err
	}
	if !b.WaitUntilDone(ctx) {
		b.Leave()
		return 0, ctx.Err()
	}
	return b.shared.read.Index, b.shared.err
}

// Leave gives up the share. The barrier is still sent once, and may be joined again.
func (b Barrier) Leave() {
	if !b.IsDone() {
		b.group.mutex.Lock()
		defer b.group.mutex.Unlock()
		b.shared.waiterCount--
	}
}

func (s *barrierState) maySendNext() bool {
	return s.next != nil && len(s.inFlight) < replica.MaxPendingReads
}

func (g *Group) joinRound() {
	if g.barriers.maySendNext() {
		g.host.rounds.addGroup(g, len(g.barriers.inFlight) == 0)
	}
}

func (g *Group) sendNextBarrier() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.barriers.maySendNext() {
		g.resendBarrier()
	}
}

// resendBarrier sends the next request if it may, or else the latest one again.
func (g *Group) resendBarrier() {
	state := &g.barriers
	if state.maySendNext() {
		state.next.sentAt = time.Now()
		state.inFlight, state.next = append(state.inFlight, state.next), nil
	}
	if count := len(state.inFlight); count > 0 {
		state.sentTick = g.host.tick.Load()
		g.stepLocked(replica.RequestReadIndex{ID: state.inFlight[count-1].id})
	}
}

// confirmBarrier also gives the read index to the barriers that were sent earlier, unless they have a lower one.
func (g *Group) confirmBarrier(read replica.ReadIndex) {
	state, hasID := &g.barriers, func(b *barrier) bool { return b.id == read.ID }
	for _, b := range state.confirmed[:slices.IndexFunc(state.confirmed, hasID)+1] {
		if read.Index < b.read.Index {
			b.read = read
		}
	}
	count := slices.IndexFunc(state.inFlight, hasID) + 1
	if count == 0 {
		return
	}
	g.host.rounds.recordRoundTrip(time.Since(state.inFlight[count-1].sentAt))
	for _, b := range state.inFlight[:count] {
		b.read = read
		b.closeConfirmed()
	}
	state.confirmed = append(state.confirmed, state.inFlight[:count]...)
	state.inFlight = slices.Delete(state.inFlight, 0, count)
	g.joinRound()
}

// voidConfirmed makes the barriers that are not applied yet await another read index.
func (s *barrierState) voidConfirmed() {
	for _, b := range s.confirmed {
		b.read = replica.ReadIndex{}
	}
	s.inFlight, s.confirmed = append(s.confirmed, s.inFlight...), nil
}

// releaseThrough completes the barriers that are applied, and drops the abandoned
// ones except the latest, which a call may still join.
func (s *barrierState) releaseThrough(appliedIndex uint64) {
	if len(s.confirmed) == 0 {
		return
	}
	latest := s.confirmed[len(s.confirmed)-1]
	s.confirmed = slices.DeleteFunc(s.confirmed, func(b *barrier) bool {
		if b.read.Index > appliedIndex {
			return b.waiterCount == 0 && b != latest
		}
		if b.read.Undecided != (replica.Undecided{}) {
			b.err = &UndecidedError{b.read.Undecided}
		}
		close(b.done)
		if s.completed == nil || !b.sentAt.Before(s.completed.sentAt) {
			s.completed = b
		}
		return true
	})
}

func (g *Group) tickBarriers(tick int64) {
	state := &g.barriers
	if tick-state.sentTick < barrierRetryTicks {
		return
	}
	state.inFlight = slices.DeleteFunc(state.inFlight, func(b *barrier) bool { return b.waiterCount == 0 })
	g.resendBarrier()
}

func (s *barrierState) failAll(err error) {
	for _, b := range append(slices.Concat(s.confirmed, s.inFlight), s.next) {
		if b != nil {
			b.read, b.err = replica.ReadIndex{}, err
			b.closeConfirmed()
			close(b.done)
		}
	}
	*s = barrierState{}
}
