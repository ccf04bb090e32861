package shard

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// maxProbeInterval bounds how long a replica takes an unavailable shard for readable, whatever the lag bound.
const maxProbeInterval = time.Second

// probe is a background barrier in progress. The probes of all replicas share one goroutine and one round of messages.
type probe struct {
	replica *Replica
	sentAt  time.Time
	result  BarrierResult
}

// probeSchedule says when a replica needs its next probe. Its zero value needs one at once.
type probeSchedule struct {
	// isRunning gives the running probe exclusive use of dueAt.
	isRunning atomic.Bool
	dueAt     time.Time
}

func newProbeRequest(sentAt time.Time) BarrierRequest {
	return BarrierRequest{Since: sentAt, IsDeferrable: true, isProbe: true}
}

func (s *Set) getProbeInterval() time.Duration {
	return min(s.config.LagBound/barriersPerBound, maxProbeInterval)
}

// runProbes takes a barrier of each replica in every probe interval, and retries one that fails.
// A stalled shard delays the probes of the others by at most barrierRetryDelay.
func (s *Set) runProbes() {
	var pending []probe
	for s.ctx.Err() == nil {
		var delay time.Duration
		if pending, delay = s.startDueProbes(pending); len(pending) > 0 {
			pending = s.completeProbes(pending)
		} else {
			concurrent.WaitForEvent(s.ctx, s.probeWakeups, delay)
		}
	}
}

// startDueProbes appends to pending, and returns the time until the next other probe is due.
func (s *Set) startDueProbes(pending []probe) (_ []probe, delay time.Duration) {
	var due []*Replica
	now, delay, tickDelay := time.Now(), maxProbeInterval, concurrent.GetTickDelay(s.getProbeInterval())
	for _, replica := range s.List() {
		switch schedule := &replica.probe; {
		case schedule.isRunning.Load():
		case now.Before(schedule.dueAt):
			delay = min(delay, schedule.dueAt.Sub(now))
		default:
			schedule.isRunning.Store(true)
			schedule.dueAt, due = now.Add(tickDelay), append(due, replica)
		}
	}
	for i, result := range joinBarriers(due, newProbeRequest(now)) {
		pending = append(pending, probe{due[i], now, result})
	}
	return pending, delay
}

// completeProbes waits for up to barrierRetryDelay, and returns the probes that are still pending.
func (s *Set) completeProbes(pending []probe) []probe {
	ctx, cancel := context.WithTimeout(s.ctx, barrierRetryDelay)
	defer cancel()
	var uncompared []*Replica
	pending = slices.DeleteFunc(pending, func(p probe) bool {
		switch {
		case p.result.Err == nil && !p.result.joined.WaitUntilDone(ctx) && time.Since(p.sentAt) < barrierTimeout:
			return false
		case p.result.Err == nil && p.result.joined.HasFailed():
			// The check of undecided entries reads the log, which must not block the other probes.
			s.tasks.Go(func() { s.finishUncomparedProbes(p.recordResult(s.ctx, nil)) })
		default:
			uncompared = p.recordResult(ctx, uncompared)
		}
		return true
	})
	if len(uncompared) > 0 {
		s.tasks.Go(func() { s.finishUncomparedProbes(uncompared) })
	}
	return pending
}

// recordResult finishes the probe, or appends its replica to uncompared if a comparison of digests must come first.
func (p probe) recordResult(ctx context.Context, uncompared []*Replica) []*Replica {
	r := p.replica
	r.completeBarrier(ctx, &p.result, newProbeRequest(p.sentAt))
	err := p.result.Err
	isConnected := err == nil || errors.Is(err, errUndecided)
	if !errors.Is(err, errNoGroup) {
		r.freshness.isConnected.Store(isConnected)
		r.feed.SetReadable(err == nil)
	}
	if !isConnected {
		r.probe.dueAt = time.Now().Add(barrierRetryDelay)
	} else if r.digest.needsComparison.Load() {
		return append(uncompared, r)
	}
	r.probe.isRunning.Store(false)
	return uncompared
}

// finishUncomparedProbes runs outside runProbes, and so wakes it.
func (s *Set) finishUncomparedProbes(replicas []*Replica) {
	defer concurrent.Signal(s.probeWakeups)
	s.waitForVerdicts(replicas, func(r *Replica) {
		r.digest.needsComparison.Store(false)
		r.probe.isRunning.Store(false)
		concurrent.Signal(s.probeWakeups)
	})
}
