package routing

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// leaderCheckDelay is how long a call runs, and its leader is silent, before its shards are
	// watched for a new leader. No election ends sooner.
	leaderCheckDelay    = 200 * time.Millisecond
	leaderCheckInterval = 25 * time.Millisecond
	// A call ends after leaderCallTimeout, or after commitsPerCall times the leader's latest commit if that is longer,
	// up to maxLeaderCallTimeout. A write may wait for the entries before its own.
	leaderCallTimeout, maxLeaderCallTimeout = 5 * time.Second, 20 * time.Second
	commitsPerCall                          = 4
	// leaderIdleInterval without a reply makes a leader's liveness doubtful.
	leaderIdleInterval = 250 * time.Millisecond
	// formerLeaderTimeout is how long a call that cannot be repeated outlasts its node's leadership.
	formerLeaderTimeout = time.Second
)

// LeaderCall is one call to the node that leads Shards.
type LeaderCall struct {
	Shards []*Shard
	// Repeatable calls are abandoned as soon as one shard has lost its leader.
	// Others continue while they can still settle the outcome for any shard.
	Repeatable bool
}

// CallLeader runs send on the calling goroutine, through another member if the
// leader does not answer this node. If it is slow, its context ends once other
// leaders or a better path are known, or after a timeout. The error is Unavailable if
// the call certainly had no effect, and OutcomeUnknown if it may have had one,
// unless the node itself reported another code.
func (r *Router) CallLeader(
	ctx context.Context, call LeaderCall, send func(context.Context, peerpb.DataClient) error,
) *apierror.Error {
	node := call.Shards[0].Leader
	if err := ctx.Err(); err != nil {
		return apierror.From(err, apierror.Unavailable)
	}
	client, relay := r.GetClient(node), r.findRelay(call.Shards[0])
	if relay != 0 {
		client = peerpb.NewDataClient(r.transport.GetRelayedConnection(relay, node))
		r.markSuspect(node) // Its probes notice when the direct path works again.
	}
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	health := r.getHealth(node)
	var isSent atomic.Bool
	timer := time.AfterFunc(leaderCheckDelay, func() {
		r.waitForOtherRoute(callContext, call, relay != 0)
		// A leader that handed over its shards still reports the results of the entries that it logged.
		if !call.Repeatable && isSent.Load() && !health.failedProbe.Load() {
			concurrent.Sleep(callContext, formerLeaderTimeout)
		}
		cancel()
	})
	defer timer.Stop()
	// A call to a paused node has an unknown outcome. If it cannot be repeated, a
	// probe takes that risk in its place.
	if !call.Repeatable && node != r.self && health.lastLeaderReply.getAge() > leaderIdleInterval &&
		!r.joinLeaderProbe(callContext, node, relay, client) {
		return apierror.New(apierror.Unavailable, "node %s, the last known leader, does not respond",
			r.GetTable().GetNodeName(node))
	}
	isSent.Store(true)
	err := send(callContext, client)
	if err == nil {
		health.lastLeaderReply.setToNow()
		return nil
	}
	code := apierror.OutcomeUnknown
	if transport.WasNotSent(err) {
		code = apierror.Unavailable
	}
	cause := *apierror.From(err, code)
	if ctx.Err() == nil && node != r.self && cause.Code != apierror.Overloaded {
		r.markSuspect(node)
	}
	cause.Message = "the call to node " + r.GetTable().GetNodeName(node) + " failed: " + cause.Message
	return &cause
}

// GetLeaderConnection returns the path of CallLeader to the leader of shard, for a service other than Data.
func (r *Router) GetLeaderConnection(shard *Shard) grpc.ClientConnInterface {
	if relay := r.findRelay(shard); relay != 0 {
		return r.transport.GetRelayedConnection(relay, shard.Leader)
	}
	return r.transport.GetConnection(shard.Leader)
}

// findRelay returns a voter that may reach the shard's leader if this node
// cannot, or 0.
func (r *Router) findRelay(shard *Shard) transport.NodeID {
	if shard.Leader == r.self || !r.getHealth(shard.Leader).failedProbe.Load() {
		return 0
	}
	relays := slices.DeleteFunc(slices.Clone(shard.Voters), func(node transport.NodeID) bool {
		return node == r.self || r.getHealth(node).failedProbe.Load()
	})
	if len(relays) == 0 {
		return 0
	}
	return relays[rand.IntN(len(relays))]
}

// joinLeaderProbe is probeLeader, but concurrent calls on one path share a probe. A report lists every replica
// of node, so a probe for each shard would take memory quadratic in the shard count.
func (r *Router) joinLeaderProbe(ctx context.Context, node, relay transport.NodeID, client peerpb.DataClient) bool {
	probe := func() (any, error) { return r.probeLeader(r.probes.Context(), node, relay != 0, client), nil }
	select {
	case result := <-r.leaderProbes.DoChan(fmt.Sprint(uint64(node), uint64(relay)), probe):
		return result.Val.(bool)
	case <-ctx.Done():
		return false
	}
}

// probeLeader reports whether node answers through client.
func (r *Router) probeLeader(ctx context.Context, node transport.NodeID, isRelayed bool, client peerpb.DataClient) bool {
	if !isRelayed {
		return r.fetchReport(ctx, node)
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := client.GetReport(ctx, &peerpb.GetReportRequest{})
	return err == nil
}

// waitForOtherRoute asks for reports only while the leader is silent. In an overload every call is slow,
// so each node would otherwise poll all others. See journal/many-processes.md.
func (r *Router) waitForOtherRoute(ctx context.Context, call LeaderCall, isRelayed bool) {
	health := r.getHealth(call.Shards[0].Leader)
	for start := time.Now(); time.Since(start) < health.getCallTimeout(); {
		table, changedCount := r.GetTable(), 0
		for _, called := range call.Shards {
			if shard := table.FindShard(called.Range.First); hasLostLeader(called, shard, health) {
				changedCount++
			} else if health.getSilence() >= leaderCheckDelay {
				r.RefreshShard(shard)
			}
		}
		hasOtherRoute := changedCount > 0 || !isRelayed && r.findRelay(call.Shards[0]) != 0
		if changedCount == len(call.Shards) || hasOtherRoute && call.Repeatable || !concurrent.Sleep(ctx, leaderCheckInterval) {
			return
		}
	}
}

// hasLostLeader reports whether the leader of called, whose node has health, has another successor in current than
// the one to which it would hand over while healthy. After such a handover it still answers the calls in progress.
// Abandoning them would turn each refusal of their retries into OutcomeUnknown.
func hasLostLeader(called, current *Shard, health *nodeHealth) bool {
	isHandover := current.Leader == current.preferredLeader && !health.failedProbe.Load() && !health.isSlow.Load()
	return current.Leader != called.Leader && current.Term > called.Term && !isHandover
}

// getCallTimeout does not grow while the node commits nothing, or does not answer.
func (h *nodeHealth) getCallTimeout() time.Duration {
	if h.failedProbe.Load() {
		return leaderCallTimeout
	}
	commitDuration := time.Duration(min(h.commitMillis.Load(), uint64(maxLeaderCallTimeout.Milliseconds()))) * time.Millisecond
	return min(max(commitsPerCall*commitDuration, leaderCallTimeout), maxLeaderCallTimeout)
}

// CheckRouteChanged reports whether the table has a better route than failed,
// so that a retry need not wait. Otherwise it starts looking for one.
func (r *Router) CheckRouteChanged(failed *Shard) bool {
	shard := r.GetTable().FindShard(failed.Range.First)
	if shard.Leader != failed.Leader || shard.Range != failed.Range {
		return true
	}
	r.RefreshShard(shard)
	return false
}

// ShardStep makes one call to the leader of the shard that has exactly keyRange.
// It reports whether the shard needs no further call.
type ShardStep func(
	ctx context.Context, client peerpb.DataClient, keyRange record.Range,
) (done bool, refusal *peerpb.Refusal, err error)

// StepShards repeats step on every shard in keyRange, concurrently, until it is
// done. The ranges that are done partition keyRange, whatever splits happen. A
// failed step is repeated if shouldRetry agrees. Both run concurrently.
func (r *Router) StepShards(
	ctx context.Context, keyRange record.Range, step ShardStep, shouldRetry func(*apierror.Error) bool,
) error {
	for failureCount := 0; ; {
		shards := r.GetTable().FindOverlapping(keyRange)
		if len(shards) > 1 {
			failures := make([]error, len(shards))
			concurrent.RunParallel(len(shards), func(i int) {
				failures[i] = r.StepShards(ctx, shards[i].Range, step, shouldRetry)
			})
			return errors.Join(failures...)
		}
		shard := &shards[0]
		done, err := r.stepShard(ctx, shard, step)
		if err == nil {
			if done {
				return nil
			}
			failureCount = 0
			continue
		}
		changed := r.CheckRouteChanged(shard)
		if !shouldRetry(err) || ctx.Err() != nil || !concurrent.Sleep(ctx, err.RetryAfter) ||
			!changed && !WaitBeforeRetry(ctx, failureCount+2) {
			return NewShardError(shard.ID, err)
		}
		failureCount++
	}
}

func (r *Router) stepShard(ctx context.Context, shard *Shard, step ShardStep) (bool, *apierror.Error) {
	var done bool
	var refusal *peerpb.Refusal
	cause := r.CallLeader(ctx, LeaderCall{Shards: []*Shard{shard}},
		func(ctx context.Context, client peerpb.DataClient) (err error) {
			done, refusal, err = step(ctx, client, shard.Range)
			return err
		})
	if cause == nil && refusal != nil {
		r.ApplyHints(refusal.Shards...)
		cause = GetRefusalError(refusal)
	}
	return done, cause
}

// NewShardError returns cause with the ID of the shard that it concerns.
func NewShardError(shardID uint64, cause *apierror.Error) *apierror.Error {
	prefix := fmt.Sprintf("shard %d: ", shardID)
	err := apierror.New(cause.Code, "%s%s", prefix, strings.TrimPrefix(cause.Message, prefix))
	err.Reason, err.RetryAfter = cause.Reason, cause.RetryAfter
	return err
}
