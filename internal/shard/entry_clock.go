package shard

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// An idle leader logs the time clockEntriesPerRetention times in the retention of delete markers, within these bounds.
const (
	clockEntriesPerRetention           = 8
	minClockInterval, maxClockInterval = time.Second, time.Minute
)

// maxCountedCommitDelay bounds each interval that an entryClock counts while an entry is in flight. Saved results
// age from their entry's time, so a slow commit would otherwise shorten their retention after the acknowledgement.
const maxCountedCommitDelay = time.Second

// entryClock measures the time between a leader's entries, by which saved results expire.
type entryClock struct {
	// lastTerm is that of the previous entry, and lastTime is the start of the time that no entry has counted.
	lastTerm uint64
	lastTime time.Time
}

// takeElapsed returns the elapsed time of an entry that is proposed now.
func (c *entryClock) takeElapsed(term uint64, now time.Time, hasEntryInFlight bool) time.Duration {
	if term != c.lastTerm {
		c.lastTerm, c.lastTime = term, now
	}
	if hasEntryInFlight {
		c.skipCommitDelay(now)
	}
	elapsed := now.Sub(c.lastTime).Truncate(time.Millisecond)
	c.lastTime = c.lastTime.Add(elapsed)
	return elapsed
}

// skipCommitDelay is called if an entry has been in flight from the previous proposal until now.
func (c *entryClock) skipCommitDelay(now time.Time) {
	if now.Sub(c.lastTime) > maxCountedCommitDelay {
		c.lastTime = now.Add(-maxCountedCommitDelay)
	}
}

func (s *Set) runClockEntries() {
	for concurrent.WaitForTick(s.ctx, minClockInterval) {
		for _, replica := range s.List() {
			replica.proposeClockEntry()
		}
	}
}

// proposeClockEntry logs an entry without commands in an idle shard that has delete markers, or that refuses writes
// for its capacity. Markers and saved results expire by logged time, and a refused write logs none.
func (r *Replica) proposeClockEntry() {
	p, state := &r.proposer, r.GetState()
	if len(state.Markers.Generations) == 0 && !p.hasRefusedForCapacity.Load() {
		return
	}
	retention := time.Duration(state.Markers.RetentionMillis) * time.Millisecond
	interval := min(max(retention/clockEntriesPerRetention, minClockInterval), maxClockInterval)
	if len(state.Markers.Generations) == 0 {
		interval = maxClockInterval
	}
	p.orderMutex.Lock()
	defer p.orderMutex.Unlock()
	status, group := r.GetRaftStatus(), r.getGroup()
	header, now := statemachine.Header{Term: status.Term}, time.Now()
	if !status.IsLeader || group == nil || r.checkContent() != nil || r.set.config.Disk.IsExhausted() {
		return
	}
	p.mutex.Lock()
	isDue := p.inFlightCount == 0 && len(p.queue) == 0 && (p.clock.lastTerm != header.Term || now.Sub(p.clock.lastTime) >= interval)
	if isDue {
		p.inFlightCount++
		p.hasRefusedForCapacity.Store(false)
		r.completeHeaderLocked(&header, now, admission.Shortage{})
	}
	p.mutex.Unlock()
	if isDue {
		group.ProposeWithMembers(statemachine.EncodeEntry(header, nil), nil, func(result any, err error) {
			if r.completeEntry(nil, result, err) {
				go r.ProposeQueued()
			}
		})
	}
}
