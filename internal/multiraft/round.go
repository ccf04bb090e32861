package multiraft

import (
	"sync"
	"time"
)

const (
	// After a round that served busyRequestCount requests, the next starts no
	// sooner than roundInterval later. Fewer concurrent requests never wait.
	busyRequestCount = 3
	roundInterval    = time.Millisecond
)

// barrierRounds sends the barriers of all groups together, so that a round costs
// one frame each way per peer, however many groups and requests it serves.
type barrierRounds struct {
	mutex sync.Mutex
	// requestCount counts the calls to SendBarriers since the last round.
	requestCount int
	nextRoundAt  time.Time
	timer        *time.Timer
	isScheduled  bool
	// groups have a barrier to send and none in flight.
	groups []*Group
}

func (r *barrierRounds) addGroup(g *Group) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups = append(r.groups, g)
}

// SendBarriers sends the barriers that one request has joined, at once or with
// the next round.
func (h *Host) SendBarriers() { h.startRound(1) }

// startRound sends or schedules a round, if any group is ready for one.
func (h *Host) startRound(requestCount int) {
	for _, g := range h.takeRound(requestCount) {
		g.step(g.sendNextBarrier)
	}
	h.flushPeers()
}

func (h *Host) takeRound(requestCount int) (groups []*Group) {
	r := &h.rounds
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.requestCount += requestCount; len(r.groups) == 0 || r.isScheduled {
		return nil
	}
	now := time.Now()
	if delay := r.nextRoundAt.Sub(now); delay > 0 {
		if r.isScheduled = true; r.timer == nil {
			r.timer = time.AfterFunc(delay, h.startScheduledRound)
		} else {
			r.timer.Reset(delay)
		}
		return nil
	}
	if r.requestCount >= busyRequestCount {
		r.nextRoundAt = now.Add(roundInterval)
	}
	groups, r.groups, r.requestCount = r.groups, nil, 0
	return groups
}

func (h *Host) startScheduledRound() {
	h.rounds.mutex.Lock()
	h.rounds.isScheduled = false
	h.rounds.mutex.Unlock()
	h.startRound(0)
}
