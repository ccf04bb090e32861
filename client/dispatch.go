package client

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/combining"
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
	var leaders sync.WaitGroup
	table := w.getTable(routeTTL)
	if w.retrySlots != nil {
		var shards sync.WaitGroup
		defer shards.Wait()
		groups = w.divertBlockedGroups(ctx, key, table, groups, &shards)
	}
	partitions, canCombine, start := w.partitionByLeader(table, groups), w.canCombine(ctx), time.Now()
	var queues []*writeQueue
	defer func() { w.client.combiner.Leave(queues, time.Since(start)) }()
	for leader, partition := range partitions {
		batches := splitIntoBatches(partition.groups)
		if len(batches) > 1 {
			leaders.Go(func() {
				var requests errgroup.Group
				requests.SetLimit(maxRequestsPerLeader)
				for _, batch := range batches {
					requests.Go(func() error {
						w.sendBatch(ctx, key, batch, w.newRPC(ctx, leader), nil, nil)
						return nil
					})
				}
				_ = requests.Wait() // Failures are in the operations' states.
			})
			continue
		}
		var queue *writeQueue
		if canCombine && len(partition.commands) > 0 {
			queue = w.client.combiner.Join(partition.getQueueKey(ctx, leader))
			queues = append(queues, queue)
		}
		if send := func() { w.sendBatch(ctx, key, partition.groups, w.newRPC(ctx, leader), nil, queue) }; len(partitions) == 1 {
			send()
		} else {
			leaders.Go(send)
		}
	}
	leaders.Wait()
}

// getTable returns the routes. retrySlots needs the shards' ranges from the first call on.
func (w *writeCall) getTable(maxAge time.Duration) routeTable {
	if w.retrySlots != nil {
		return w.client.router.getShards(maxAge)
	}
	return w.client.router.getGates(maxAge)
}

// divertBlockedGroups queues the groups of each shard that has no free retry slot as if they had been refused,
// in goroutines of shards. It returns the others.
func (w *writeCall) divertBlockedGroups(
	ctx context.Context, key string, table routeTable, groups []*idGroup, shards *sync.WaitGroup,
) []*idGroup {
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
		setUnsentFailure(partition, "not sent, because earlier writes to its shard were still being retried")
		w.onAttempt(nil, false)
		shards.Go(func() {
			for _, batch := range splitIntoBatches(partition) {
				w.sendBatch(ctx, key, batch, w.newRPC(ctx, nil), slots, nil)
			}
		})
	}
	return others
}

// setUnsentFailure gives a failure to the operations that have had no attempt.
func setUnsentFailure(groups []*idGroup, message string) {
	failure := newError(Unavailable, "%s", message)
	for _, group := range groups {
		for _, state := range group.operations {
			state.failure = cmp.Or(state.failure, failure)
		}
	}
}

// leaderPartition is the groups of a write that go to one endpoint.
type leaderPartition struct {
	groups []*idGroup
	// commands has an element for each of their shards. It is empty unless the endpoint leads them all.
	commands []shardCommand
}

// shardCommand describes the operations of a write for one shard.
type shardCommand struct {
	firstHash      uint64
	operationCount int
	hasPutOrPatch  bool
}

func (p *leaderPartition) addToCommand(firstHash uint64, group *idGroup) {
	index := slices.IndexFunc(p.commands, func(command shardCommand) bool { return command.firstHash == firstHash })
	if index < 0 {
		index, p.commands = len(p.commands), append(p.commands, shardCommand{firstHash: firstHash})
	}
	command := &p.commands[index]
	command.operationCount += len(group.operations)
	command.hasPutOrPatch = command.hasPutOrPatch || group.hasPutOrPatch()
}

var shardSetSeed = maphash.MakeSeed()

func (p *leaderPartition) getQueueKey(ctx context.Context, leader *endpoint) queueKey {
	key := queueKey{leader: leader, timeoutClass: combining.ClassifyTimeout(ctx)}
	for _, command := range p.commands {
		key.shardSet += maphash.Comparable(shardSetSeed, command.firstHash)
		key.profile.AddCommand(command.operationCount, !command.hasPutOrPatch)
	}
	return key
}

// findRoute returns the route of group, and sets its gate.
func (w *writeCall) findRoute(table routeTable, group *idGroup) route {
	shard := table.findRoute(group.operations[0].operation.GetId())
	if w.retrySlots == nil {
		group.gate = shard.gate
	}
	return shard
}

// partitionByLeader assigns each group an endpoint. The nil key means any endpoint.
func (w *writeCall) partitionByLeader(table routeTable, groups []*idGroup) map[*endpoint]*leaderPartition {
	partitions := map[*endpoint]*leaderPartition{}
	var busiest *endpoint
	maxGroupCount := 0
	for _, group := range groups {
		shard := w.findRoute(table, group)
		if shard.leader != nil && !shard.leader.checkResponsive() {
			shard.leader = nil
		}
		partition := partitions[shard.leader]
		if partition == nil {
			partition = &leaderPartition{groups: make([]*idGroup, 0, 1+3*len(groups)/max(2*len(table), 3))}
			partitions[shard.leader] = partition
		}
		if partition.groups = append(partition.groups, group); len(partition.groups) > maxGroupCount {
			busiest, maxGroupCount = shard.leader, len(partition.groups)
		}
		if shard.leader != nil {
			partition.addToCommand(shard.firstHash, group)
		}
	}
	if len(partitions) > maxDirectLeaders && len(groups) < minIDsPerLeader*len(partitions) {
		return map[*endpoint]*leaderPartition{busiest: {groups: groups}}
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

// newRPC returns attempts that start at leader, or at any endpoint if it is nil.
func (w *writeCall) newRPC(ctx context.Context, leader *endpoint) writeRPC {
	policy := callPolicy{kind: mutationCall, isWrite: true, isLongRunning: w.isBulk()}
	return writeRPC{
		client: w.client, callPolicy: policy, method: lagboundv1.LagboundClient.Write,
		state: w.client.newRetryState(ctx, policy), target: w.selectResponsive(leader),
	}
}

func (w *writeCall) selectResponsive(preferred *endpoint) *endpoint {
	if preferred != nil && preferred.checkResponsive() {
		return preferred
	}
	return w.client.pool.selectEndpoint(mutationCall, preferred)
}

// sendBatch sends groups, and retries those that fail retryably. A retry resends every operation of an
// affected id. Each attempt takes one of shardSlots, unless that is nil. The first may share a call of queue.
func (w *writeCall) sendBatch(
	ctx context.Context, key string, groups []*idGroup, remote writeRPC, shardSlots chan struct{}, queue *writeQueue,
) {
	var groupsByShard map[chan struct{}][]*idGroup
	var shards sync.WaitGroup
	defer shards.Wait()
	remote.runAttempts(ctx, func() (failure *Error) {
		for slots, partition := range groupsByShard {
			shards.Go(func() { w.sendBatch(ctx, key, partition, remote, slots, nil) })
		}
		stalled := separateStalledShards(groups)
		for _, partition := range stalled {
			shards.Go(func() { w.sendBatch(ctx, key, partition, remote, nil, nil) })
		}
		if groupsByShard != nil || stalled != nil || !w.attemptInSlots(ctx, key, groups, &remote, shardSlots, queue) {
			return nil
		}
		if groups, failure = w.removeFinished(groups); failure != nil && failure.Code != Overloaded {
			table := w.getTable(minRouteAge) // The leader may have changed, so this refreshes the routes.
			for _, group := range groups {
				w.findRoute(table, group)
			}
			if w.retrySlots != nil && shardSlots == nil {
				groupsByShard = w.retrySlots.partitionByShard(table, groups)
			}
		}
		return failure
	})
}

// removeFinished returns the groups that failed retryably, and one failure that represents them, or nil.
// It has their longest RetryAfter, and is Overloaded only if all are.
func (w *writeCall) removeFinished(groups []*idGroup) (remaining []*idGroup, combined *Error) {
	var finished []*idGroup
	for _, group := range groups {
		if failure := group.findFailure(); failure != nil && failure.IsRetryable() {
			remaining = append(remaining, group)
			if combined == nil {
				combined = &Error{Code: Overloaded}
			}
			combined.RetryAfter = max(combined.RetryAfter, failure.RetryAfter)
			combined.Reason = cmp.Or(combined.Reason, failure.Reason)
			if failure.Code != Overloaded {
				combined.Code = failure.Code
			}
		} else if w.onAttempt != nil {
			finished = append(finished, group)
		}
	}
	if w.onAttempt != nil {
		w.onAttempt(finished, combined != nil && combined.Code == Overloaded)
	}
	return remaining, combined
}

// attemptInSlots calls attemptBatch, or returns false if the call ends before it has the slots that it needs.
// A wait that a stalled shard ends counts as an attempt.
func (w *writeCall) attemptInSlots(
	ctx context.Context, key string, groups []*idGroup, remote *writeRPC, shardSlots chan struct{}, queue *writeQueue,
) bool {
	hasWaited := remote.state.FailureCount > 0 || shardSlots != nil
	if gate := getCommonGate(groups); gate.isStalled() {
		release := gate.waitForTurn(ctx)
		// The call may also end below, and its operations need a failure then.
		setUnsentFailure(groups, "not sent, because earlier writes to its shard have no answer")
		if release == nil {
			return true
		}
		defer release()
		hasWaited, remote.target = true, w.selectResponsive(remote.target)
	}
	semaphores := [2]chan struct{}{shardSlots}
	if remote.state.IsUploadSerial {
		semaphores[1] = w.client.uploadSlot
	}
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
		remote.target = w.selectResponsive(remote.target)
	}
	if hasWaited && time.Since(w.startedAt) > MaxWriteTimeout {
		return false
	}
	w.attemptBatch(ctx, key, groups, remote, queue)
	return true
}

// attemptBatch makes one attempt and records its outcome in each operation's state.
func (w *writeCall) attemptBatch(ctx context.Context, key string, groups []*idGroup, remote *writeRPC, queue *writeQueue) {
	request := &lagboundv1.WriteRequest{
		IdempotencyKey: key, Elastic: w.isElastic, Operations: make([]*lagboundv1.Operation, 0, len(groups)),
	}
	remote.request, remote.operations = request, make([]*operationState, 0, len(groups))
	codec, byteCount := &writeCodec{CodecV2: protoCodec, isPacked: w.client.pool.binding.acceptsPackedEmbeddings.Load()}, 0
	for _, group := range groups {
		byteCount, codec.operationBytes = byteCount+group.byteCount, codec.operationBytes+group.encodedBytes
		for _, state := range group.operations {
			request.Operations = append(request.Operations, state.operation)
			remote.operations = append(remote.operations, state)
		}
	}
	remote.options = append(slices.Clip(w.options), grpc.ForceCodecV2(codec))
	var attempt writeOutcome
	// Receiving a request only to refuse it takes CPU time from the node's reads.
	switch target := remote.target; {
	case w.isElastic:
		// The node holds it back before reading it, and its refusals must not shed this client's other writes.
		recordAttempt(groups)
		attempt = remote.sendAttempt(metadata.AppendToOutgoingContext(ctx, lagboundv1.ElasticHeader, "true"))
	case target.shedder.Admit(time.Now()):
		recordAttempt(groups)
		attempt = sendCombined(ctx, remote, queue, codec, byteCount)
		target.shedder.Record(time.Now(), computeAcceptedShare(attempt))
	default:
		attempt.failure = newError(Overloaded, "endpoint %s is refusing most of this client's writes", target.address)
		attempt.failure.RetryAfter = admission.ShedRetryDelay
	}
	recordAnswers(groups, attempt)
	remote.request = nil // A Batcher counts the memory of finished operations as free.
	// An unavailable shard fails only its operations. A node that fails the whole
	// request, as an isolated one does, would fail the next too.
	if attempt.failure != nil && attempt.failure.Code == Unavailable && ctx.Err() == nil {
		remote.target.markDown()
	}
	for index, state := range remote.operations {
		if failure := attempt.getOperationFailure(index); failure != nil {
			state.mayBeApplied = state.mayBeApplied || failure.Code == OutcomeUnknown
			state.failure = selectFailure(ctx, state.failure, failure)
		} else if state.result == nil {
			state.result = attempt.response.Results[index]
		}
	}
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
