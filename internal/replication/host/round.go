package host

import (
	"sync"
	"time"
)

const (
	// For busyDuration after a round that served busyRequestCount requests,
	// deferrable ones wait until roundInterval has passed since the previous round.
	// Fewer concurrent requests never wait.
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
	busyUntil, nextRoundAt time.Time
	timer                  *time.Timer
	isScheduled            bool
	// groups have a barrier to send and none in flight.
	groups []*Group
}

func (r *barrierRounds) addGroup(g *Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups = append(r.groups, g)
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
	if len(r.groups) == 0 || r.isScheduled && !r.isUrgent {
		return nil
	}
	now := time.Now()
	if delay := r.nextRoundAt.Sub(now); delay > 0 && !r.isUrgent {
		if r.isScheduled = true; r.timer == nil {
			r.timer = time.AfterFunc(delay, h.startScheduledRound)
		} else {
			r.timer.Reset(delay)
		}
		return nil
	}
	if r.requestCount >= busyRequestCount {
		r.busyUntil = now.Add(busyDuration)
	}
	if now.Before(r.busyUntil) {
		r.nextRoundAt = now.Add(roundInterval)
	}
	groups, r.groups, r.requestCount, r.isUrgent = r.groups, nil, 0, false
	return groups
}

func (h *Host) startScheduledRound() {
	h.rounds.mutex.Lock()
	h.rounds.isScheduled = false
	h.rounds.mutex.Unlock()
	h.startRound()
}
