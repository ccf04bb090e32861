// Package discovery finds other nodes by their addresses: a cluster for an empty node
// to join, members that have moved, and incarnations that have replaced a node's own.
package discovery

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// ErrJoinRefused reports that the cluster will not admit this node, such as
// when a live node has its name. Restarting does not help.
var ErrJoinRefused = errors.New("the cluster refused the node")

// Member is the node for which a Discoverer works. Its states are nil until it has joined a cluster.
type Member interface {
	GetState() *metadata.State
	GetEncodedState() *metadata.EncodedState
	GetAcceptedState() *metadata.State
	GetIdentity() identity.Identity
	GetHost() *host.Host
	CheckAttached() error
	HasLeaderContact() bool
	AdoptBytes(ctx context.Context, data []byte) error
}

// SavedResults is the node's knowledge of whether its cluster may lack saved results of idempotency keys.
type SavedResults interface {
	HasUnverifiedResults() bool
	// MarkUnverifiedResults is durable.
	MarkUnverifiedResults() error
}

// Config configures a Discoverer. cluster.Config describes the fields that it shares.
type Config struct {
	Self               metadata.Node
	Join               []string
	Former             *metadata.FormerMembership
	LookupHost         func(ctx context.Context, name string) ([]string, error)
	Transport          *transport.Transport
	Logger             *slog.Logger
	PollInterval       time.Duration
	OnSuccessor        func(peer identity.Identity)
	SuccessorAddresses []string
	SavedResults       SavedResults
	// Fail stops the node, and returns its argument.
	Fail func(error) error
}

// Discoverer finds a cluster to join, the members' addresses, and successors. It is safe for concurrent use.
type Discoverer struct {
	config   Config
	member   Member
	lifetime context.Context

	addresses addressBook
	// resolvedSeeds holds the addresses of the names in Config.Join, or nil.
	resolvedSeeds atomic.Pointer[[]string]
	successor     atomic.Pointer[successorContact]
	newerNode     atomic.Pointer[newerNode]
	// rejoinError is why the last attempt of a node with Config.Former has failed, or nil.
	rejoinError atomic.Pointer[error]
	// refusedCallers holds the addresses of callers that may be lost nodes of the previous release.
	refusedCallers chan string
	// lastDiscoveryWarning is when a failed discovery was last considered for a warning.
	lastDiscoveryWarning atomic.Pointer[time.Time]
}

// New returns a Discoverer that works until lifetime ends.
func New(lifetime context.Context, member Member, config Config) *Discoverer {
	d := &Discoverer{
		config: config, member: member, lifetime: lifetime, refusedCallers: make(chan string, maxRefusedCallerCount),
	}
	config.Transport.WatchPreviousReleaseRefusals(d.noteRefusedCaller)
	return d
}

// Run does the background work, and returns once the lifetime has ended.
func (d *Discoverer) Run() {
	var loops sync.WaitGroup
	loops.Go(d.runDiscoveryLoop)
	loops.Go(d.runSuccessorLoop)
	loops.Go(d.runRefusedCallerLoop)
	if d.config.LookupHost != nil {
		loops.Go(d.runResolverLoop)
	}
	loops.Wait()
}

func (d *Discoverer) getClientByAddress(address string) peerpb.ClusterClient {
	return peerpb.NewClusterClient(d.config.Transport.GetConnectionByAddress(address))
}
