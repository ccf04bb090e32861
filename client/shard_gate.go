package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A shard is stalled once maxUnansweredCount attempts have started since it last answered one.
	maxUnansweredCount = 64
	// stalledAttemptCount bounds the further attempts in flight for a stalled shard.
	stalledAttemptCount = 16
	// maxGateWait exceeds the time for which a node holds a write for an unavailable shard.
	maxGateWait = 5 * time.Second
)

// shardGate keeps the writes or reads for a stalled shard in the client. A node holds each of them for seconds, so they
// would take the connections' streams and the nodes' request memory from those for other shards.
type shardGate struct {
	unansweredCount atomic.Int64
	isProbing       atomic.Bool
	slots           chan struct{}
	// answered is closed and replaced when a stall ends.
	answered atomic.Pointer[chan struct{}]
}

func newShardGate() *shardGate {
	gate := &shardGate{slots: make(chan struct{}, stalledAttemptCount)}
	gate.answered.Store(new(make(chan struct{})))
	return gate
}

func (g *shardGate) isStalled() bool {
	return g != nil && g.unansweredCount.Load() >= maxUnansweredCount
}

func (g *shardGate) recordAnswer() {
	if g.unansweredCount.Load() > 0 && g.unansweredCount.Swap(0) >= maxUnansweredCount {
		close(*g.answered.Swap(new(make(chan struct{}))))
	}
}

// waitForTurn returns the function that ends an attempt once that may start, or nil if the wait ends first.
func (g *shardGate) waitForTurn(ctx context.Context) (release func()) {
	answered := *g.answered.Load()
	if !g.isStalled() {
		return func() {}
	}
	timer := time.NewTimer(maxGateWait)
	defer timer.Stop()
	select {
	case g.slots <- struct{}{}:
		return func() { <-g.slots }
	case <-answered:
		return func() {}
	case <-timer.C:
	case <-ctx.Done():
	}
	return nil
}

// recordAttempt counts an attempt for each shard of groups.
func recordAttempt(groups []*idGroup) {
	gates := make([]*shardGate, 0, 8)
	for _, group := range groups {
		if group.gate != nil && !slices.Contains(gates, group.gate) {
			gates = append(gates, group.gate)
			group.gate.unansweredCount.Add(1)
		}
	}
}

// recordAnswers ends the stall of each shard that has accepted or refused an operation of groups in attempt.
func recordAnswers(groups []*idGroup, attempt writeOutcome) {
	if attempt.failure != nil {
		return
	}
	index := 0
	for _, group := range groups {
		code := attempt.response.Results[index].GetError().GetCode()
		// A node finds an invalid operation without its shard.
		if group.gate != nil && code != Unavailable && code != OutcomeUnknown && code != InvalidArgument {
			group.gate.recordAnswer()
		}
		index += len(group.operations)
	}
}

// separateStalledShards returns the groups of each stalled shard, and the others under nil.
// It returns nil if groups can stay together.
func separateStalledShards(groups []*idGroup) map[*shardGate][]*idGroup {
	if !slices.ContainsFunc(groups, func(group *idGroup) bool { return group.gate.isStalled() }) || getCommonGate(groups) != nil {
		return nil
	}
	// A shard's state may change meanwhile.
	partitions, isStalled := map[*shardGate][]*idGroup{}, map[*shardGate]bool{}
	for _, group := range groups {
		gate := group.gate
		if _, isKnown := isStalled[gate]; !isKnown {
			isStalled[gate] = gate.isStalled()
		}
		if !isStalled[gate] {
			gate = nil
		}
		partitions[gate] = append(partitions[gate], group)
	}
	return partitions
}

// getCommonGate returns nil unless all groups are in one known shard.
func getCommonGate(groups []*idGroup) *shardGate {
	if slices.ContainsFunc(groups, func(group *idGroup) bool { return group.gate != groups[0].gate }) {
		return nil
	}
	return groups[0].gate
}
