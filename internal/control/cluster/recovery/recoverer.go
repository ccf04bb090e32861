// Package recovery implements the commands recover and fork, which continue
// a cluster in a new incarnation from some of its nodes. They need no leader.
package recovery

import (
	"context"
	"log/slog"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const retryInterval = 50 * time.Millisecond

// Member is the node for which a Recoverer works.
type Member interface {
	CheckRunning() error
	CheckAttached() error
	GetHost() *host.Host
	GetState() *metadata.State
	GetStoredState() *metadata.EncodedState
	Refresh(ctx context.Context) (*metadata.State, error)
	Update(ctx context.Context, mutate func(*metadata.State) error) (*metadata.State, error)
	GetIdentity() identity.Identity
	EnterIncarnation(ctx context.Context, previousID uint64, transition identity.Transition) error
	DescribeUnfinishedCommand(state *metadata.State) string
	PollNodes(ctx context.Context, ids []transport.NodeID, asLeader bool) map[transport.NodeID]*peerpb.PollResponse
	PollNodesWithin(
		ctx context.Context, timeout time.Duration, ids []transport.NodeID, asLeader bool,
	) map[transport.NodeID]*peerpb.PollResponse
}

// Config configures a Recoverer. cluster.Config describes the fields that it shares.
type Config struct {
	Self          metadata.Node
	Transport     *transport.Transport
	Discoverer    *discovery.Discoverer
	Logger        *slog.Logger
	LocalData     peerpb.DataServer
	ExtractShards func(*peerpb.ExtractShardsRequest) error
}

// Recoverer coordinates the commands recover and fork, and serves those of other nodes. It is safe for concurrent use.
type Recoverer struct {
	config Config
	member Member
}

// New registers the peer service with config.Transport.
func New(member Member, config Config) *Recoverer {
	c := &Recoverer{config: config, member: member}
	config.Transport.RegisterService(&peerpb.Recovery_ServiceDesc, &recoveryService{recoverer: c})
	return c
}
