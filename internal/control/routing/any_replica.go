package routing

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const maxReplicaProbeFailures = 2

// GetConnection returns a connection to the peer services of node, which may be
// this node.
func (r *Router) GetConnection(node transport.NodeID) grpc.ClientConnInterface {
	return r.transport.GetConnection(node)
}

// CallAnyReplica calls the nodes of shard one at a time, until one serves the
// call. It starts with this node and ends with the suspects. Each call has timeout,
// and ends sooner if its node answers no probe.
// It returns nil on success, and otherwise the failure of every node.
func (r *Router) CallAnyReplica(ctx context.Context, shard *Shard, timeout time.Duration, call func(
	context.Context, transport.NodeID,
) (*peerpb.Refusal, error)) []*apierror.Error {
	getRank := func(node transport.NodeID) int {
		switch {
		case r.isSuspect(node):
			return 2
		case node == r.self:
			return 0
		default:
			return 1
		}
	}
	nodes := slices.Clone(shard.ListNodes())
	if len(nodes) == 0 {
		return []*apierror.Error{apierror.New(apierror.Unavailable, "no replica is known")}
	}
	slices.SortStableFunc(nodes, func(a, b transport.NodeID) int { return getRank(a) - getRank(b) })
	var failures []*apierror.Error
	for _, node := range nodes {
		callContext, cancel := context.WithTimeout(ctx, timeout)
		timer := time.AfterFunc(probeTimeout, func() {
			r.WaitUntilUnresponsive(callContext, node, maxReplicaProbeFailures)
			cancel()
		})
		start := time.Now()
		refusal, err := call(callContext, node)
		timer.Stop()
		cancel()
		if err == nil {
			r.checkSlowness(node, time.Since(start))
		}
		if err == nil && refusal == nil {
			return nil
		}
		failure := GetRefusalError(refusal)
		if err != nil {
			failure = apierror.From(err, apierror.Unavailable)
		}
		r.ApplyHints(refusal.GetShards()...)
		if failure.Code == apierror.Unavailable && err != nil && ctx.Err() == nil && node != r.self {
			r.markSuspect(node)
		}
		failures = append(failures, failure)
	}
	return failures
}
