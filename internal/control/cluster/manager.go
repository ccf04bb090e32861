// Package cluster maintains the metadata of a cluster: its members, schema,
// placement and purge jobs.
//
// A small Raft group replicates the metadata as a compare-and-swap register.
// Every node keeps a durable copy, so that shards restart and serve without that
// group. Its leader distributes each version, polls the nodes, and runs package
// placement.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/cluster/recovery"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	defaultReplaceAfter = 15 * time.Minute
	defaultPollInterval = time.Second
	// callTimeout bounds one attempt of a call to another node.
	callTimeout = time.Second
	// updateTimeout bounds an update made in the background.
	updateTimeout = 5 * time.Second
)

var (
	// ErrDecommissioned reports that this node has left the cluster for good.
	ErrDecommissioned = errors.New("the node was decommissioned")
	// ErrRetired is the replica.ErrStaleDisk of a node ID without which the cluster has continued.
	ErrRetired = fmt.Errorf("%w", replica.ErrStaleDisk)
)

// Config connects a Manager to the rest of its node.
type Config struct {
	FS        vfs.FS
	Directory string
	// Self describes this node. Decommissioning and Copyset are ignored.
	Self metadata.Node
	// Join lists peer addresses. It may name this node and nodes that are down.
	Join []string
	// MovedFrom declares that this node has left the given peer address for that of Self.
	MovedFrom string
	// Former, if not nil, is from the data that this node has set aside by itself, and restricts its join.
	// The members in it extend Join for as long as they are in its incarnation.
	Former *metadata.FormerMembership
	// LookupHost resolves the names in Join. If it is nil, each name is one node.
	LookupHost func(ctx context.Context, name string) ([]string, error)
	Transport  *transport.Transport
	Logger     *slog.Logger
	// GetMaxStateBytes, if not nil, returns the size of the largest encoded state that this node's disk can store now.
	GetMaxStateBytes func() int
	// LocalData provides this node's report. It is called only after OnState.
	LocalData peerpb.DataServer
	// OnState is called serially, with the stored state during Start and with
	// each newer one, before GetState returns it. It must not call Refresh or
	// Update. An error goes to OnFailure.
	OnState func(*metadata.State) error
	// BootstrapShard creates an empty initial replica durably and starts its
	// group, unless the node has the replica. It is called after OnState, only on
	// the nodes that init assigned, and never again once all calls have succeeded.
	// GetState returns nil until then, and the node must refuse snapshots.
	BootstrapShard func(id uint64, keyRange record.Range, initial membership.AppliedState) error
	// ExtractShards divides a local replica during a recovery.
	ExtractShards func(*peerpb.ExtractShardsRequest) error
	// OnFailure is called at most once, and must not wait for Close. The error
	// matches ErrRetired, ErrDecommissioned or ErrJoinRefused. Any other error is an I/O error or a callback's.
	OnFailure func(error)
	// PostponesFinalization keeps the cluster from finalizing an upgrade by itself, also after this node has left.
	PostponesFinalization bool
	// RequireCurrentRelease durably makes the previous release refuse this node's data directory.
	RequireCurrentRelease func() error
	// OnSuccessor is called at each contact with an incarnation that has given this node up. It must not wait for Close.
	OnSuccessor func(peer identity.Identity)
	// SuccessorAddresses are those at which an earlier process has had such a contact.
	SuccessorAddresses []string
	// OnIncarnation, which may be nil, is called once a recovery or a fork has stored its incarnation on this node.
	OnIncarnation func() error
	// SavedResults may be nil.
	SavedResults discovery.SavedResults
	// ReplaceAfter is how long a node stays down before its replicas are
	// re-created. 0 means 15 minutes.
	ReplaceAfter time.Duration
	// PollInterval is how often the metadata leader polls an idle cluster. 0
	// means one second.
	PollInterval time.Duration
}

// Manager is a node's interface to the cluster metadata. It is safe for
// concurrent use. Errors that reach clients are *apierror.Error.
type Manager struct {
	config Config
	// host is set by Start, before isStarted.
	host      *host.Host
	isStarted atomic.Bool

	localCopy localCopy
	// register is this node's replica of the metadata group, or nil.
	register atomic.Pointer[register]
	// registerChanged wakes runRegisterLoop.
	registerChanged chan struct{}
	// schemaAwaited wakes runSchemaDiscoveryLoop.
	schemaAwaited chan struct{}
	publisher     publisher
	postponements postponements
	// incarnation changes only under localCopy.mutex.
	incarnation atomic.Pointer[localIncarnation]
	discoverer  *discovery.Discoverer
	recoverer   *recovery.Recoverer

	// targetMutex keeps applyTargets from passing on an earlier state after a later one.
	targetMutex sync.Mutex
	// leaderHint is the node last known to lead the metadata group.
	leaderHint atomic.Uint64
	// lastLeaderContact is when that leader last polled this node.
	lastLeaderContact atomic.Pointer[time.Time]
	// updateToken admits one Update at a time, so that they do not conflict.
	updateToken chan struct{}
	// refreshSlots has an element for each Refresh that is exchanging states.
	refreshSlots chan struct{}
	// refreshCount is the number of those exchanges that have begun, and lastRefresh is the last to succeed.
	refreshCount atomic.Uint64
	lastRefresh  atomic.Pointer[refreshResult]
	// adoptionToken admits one goroutine of AdoptBytes at a time, so that a hung disk does not accumulate them.
	adoptionToken chan struct{}

	lifetime    context.Context
	cancel      context.CancelFunc
	loops       sync.WaitGroup
	failureOnce sync.Once
}

// Open loads the stored state and registers the peer service. Its error may
// match safefile.ErrCorrupt.
func Open(config Config) (*Manager, error) {
	if err := metadata.ValidateNode(config.Self); err != nil {
		return nil, err
	}
	if err := safefile.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	// The previous process may have stopped between a file's rename and this sync.
	if err := safefile.SyncDirectory(config.FS, config.Directory); err != nil {
		return nil, err
	}
	config.ReplaceAfter = cmp.Or(config.ReplaceAfter, defaultReplaceAfter)
	config.PollInterval = cmp.Or(config.PollInterval, defaultPollInterval)
	m := &Manager{config: config, registerChanged: make(chan struct{}, 1), updateToken: make(chan struct{}, 1)}
	m.refreshSlots = make(chan struct{}, maxRefreshCount)
	m.schemaAwaited = make(chan struct{}, 1)
	m.adoptionToken = make(chan struct{}, 1)
	if err := errors.Join(m.loadLocalCopy(), m.loadRegister(), m.loadPostponements()); err != nil {
		return nil, err
	}
	m.lifetime, m.cancel = context.WithCancel(context.Background())
	m.discoverer = discovery.New(m.lifetime, m, discovery.Config{
		Self: config.Self, Join: config.Join, Former: config.Former, LookupHost: config.LookupHost,
		Transport: config.Transport, Logger: config.Logger, PollInterval: config.PollInterval,
		OnSuccessor: config.OnSuccessor, SuccessorAddresses: config.SuccessorAddresses,
		SavedResults: config.SavedResults, Fail: m.fail,
	})
	m.recoverer = recovery.New(m, recovery.Config{
		Self: config.Self, Transport: config.Transport, Discoverer: m.discoverer, Logger: config.Logger,
		LocalData: config.LocalData, ExtractShards: config.ExtractShards,
	})
	config.Transport.RegisterOpenService(&peerpb.Cluster_ServiceDesc, &service{manager: m},
		peerpb.Cluster_Discover_FullMethodName, peerpb.Cluster_Identify_FullMethodName, peerpb.Cluster_Join_FullMethodName)
	return m, nil
}

// Start delivers the stored state, starts the stored metadata replica, and
// begins background work. From then on the Manager keeps the transport's
// addresses and the targets of host's groups up to date, and removes leftover
// replicas.
func (m *Manager) Start(host *host.Host) error {
	m.host = host
	if err := m.checkLineage(); err != nil {
		return err
	}
	if stored := m.register.Load(); stored != nil {
		if err := m.startRegister(stored); err != nil {
			return err
		}
	}
	if err := m.deliverStoredState(); err != nil {
		return err
	}
	m.isStarted.Store(true)
	for _, loop := range []func(){
		m.runRegisterLoop, m.runTargetLoop, m.discoverer.Run, m.runDescriptorLoop, m.runPublishLoop, m.runControlLoop,
		m.runReservationLoop, m.runFinalizationLoop, m.runAnnouncedSchemaLoop, m.runPostponementLoop, m.runHistoryCheckLoop,
		m.runSchemaDiscoveryLoop, m.runStampComparisonLoop,
	} {
		m.loops.Go(loop)
	}
	return nil
}

// Close stops the background work. No callback runs after it returns.
func (m *Manager) Close() {
	m.cancel()
	m.loops.Wait()
	m.localCopy.close()
}

// GetState returns the local copy of the state, or nil until this node is in an
// initialized cluster.
func (m *Manager) GetState() *metadata.State {
	if current := m.localCopy.current.Load(); current != nil {
		return current.State
	}
	return nil
}

// GetEncodedState is GetState with the bytes that nodes exchange.
func (m *Manager) GetEncodedState() *metadata.EncodedState { return m.localCopy.current.Load() }

// GetStoredState returns the newer of the local copy and the metadata replica's state. The node must be in a cluster.
func (m *Manager) GetStoredState() *metadata.EncodedState {
	newest := m.GetEncodedState()
	if stored := m.register.Load(); stored != nil && stored.value.Load().state.Version > newest.Version {
		return stored.value.Load().state
	}
	return newest
}

// GetHost returns the argument of Start.
func (m *Manager) GetHost() *host.Host { return m.host }

// GetDiscoverer returns what this node knows of nodes outside its metadata.
func (m *Manager) GetDiscoverer() *discovery.Discoverer { return m.discoverer }

// Recover continues the groups that have lost their majority, in a successor of the cluster's incarnation.
func (m *Manager) Recover(ctx context.Context, request *lagboundv1.RecoverRequest) (*lagboundv1.RecoverResponse, error) {
	return m.recoverer.Recover(ctx, request)
}

// Fork makes the copies that wait at unrecorded addresses an independent cluster.
func (m *Manager) Fork(ctx context.Context, omittedNames []string) error {
	return m.recoverer.Fork(ctx, omittedNames)
}

// IsLeader reports whether this node leads the metadata group, and so runs the
// cluster-wide jobs. Two nodes may briefly both believe so.
func (m *Manager) IsLeader() bool {
	group := m.getMetadataGroup()
	return group != nil && group.GetStatus().IsLeader && m.GetState() != nil && !m.isDetached()
}

func (m *Manager) getMetadataGroup() *host.Group {
	if !m.isStarted.Load() {
		return nil
	}
	return m.host.GetGroup(metadata.MetadataGroup)
}

func (m *Manager) getStateVersion() uint64 {
	if state := m.GetState(); state != nil {
		return state.Version
	}
	return 0
}

func (m *Manager) getClient(node transport.NodeID) peerpb.ClusterClient {
	return peerpb.NewClusterClient(m.config.Transport.GetConnection(node))
}

func (m *Manager) getClientByAddress(address string) peerpb.ClusterClient {
	return peerpb.NewClusterClient(m.config.Transport.GetConnectionByAddress(address))
}

// fail reports an error that the node cannot continue after, and returns it.
func (m *Manager) fail(err error) error {
	m.failureOnce.Do(func() { m.config.OnFailure(fmt.Errorf("node %s: %w", m.config.Self.Name, err)) })
	return err
}
