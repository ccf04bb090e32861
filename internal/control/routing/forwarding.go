package routing

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// IsHealthy reports whether node is known, and reads do not avoid it.
func (r *Router) IsHealthy(node transport.NodeID) bool { return node != 0 && !r.isSuspect(node) }

// HasUnreachableShard reports whether all voters of some shard have failed this node's latest probes.
func (r *Router) HasUnreachableShard() bool {
	mayAnswer := func(node transport.NodeID) bool { return !r.isSuspect(node) || !r.getHealth(node).failedProbe.Load() }
	return r.suspectCount.Load() > 0 && slices.ContainsFunc(r.GetTable().Shards, func(shard Shard) bool {
		return len(shard.Voters) > 0 && !slices.ContainsFunc(shard.Voters, mayAnswer)
	})
}

// GetTurns returns the turns that node announces.
func (r *Router) GetTurns(ctx context.Context, node transport.NodeID) (*peerpb.GetTurnsResponse, error) {
	return peerpb.NewForwardingClient(r.transport.GetConnection(node)).GetTurns(ctx, &peerpb.GetTurnsRequest{})
}

// ForwardQuery sends request to node. A query that takes much longer than typicalLatency may be expensive, and a hedge
// would double its cost. So the call continues while node answers probes, and otherwise fails and makes it a suspect.
func (r *Router) ForwardQuery(
	ctx context.Context, node transport.NodeID, request *peerpb.ForwardQueryRequest, typicalLatency time.Duration,
) (*peerpb.ForwardQueryResponse, error) {
	client := peerpb.NewForwardingClient(r.transport.GetConnection(node))
	interval := min(max(silenceInterval, 3*typicalLatency), probeTimeout)
	callContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(interval, func() {
		defer cancel()
		for probeCoordinator(callContext, client, interval) {
			concurrent.Sleep(callContext, interval)
		}
	}).Stop()
	response, err := client.ForwardQuery(callContext, request)
	isSilent := callContext.Err() != nil
	if err != nil && ctx.Err() == nil && (isSilent || status.Code(err) == codes.Unavailable) {
		r.markSuspect(node)
	}
	return response, err
}

func probeCoordinator(ctx context.Context, client peerpb.ForwardingClient, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := client.ForwardQuery(ctx, &peerpb.ForwardQueryRequest{})
	return err == nil
}
