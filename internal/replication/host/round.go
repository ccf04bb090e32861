package host

import (
	"slices"
	"sync"
	"time"
)

const (
	// For busyDuration after a round that served busyRequestCount requests,
	// deferrable ones wait until roundInterval has passed since the previous round.
	// So does a round whose groups all have a barrier in flight.
	busyDuration     = 20 * time.Millisecond
	busyRequestCount = 3
	roundInterval    = time.Millisecond
)

// barrierRounds sends the barriers of all groups together, so that a round costs
// one frame each way per peer, however many groups and requests it serves.
type barrierRounds struct {
	mutex sync.Mutex
	// requestCount estimates the requests since the last round, and lastSince
	// identifies the latest. isUrgent means that one is not deferrable.
	requestCount           int
	lastSince              time.Time
	isUrgent               bool
	busyUntil, lastRoundAt time.Time
	timer                  *time.Timer
	isScheduled            bool
	// groups have a barrier to send. hasIdleGroup means that one of them has none in flight.
	groups       []*Group
	hasIdleGroup bool
}

func (r *barrierRounds) addGroup(g *Group, isIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains(r.groups, g) {
		r.groups = append(r.groups, g)
	}
	r.hasIdleGroup = r.hasIdleGroup || isIdle
}

// SendBarriers sends the barriers that one request has joined with since. On a
// busy node, a deferrable request waits up to 1 ms to share its round with others.
func (h *Host) SendBarriers(since time.Time, isDeferrable bool) {
	r := &h.rounds
	r.mutex.Lock()
	if !since.Equal(r.lastSince) {
		r.requestCount++
	}
	r.lastSince, r.isUrgent = since, r.isUrgent || !isDeferrable
	r.mutex.Unlock()
	h.startRound()
}

// startRound sends or schedules a round, if any group is ready for one.
func (h *Host) startRound() {
	for _, g := range h.takeRound() {
		g.sendNextBarrier()
	}
	h.flushPeers()
}

func (h *Host) takeRound() (groups []*Group) {
	r := &h.rounds
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.groups) == 0 {
		return nil
	}
	now := time.Now()
	mayWait := !r.hasIdleGroup || (!r.isUrgent && r.lastRoundAt.Before(r.busyUntil))
	if delay := roundInterval - now.Sub(r.lastRoundAt); delay > 0 && mayWait {
		if r.timer == nil {
			r.timer = time.AfterFunc(delay, h.startScheduledRound)
		} else if !r.isScheduled {
			r.timer.Reset(delay)
		}
		r.isScheduled = true
		return nil
	}
	if r.requestCount >= busyRequestCount {
		r.busyUntil = now.Add(busyDuration)
	}
	if r.isScheduled && r.timer.Stop() {
		r.isScheduled = false
	}
	groups, r.groups, r.lastRoundAt = r.groups, nil, now
	r.requestCount, r.isUrgent, r.hasIdleGroup = 0, false, false
	return groups
}

func (h *Host) startScheduledRound() {
	h.rounds.mutex.Lock()
	h.rounds.isScheduled = false
	h.rounds.mutex.Unlock()
	h.startRound()
}
