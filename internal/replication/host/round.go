package host

import (
	"sync"
	"time"
)

const (
	// For busyDuration after a round that served busyRequestCount requests,
	// deferrable ones wait until roundInterval has passed since the previous round.
	busyDuration     = 20 * time.Millisecond
	busyRequestCount = 3
	roundInterval    = time.Millisecond
	// A round whose groups all have a barrier in flight waits as long, and at least for 1/roundsPerRoundTrip of
	// the mean round trip. Busy machines lengthen that, and so get fewer frames.
	roundsPerRoundTrip = 3
	// One round trip counts for at most maxRoundTrip, and with a weight of 1/roundTripSampleCount.
	maxRoundTrip, roundTripSampleCount = 30 * time.Millisecond, 32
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
	meanRoundTrip          time.Duration
	timer                  *time.Timer
	// scheduledAt is when timer fires, or zero.
	scheduledAt time.Time
	// groups have a barrier to send. hasIdleGroup means that one of them has none in flight.
	groups       []*Group
	hasIdleGroup bool
}

func (r *barrierRounds) addGroup(g *Group, isIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !g.isInRound {
		r.groups, g.isInRound = append(r.groups, g), true
	}
	r.hasIdleGroup = r.hasIdleGroup || isIdle
}

func (r *barrierRounds) recordRoundTrip(duration time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.meanRoundTrip += (min(duration, maxRoundTrip) - r.meanRoundTrip) / roundTripSampleCount
}

// getInterval returns the time from the last round until the next may leave.
func (r *barrierRounds) getInterval() time.Duration {
	switch {
	case !r.hasIdleGroup:
		return max(roundInterval, r.meanRoundTrip/roundsPerRoundTrip)
	case !r.isUrgent && r.lastRoundAt.Before(r.busyUntil):
		return roundInterval
	}
	return 0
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
	if dueAt := r.lastRoundAt.Add(r.getInterval()); now.Before(dueAt) {
		if r.scheduledAt.IsZero() || dueAt.Before(r.scheduledAt) {
			if r.scheduledAt = dueAt; r.timer == nil {
				r.timer = time.AfterFunc(dueAt.Sub(now), h.startScheduledRound)
			} else {
				r.timer.Reset(dueAt.Sub(now))
			}
		}
		return nil
	}
	if r.requestCount >= busyRequestCount {
		r.busyUntil = now.Add(busyDuration)
	}
	if !r.scheduledAt.IsZero() {
		r.timer.Stop()
		r.scheduledAt = time.Time{}
	}
	groups, r.groups, r.lastRoundAt = r.groups, nil, now
	r.requestCount, r.isUrgent, r.hasIdleGroup = 0, false, false
	for _, g := range groups {
		g.isInRound = false
	}
	return groups
}

func (h *Host) startScheduledRound() {
	h.rounds.mutex.Lock()
	h.rounds.scheduledAt = time.Time{}
	h.rounds.mutex.Unlock()
	h.startRound()
}
