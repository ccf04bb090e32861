package dataservice

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// While a write waits for admission, reports are exchanged a few times for each batch that a builder completes,
	// and demandRoundsPerBound times within a short lag bound. See journal/admission-queue.md.
	minDemandInterval, maxDemandInterval = 10 * time.Millisecond, 50 * time.Millisecond
	demandRoundsPerBound                 = 50
	// A report's cost grows with the node's replicas, so each of them adds to the interval.
	demandIntervalPerReplica = 200 * time.Microsecond
)

// demandPace finds the interval at which about one round in four shows progress. On busy processors a batch takes
// long, and more rounds would only take its time. Its zero value is ready for use.
type demandPace struct {
	extraInterval time.Duration
	indexedWeight uint64
}

func (p *demandPace) getInterval() time.Duration { return minDemandInterval + p.extraInterval }

// recordRound takes the sum of the indexed weights that the round has reported.
func (p *demandPace) recordRound(indexedWeight uint64) {
	interval := p.getInterval() * 5 / 4
	if indexedWeight != p.indexedWeight {
		interval = p.getInterval() / 2
	}
	p.extraInterval = min(max(interval, minDemandInterval), maxDemandInterval) - minDemandInterval
	p.indexedWeight = indexedWeight
}

// runDemandLoop releases the windows of the shards whose writes wait, as soon as their replicas have made progress.
func (e *reportExchange) runDemandLoop(ctx context.Context) {
	data := e.service.data.Load()
	var pace demandPace
	for {
		select {
		case <-data.Replicas.GetReportDemand():
		case <-ctx.Done():
			return
		}
		start, replicas := time.Now(), data.Replicas.List()
		interval := min(pace.getInterval(), data.LagBound/demandRoundsPerBound) +
			time.Duration(len(replicas))*demandIntervalPerReplica
		concurrent.WaitForEvent(ctx, e.pollForWaitingWrites(ctx), interval)
		e.updatePolicies(skipPoll)
		var indexedWeight uint64
		for _, replica := range replicas {
			if replica.GetRaftStatus().IsLeader {
				indexedWeight += replica.GetReportedWeight()
			}
		}
		pace.recordRound(indexedWeight)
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
