package shard

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/replication/host"
)

// barrierTimeout outlasts an election, after which another replica is asked.
const barrierTimeout = 1500 * time.Millisecond

var (
	errNoGroup = errors.New("the replica is starting or was removed")
	errBehind  = errors.New("the shard has no leader with a majority, or this replica is behind it")
)

// ReadBarrier returns once the store holds every write that was acknowledged
// before the call. It returns a sequence at or above those writes.
func (r *Replica) ReadBarrier(ctx context.Context) (uint64, error) {
	result := PassBarriers(ctx, []*Replica{r}, BarrierRequest{Since: time.Now()})[0]
	return result.Sequence, result.Err
}

// BarrierResult is the outcome of one replica's read barrier.
type BarrierResult struct {
	// Sequence is at or above the writes that the barrier covers. It may be 0 for a request with Keys.
	Sequence uint64
	Err      error
	joined   host.Barrier
}

// BarrierRequest describes the read barriers of one request.
type BarrierRequest struct {
	// Since is when the request began.
	Since time.Time
	// IsDeferrable lets a busy node delay the barriers briefly, which saves CPU.
	IsDeferrable bool
	// Keys, unless nil, are the concatenated keys of the only records that the request reads.
	// It then waits for no entry that changes only other records.
	Keys []byte
	// isProbe includes replicas that are not connected.
	isProbe bool
}

func joinBarriers(replicas []*Replica, request BarrierRequest) []BarrierResult {
	results, areSent := make([]BarrierResult, len(replicas)), true
	for i, replica := range replicas {
		if group := replica.getGroup(); group == nil {
			results[i].Err = fmt.Errorf("shard %d: %w", replica.id, errNoGroup)
		} else if err := replica.checkContent(); err != nil && !request.isProbe {
			results[i].Err = fmt.Errorf("shard %d: %w", replica.id, err)
		} else if !request.isProbe && !replica.freshness.isConnected.Load() {
			results[i].Err = fmt.Errorf("shard %d: %w", replica.id, errBehind)
		} else {
			joined, isSent := group.JoinBarrier(request.Since)
			results[i].joined, areSent = joined, areSent && isSent
		}
	}
	if !areSent {
		replicas[0].set.config.Host.SendBarriers(request.Since, request.IsDeferrable)
	}
	return results
}

// StartBarriers sends the barriers that PassBarriers for the same request will need.
func StartBarriers(replicas []*Replica, request BarrierRequest) {
	for _, result := range joinBarriers(replicas, request) {
		if result.Err == nil {
			result.joined.Leave()
		}
	}
}

// PassBarriers returns once the store holds every write to the replicas that was
// acknowledged before request.Since. Their barriers share one round of messages.
func PassBarriers(ctx context.Context, replicas []*Replica, request BarrierRequest) []BarrierResult {
	results := joinBarriers(replicas, request)
	if slices.ContainsFunc(results, func(result BarrierResult) bool { return result.Err == nil && !result.joined.IsDone() }) {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, barrierTimeout)
		defer cancel()
	}
	for i, replica := range replicas {
		replica.completeBarrier(ctx, &results[i], request)
	}
	return results
}

// completeBarrier waits for a result of joinBarriers.
func (r *Replica) completeBarrier(ctx context.Context, result *BarrierResult, request BarrierRequest) {
	if result.Err != nil {
		return
	}
	var isComplete bool
	if isComplete, result.Err = r.waitForBarrier(ctx, result.joined, request); !isComplete {
		return
	}
	result.Sequence = r.GetState().Sequence
	spacing := r.getBarrierInterval() / 2
	if request.isProbe {
		// One probe of each barrier interval is kept.
		spacing = min(spacing, r.getBarrierInterval()-r.set.getProbeInterval())
	}
	r.freshness.add(barrier{request.Since, result.Sequence}, spacing)
}

// waitForBarrier returns without an error if the store is current for request, and isComplete if it is for all records.
func (r *Replica) waitForBarrier(
	ctx context.Context, joined host.Barrier, request BarrierRequest,
) (isComplete bool, err error) {
	if request.Keys != nil && joined.WaitForReadIndex(ctx) && r.unapplied.areKeysCurrent(joined, request.Keys) {
		joined.Leave()
		return false, nil
	}
	if _, err = joined.Wait(ctx); err == nil {
		return true, nil
	}
	undecided, isStalled := errors.AsType[*host.UndecidedError](err)
	if !isStalled {
		return false, fmt.Errorf("shard %d: %w: %w", r.id, errBehind, err)
	}
	if isComplete, err = r.checkUndecided(undecided.Undecided, request); err != nil {
		return false, fmt.Errorf("shard %d: %w: %w", r.id, undecided, err)
	}
	return isComplete, nil
}
