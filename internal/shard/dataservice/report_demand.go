package dataservice

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// While a write waits for admission, reports are exchanged about as often as a builder completes a batch,
	// and demandRoundsPerBound times within a short lag bound. See journal/admission-queue.md.
	demandInterval       = 10 * time.Millisecond
	demandRoundsPerBound = 50
	// A report's cost grows with the node's replicas, so each of them adds to the interval.
	demandIntervalPerReplica = 200 * time.Microsecond
)

// runDemandLoop releases the windows of the shards whose writes wait, as soon as their replicas have made progress.
func (e *reportExchange) runDemandLoop(ctx context.Context) {
	data := e.service.data.Load()
	for {
		select {
		case <-data.Replicas.GetReportDemand():
		case <-ctx.Done():
			return
		}
		start := time.Now()
		interval := min(demandInterval, data.LagBound/demandRoundsPerBound) +
			time.Duration(len(data.Replicas.List()))*demandIntervalPerReplica
		concurrent.WaitForEvent(ctx, e.pollForWaitingWrites(ctx), interval)
		e.updatePolicies(skipPoll)
		concurrent.Sleep(ctx, min(interval, activePollInterval)-time.Since(start))
	}
}

// pollForWaitingWrites polls the other members of the shards whose writes wait, and returns a channel that is closed
// once they have answered. A silent member is still in its previous poll, and so delays few rounds.
func (e *reportExchange) pollForWaitingWrites(ctx context.Context) <-chan struct{} {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	done, pendingCount := make(chan struct{}), 1
	completePoll := func() {
		if pendingCount--; pendingCount == 0 {
			close(done)
		}
	}
	for _, replica := range e.service.data.Load().Replicas.List() {
		if !replica.HasWaitingWrite() {
			continue
		}
		for _, member := range replica.GetRaftStatus().Members {
			if peer := e.peers[member.Node]; peer != nil && e.startPoll(ctx, member.Node, peer, completePoll) {
				pendingCount++
			}
		}
	}
	completePoll()
	return done
}
