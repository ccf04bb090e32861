package cluster

import (
	"context"
	"log/slog"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const recoveryRetryInterval = 50 * time.Millisecond

// recoveryMember is the node for which a Recoverer works.
type recoveryMember interface {
	CheckRunning() error
	CheckAttached() error
	GetHost() *host.Host
	GetState() *State
	GetStoredState() *encodedState
	Refresh(ctx context.Context) (*State, error)
	Update(ctx context.Context, mutate func(*State) error) (*State, error)
	GetIdentity() identity.Identity
	EnterIncarnation(ctx context.Context, previousID uint64, transition identity.Transition) error
	describeUnfinishedCommand(state *State) string
	pollNodes(ctx context.Context, ids []transport.NodeID, asLeader bool) map[transport.NodeID]*peerpb.PollResponse
}

// recoveryConfig configures a Recoverer. cluster.Config describes the fields that it shares.
type recoveryConfig struct {
	Self          Node
	Transport     *transport.Transport
	Discoverer    *Discoverer
	Logger        *slog.Logger
	LocalData     peerpb.DataServer
	ExtractShards func(*peerpb.ExtractShardsRequest) error
}

// Recoverer coordinates the commands recover and fork, and serves those of other nodes. It is safe for concurrent use.
type Recoverer struct {
	config recoveryConfig
	member recoveryMember
}

// newRecoverer registers the peer service with config.Transport.
func newRecoverer(member recoveryMember, config recoveryConfig) *Recoverer {
	c := &Recoverer{config: config, member: member}
	config.Transport.RegisterService(&peerpb.Recovery_ServiceDesc, &recoveryService{recoverer: c})
	return c
}

func serveRecoveryCall[Request, Response any](
	ctx context.Context, c *Recoverer, request *Request, handler func(context.Context, *Request) (*Response, error),
) (*Response, error) {
	if err := c.member.CheckRunning(); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}
