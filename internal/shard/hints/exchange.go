// Package hints carries neighbor hints from the builder of each shard's leader
// to the builders of its followers. Delivery is best effort: a follower repeats
// the search for a hint that is lost or late.
package hints

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard"
)

// routeInterval is how often the exchange looks at leadership and membership.
const routeInterval = 200 * time.Millisecond

// Exchange is safe for concurrent use.
type Exchange struct {
	peerpb.UnimplementedHintsServer
	transport *transport.Transport
	logger    *slog.Logger
	// builder is nil until Start.
	builder atomic.Pointer[builder.Builder]
	// queuedBytes sums the queues of all senders.
	queuedBytes atomic.Int64
	tasks       *concurrent.Group
}

// New registers an exchange with peers. It refuses all hints until Start.
func New(peers *transport.Transport, logger *slog.Logger) *Exchange {
	e := &Exchange{transport: peers, logger: logger, tasks: concurrent.NewGroup()}
	peerpb.RegisterHintsServer(peers, e)
	return e
}

// Start begins to send the hints of the replicas that lead, and to receive others.
func (e *Exchange) Start(indexBuilder *builder.Builder, replicas *shard.Set) {
	e.builder.Store(indexBuilder)
	e.tasks.Start(func(ctx context.Context) {
		for senders := map[transport.NodeID]*sender{}; ctx.Err() == nil; concurrent.WaitForTick(ctx, routeInterval) {
			senders = e.updateRoutes(ctx, replicas.List(), senders)
		}
	})
}

// Close stops sending.
func (e *Exchange) Close() { e.tasks.Stop() }

// updateRoutes connects each leader's feed to the senders for its followers. It
// returns the senders in use, and stops the others.
func (e *Exchange) updateRoutes(
	ctx context.Context, replicas []*shard.Replica, previous map[transport.NodeID]*sender,
) map[transport.NodeID]*sender {
	senders := map[transport.NodeID]*sender{}
	for _, replica := range replicas {
		var recipients []*sender
		raftStatus := replica.GetRaftStatus()
		for _, member := range raftStatus.Members {
			if !raftStatus.IsLeader || member.Node == e.transport.NodeID() {
				continue
			}
			if previous[member.Node] == nil {
				previous[member.Node] = e.startSender(ctx, member.Node)
			}
			if senders[member.Node] = previous[member.Node]; !senders[member.Node].isSuspended.Load() {
				recipients = append(recipients, senders[member.Node])
			}
		}
		replica.GetFeed().SetHintSink(newSink(recipients))
	}
	for node, unused := range previous {
		if senders[node] == nil {
			unused.cancel()
		}
	}
	return senders
}

func newSink(recipients []*sender) func(builder.Hints) {
	if len(recipients) == 0 {
		return nil
	}
	return func(hints builder.Hints) {
		message := &peerpb.ShardHints{ShardId: hints.ShardID, LastSequence: hints.LastSequence, Hints: hints.Encoded}
		for _, recipient := range recipients {
			recipient.enqueue(message)
		}
	}
}

// SendHints implements peerpb.HintsServer.
func (e *Exchange) SendHints(stream peerpb.Hints_SendHintsServer) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return stream.SendAndClose(&peerpb.SendHintsResponse{})
		}
		if err != nil {
			return err
		}
		indexBuilder := e.builder.Load()
		if indexBuilder == nil {
			return status.Error(codes.Unavailable, "the node has no index yet")
		}
		isPartial := request.GetCoverage() != indexBuilder.GetCoverage()
		for _, hints := range request.GetShards() {
			indexBuilder.ReceiveHints(builder.Hints{
				ShardID: hints.GetShardId(), LastSequence: hints.GetLastSequence(),
				Encoded: hints.GetHints(), IsPartial: isPartial,
			})
		}
	}
}
