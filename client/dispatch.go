package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
)

const (
	// A write that spreads over more than maxDirectLeaders leaders, with fewer than
	// minIDsPerLeader ids each on average, goes to one node, which fans it out.
	maxDirectLeaders = 8
	minIDsPerLeader  = 4
	// maxRequestsPerLeader bounds the requests that one large write has in flight.
	maxRequestsPerLeader = 2
)

type (
	writeRPC     = rpc[*lagboundv1.WriteRequest, *lagboundv1.WriteResponse]
	writeOutcome = outcome[*lagboundv1.WriteResponse]
)

// dispatchGroups sends groups in concurrent requests, and returns when each has
// succeeded or finally failed.
func (w *writeCall) dispatchGroups(ctx context.Context, key string, groups []*idGroup) {
	var leaders errgroup.Group
	table := w.getTable(routeTTL)
	if w.retrySlots != nil {
		var shards sync.WaitGroup
		defer shards.Wait()
		groups = w.divertBlockedGroups(ctx, key, table, groups, &shards)
	}
	partitions := partitionByLeader(table, groups)
	for leader, partition := range partitions {
		batches := splitIntoBatches(partition)
		if len(partitions) == 1 && len(batches) == 1 {
			w.sendBatch(ctx, key, leader, partition)
			return
		}
		leaders.Go(func() error {
			var requests errgroup.Group
			requests.SetLimit(maxRequestsPerLeader)
			for _, batch := range batches {
				requests.Go(func() error {
					w.sendBatch(ctx, key, leader, batch)
					return nil
				})
			}
			return requests.Wait()
		})
	}
	_ = leaders.Wait() // Failures are in the operations' states.
}

// getTable returns the routes. retrySlots needs the shards' ranges even with DisableRouting.
func (w *writeCall) getTable(maxAge time.Duration) routeTable {
	if w.retrySlots != nil {
		return w.client.router.getShards(maxAge)
	}
	return w.client.router.getTable(maxAge)
}

// divertBlockedGroups queues the groups of each shard that has no free retry slot as if they had been refused,
// in goroutines of shards. It returns the others.
func (w *writeCall) divertBlockedGroups(ctx context.Context, key string, table routeTable, groups []*idGroup, shards *sync.WaitGroup) []*idGroup {
	// Without routes, the available shards share their slots with the others.
	if len(table) == 0 || !w.retrySlots.hasBlockedShard() {
		return groups
	}
	var others []*idGroup
	for slots, partition := range w.retrySlots.partitionByShard(table, groups) {
		if len(slots) < cap(slots) {
			others = append(others, partition...)
			continue
		}
		for _, group := range partition {
			for _, state := range group.operations {
				state.failure = newError(Unavailable, "not sent, because earlier writes to its shard were still being retried")
			}
		}
		w.onAttempt(nil, false)
		shards.Go(func() {
			target := w.client.pool.selectEndpoint(mutationCall, nil)
			for _, batch := range splitIntoBatches(partition) {
				w.runAttempts(ctx, key, target, batch, retrier{client: w.client}, slots)
			}
		})
	}
	return others
}

// partitionByLeader assigns each group an endpoint. The nil key means any endpoint.
func partitionByLeader(table routeTable, groups []*idGroup) map[*endpoint][]*idGroup {
	partitions := map[*endpoint][]*idGroup{}
	var busiest *endpoint
	for _, group := range groups {
		leader := table.findLeader(group.operations[0].operation.GetId())
		partitions[leader] = append(partitions[leader], group)
		if len(partitions[leader]) > len(partitions[busiest]) {
			busiest = leader
		}
	}
	if len(partitions) > maxDirectLeaders && len(groups) < minIDsPerLeader*len(partitions) {
		return map[*endpoint][]*idGroup{busiest: groups}
	}
	return partitions
}

// splitIntoBatches divides groups into sequences that each fit one request.
func splitIntoBatches(groups []*idGroup) [][]*idGroup {
	var batches [][]*idGroup
	start, operationCount, byteCount := 0, 0, 0
	for index, group := range groups {
		if operationCount+len(group.operations) > MaxBatchSize || byteCount+group.byteCount > maxBatchBytes {
			batches = append(batches, groups[start:index])
			start, operationCount, byteCount = index, 0, 0
		}
		operationCount += len(group.operations)
		byteCount += group.byteCount
	}
	return append(batches, groups[start:])
}

// sendBatch sends groups to target, or to any endpoint if it is nil, and retries
// those that fail retryably. A retry resends every operation of an affected id.
func (w *writeCall) sendBatch(ctx context.Context, key string, target *endpoint, groups []*idGroup) {
	if target == nil || !target.checkResponsive() {
		target = w.client.pool.selectEndpoint(mutationCall, target)
	}
	w.runAttempts(ctx, key, target, groups, retrier{client: w.client}, nil)
}

// runAttempts is sendBatch, in which each attempt takes one of slots, unless that is nil.
func (w *writeCall) runAttempts(ctx context.Context, key string, target *endpoint, groups []*idGroup, retries retrier, slots chan struct{}) {
	for w.attemptInSlot(ctx, key, target, groups, slots, retries.uploadSlot) {
		var remaining, finished []*idGroup
		var retryAfter time.Duration
		isOnlyOverloaded := true
		for _, group := range groups {
			if failure := group.findFailure(); failure != nil && failure.IsRetryable() {
				remaining = append(remaining, group)
				retryAfter = max(retryAfter, failure.RetryAfter)
				isOnlyOverloaded = isOnlyOverloaded && failure.Code == Overloaded
				if failure.Reason == lagboundv1.ErrorReason_ERROR_REASON_TRANSFER_TIMEOUT {
					retries.uploadSlot = w.client.uploadSlot
				}
			} else if w.onAttempt != nil {
				finished = append(finished, group)
			}
		}
		if w.onAttempt != nil {
			w.onAttempt(finished, isOnlyOverloaded && len(remaining) > 0)
		}
		var table routeTable
		if !isOnlyOverloaded {
			table = w.getTable(minRouteAge)
			target = w.client.pool.selectEndpoint(mutationCall, target)
		}
		groups = remaining
		if len(groups) == 0 || !retries.waitForRetry(ctx, retryAfter) || w.isExpired() {
			return
		}
		if w.retrySlots != nil && slots == nil && !isOnlyOverloaded {
			var shards sync.WaitGroup
			for slots, partition := range w.retrySlots.partitionByShard(table, groups) {
				shards.Go(func() { w.runAttempts(ctx, key, target, partition, retries, slots) })
			}
			shards.Wait()
			return
		}
	}
}

func (w *writeCall) isExpired() bool { return time.Since(w.startedAt) > MaxWriteTimeout }

// attemptInSlot calls attemptBatch, or returns false if the call ends before it has a slot of each non-nil semaphore.
func (w *writeCall) attemptInSlot(
	ctx context.Context, key string, target *endpoint, groups []*idGroup, semaphores ...chan struct{},
) bool {
	for _, slots := range semaphores {
		if slots == nil {
			continue
		}
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
		case <-ctx.Done():
			return false
		}
		if w.isExpired() {
			return false
		}
		if !target.checkResponsive() {
			target = w.client.pool.selectEndpoint(mutationCall, target)
		}
	}
	w.attemptBatch(ctx, key, target, groups)
	return true
}

// attemptBatch makes one attempt and records its outcome in each operation's state.
func (w *writeCall) attemptBatch(ctx context.Context, key string, target *endpoint, groups []*idGroup) {
	request := &lagboundv1.WriteRequest{IdempotencyKey: key, Elastic: w.isElastic, Operations: make([]*lagboundv1.Operation, 0, len(groups))}
	states := make([]*operationState, 0, len(groups))
	for _, group := range groups {
		for _, state := range group.operations {
			request.Operations = append(request.Operations, state.operation)
			states = append(states, state)
		}
	}
	attempt := w.sendRequest(ctx, target, request, states)
	// An unavailable shard fails only its operations. A node that fails the whole
	// request, as an isolated one does, would fail the next too.
	if attempt.failure != nil && attempt.failure.Code == Unavailable && ctx.Err() == nil {
		target.markDown()
	}
	results := attempt.response.GetResults()
	if attempt.failure == nil && len(results) != len(states) {
		attempt.failure = newError(OutcomeUnknown, "endpoint %s returned %d results for %d operations", target.address, len(results), len(states))
	}
	for index, state := range states {
		failure := attempt.failure
		switch {
		case state.result != nil:
			continue
		case failure == nil && results[index].GetError() == nil:
			state.result = results[index]
			continue
		case failure == nil:
			failure = decodeError(results[index].GetError())
		}
		state.mayBeApplied = state.mayBeApplied || failure.Code == OutcomeUnknown
		state.failure = selectFailure(ctx, state.failure, failure)
	}
}

// sendRequest refuses request itself if target has lately refused most writes. Receiving a request
// only to refuse it takes CPU time from the node's reads.
func (w *writeCall) sendRequest(
	ctx context.Context, target *endpoint, request *lagboundv1.WriteRequest, states []*operationState,
) (attempt writeOutcome) {
	if !target.shedder.Admit(time.Now()) {
		attempt.failure = newError(Overloaded, "endpoint %s is refusing most of this client's writes", target.address)
		attempt.failure.RetryAfter = admission.ShedRetryDelay
		return attempt
	}
	remote := writeRPC{
		method: lagboundv1.LagboundClient.Write, request: request,
		kind: mutationCall, findRetryable: findRetryableResult, options: w.options,
		isRefused: hasFinalFailure, onCopy: func(result writeOutcome) { recordCopy(states, result) },
	}
	if w.client.config.DisableRetries {
		attempt = remote.sendMonitored(ctx, target, initialSilenceTimeout)
	} else {
		attempt = remote.sendHedged(ctx, w.client.pool, target)
	}
	target.shedder.Record(time.Now(), computeAcceptedShare(attempt))
	return attempt
}

// computeAcceptedShare returns the share of the attempt's operations that were not Overloaded.
func computeAcceptedShare(attempt writeOutcome) float64 {
	if attempt.failure != nil && attempt.failure.Code == Overloaded {
		return 0
	}
	results, refusedCount := attempt.response.GetResults(), 0
	for _, result := range results {
		if result.GetError().GetCode() == Overloaded {
			refusedCount++
		}
	}
	return 1 - float64(refusedCount)/float64(max(len(results), 1))
}

func hasFinalFailure(attempt writeOutcome) bool {
	if attempt.failure != nil {
		return !attempt.failure.IsRetryable()
	}
	return slices.ContainsFunc(attempt.response.GetResults(), func(result *lagboundv1.OperationResult) bool {
		return result.GetError() != nil && !decodeError(result.GetError()).IsRetryable()
	})
}

// recordCopy marks the operations that one copy of a hedged request may have applied.
func recordCopy(states []*operationState, attempt writeOutcome) {
	results := attempt.response.GetResults()
	for index, state := range states {
		failure := attempt.failure
		if failure == nil && len(results) == len(states) && results[index].GetError() != nil {
			failure = decodeError(results[index].GetError())
		}
		state.mayBeApplied = state.mayBeApplied || failure == nil || failure.Code == OutcomeUnknown
	}
}

func findRetryableResult(response *lagboundv1.WriteResponse) *Error {
	for _, result := range response.GetResults() {
		if result.GetError() == nil {
			continue
		}
		if failure := decodeError(result.GetError()); failure.IsRetryable() {
			return failure
		}
	}
	return nil
}
