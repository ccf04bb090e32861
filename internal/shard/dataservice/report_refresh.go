package dataservice

import (
	"context"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// refreshTimeout bounds a write's wait for new reports. Status waits equally long for a node's report.
const refreshTimeout = 500 * time.Millisecond

// refreshRecordLimits ensures that no report from before the call refuses a create in writes.
func (s *Service) refreshRecordLimits(ctx context.Context, writes []*statemachine.Write) {
	for _, write := range writes {
		for _, replica := range s.findReplicas(write.GetRange()) {
			if replica.MayExceedRecordLimit(write) {
				s.exchange.waitForRefresh(ctx)
				return
			}
		}
	}
}

// waitForRefresh returns once the policies follow from reports that are newer than the call, or after refreshTimeout.
func (e *reportExchange) waitForRefresh(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	select {
	case done := <-e.refreshes:
		select {
		case <-done:
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
}

// runRefreshLoop starts at most one refresh in each activePollInterval, which all waiting calls share.
func (e *reportExchange) runRefreshLoop(ctx context.Context) {
	for {
		done := make(chan struct{})
		select {
		case e.refreshes <- done:
		case <-ctx.Done():
			return
		}
		for hasWaiter := true; hasWaiter; {
			select {
			case e.refreshes <- done:
			default:
				hasWaiter = false
			}
		}
		start := time.Now()
		e.refreshPolicies(ctx)
		close(done)
		concurrent.Sleep(ctx, activePollInterval-time.Since(start))
	}
}

// refreshPolicies omits the silent peers, whose limits are estimated.
func (e *reportExchange) refreshPolicies(ctx context.Context) {
	var polls sync.WaitGroup
	e.mutex.Lock()
	for node, peer := range e.peers {
		if time.Since(peer.receivedAt) < admission.ReportLifetime {
			polls.Go(func() { e.pollPeer(ctx, node, peer) })
		}
	}
	e.mutex.Unlock()
	polls.Wait()
	e.updatePolicies(skipPoll)
}
