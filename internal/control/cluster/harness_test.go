package cluster

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	testTimeout           = 60 * time.Second
	connectionBufferBytes = 64 << 10
)

// testCluster runs nodes with real transports and Raft groups. Nodes advertise
// logical addresses, which the test's dialer resolves to in-memory listeners, so
// that an address survives a restart and parallel tests never reach each other.
// Tests run it under synctest.Test, whose simulated clock lets no timeout expire for lack of CPU time.
type testCluster struct {
	t            *testing.T
	nodes        []*testNode
	replaceAfter time.Duration
	pollInterval time.Duration
	lookupHost   func(context.Context, string) ([]string, error)
	// listeners maps a logical address to its *bufconn.Listener.
	listeners *sync.Map
	// brokenLinks holds the pairs of source and destination addresses whose new connections time out.
	brokenLinks sync.Map
	// dialDelay precedes each successful connection.
	dialDelay time.Duration
}

type testNode struct {
	cluster *testCluster
	self    metadata.Node
	join    []string
	// listenAddress, if set, replaces the peer address as the one that leads to the node.
	listenAddress string
	movedFrom     string
	former        *metadata.FormerMembership
	fs            *vfs.MemFS

	postponesFinalization bool
	// requiresCurrentRelease is set by the first step of a finalization, unless that fails with preparationError.
	requiresCurrentRelease atomic.Bool
	preparationError       atomic.Pointer[error]

	// The remaining fields belong to one run of the node.
	*Manager
	data     *fakeData
	failures chan error
	stop     func()
	// successorID is the last argument of OnSuccessor.
	successorID atomic.Uint64

	// beforeFileOperation, if set at start, precedes each of the Manager's file operations.
	beforeFileOperation func()
	// writeDelays, if set at start, precede each write to a connection that the node dials, by address.
	writeDelays map[string]time.Duration
}

type delayedConnection struct {
	net.Conn
	delay time.Duration
}

func (c delayedConnection) Write(data []byte) (int, error) {
	time.Sleep(c.delay)
	return c.Conn.Write(data)
}

func newTestCluster(t *testing.T, nodeCount int) *testCluster {
	c := &testCluster{t: t, listeners: &sync.Map{}, replaceAfter: time.Hour, pollInterval: 100 * time.Millisecond}
	t.Cleanup(func() {
		for _, node := range c.nodes {
			node.crash()
		}
	})
	for range nodeCount {
		c.addNode()
	}
	return c
}

// addNode returns a stopped node whose only seed is the first node.
func (c *testCluster) addNode() *testNode {
	name := fmt.Sprintf("n%d", len(c.nodes)+1)
	self := metadata.Node{Name: name, PeerAddress: name + ":1", MemoryLimit: 512 << 20, BuildVersion: version.Current}
	node := &testNode{cluster: c, self: self, join: []string{"n1:1"}}
	node.wipe()
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) start() *testCluster {
	for _, node := range c.nodes {
		if node.stop == nil {
			node.start()
		}
	}
	return c
}

func (c *testCluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *testCluster) initialize() *testCluster {
	created, err := c.start().nodes[0].Init(c.newContext(), &lagboundv1.InitRequest{ExpectNodes: uint32(len(c.nodes))})
	require.NoError(c.t, err)
	require.True(c.t, created)
	c.waitUntilSettled()
	return c
}

func (c *testCluster) dial(ctx context.Context, address string) (net.Conn, error) {
	listener, isUp := c.listeners.Load(address)
	if !isUp {
		return nil, fmt.Errorf("nothing listens at %s", address)
	}
	time.Sleep(c.dialDelay)
	return listener.(*bufconn.Listener).DialContext(ctx)
}

func (c *testCluster) listRunningNodes() []*testNode {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node.stop == nil })
}

func (c *testCluster) waitUntil(check func(t *assert.CollectT)) {
	c.t.Helper()
	require.EventuallyWithT(c.t, check, testTimeout, 10*time.Millisecond)
}

// waitUntilSettled waits until the running nodes have the same state, which
// describes them correctly, and they alone hold exactly their target replicas.
func (c *testCluster) waitUntilSettled() (state *metadata.State) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunningNodes()
		state = running[0].GetState()
		require.NotNil(t, state)
		replicaCounts := map[uint64]int{}
		for _, node := range running {
			require.Empty(t, node.failures)
			require.Equal(t, state, node.GetState())
			recorded := state.FindNode(node.self.ID)
			require.NotNil(t, recorded)
			require.Equal(t, node.self.InheritFrom(recorded), *recorded)
			for _, shard := range state.ListGroups() {
				isPresent := node.host.GetGroup(membership.GroupID(shard.ID)) != nil
				require.Equal(t, slices.Contains(shard.Target, node.self.ID), isPresent, "group %d on %s", shard.ID, node.self.Name)
				if isPresent {
					replicaCounts[shard.ID]++
				}
			}
		}
		for _, shard := range state.ListGroups() {
			require.ElementsMatch(t, shard.Target, shard.Members, "group %d", shard.ID)
			require.Len(t, shard.Target, replicaCounts[shard.ID], "group %d", shard.ID)
			require.Empty(t, shard.Learners)
			require.Empty(t, shard.InitialNodes)
			require.Zero(t, shard.SplitID)
			require.NotZero(t, shard.NextReplicaID)
		}
	})
	return state
}

func (c *testCluster) waitForLeader() (leader *testNode) {
	c.waitUntil(func(t *assert.CollectT) {
		running := c.listRunningNodes()
		index := slices.IndexFunc(running, (*testNode).IsLeader)
		require.GreaterOrEqual(t, index, 0)
		leader = running[index]
	})
	return leader
}

// wipe gives a stopped node an empty disk, and so a new ID.
func (n *testNode) wipe() {
	n.fs, n.self.ID = vfs.NewCrashableMem(), transport.NodeID(rand.Uint64()|1)
}

// setDataAside is wipe for a node that does so by itself.
func (n *testNode) setDataAside() {
	n.former = ReadFormerMembership(n.fs, "/cluster", n.self.ID)
	n.former.MovedFrom = n.movedFrom
	n.wipe()
}

func (n *testNode) start() *testNode {
	t := n.cluster.t
	listener := bufconn.Listen(connectionBufferBytes)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", n.self.Name)
	sourceAddress := n.self.PeerAddress
	peers := transport.New(transport.Config{
		NodeID: n.self.ID, Listener: listener, AdvertiseAddress: n.self.PeerAddress, Logger: logger,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if _, isBroken := n.cluster.brokenLinks.Load([2]string{sourceAddress, address}); isBroken {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			connection, err := n.cluster.dial(ctx, address)
			if delay := n.writeDelays[address]; err == nil && delay > 0 {
				connection = delayedConnection{connection, delay}
			}
			return connection, err
		},
	})
	data, failures := &fakeData{fs: n.fs, shards: map[uint64]*fakeShard{}}, make(chan error, 2)
	data.buildVersion = uint32(n.self.BuildVersion)
	peers.RegisterService(&peerpb.Data_ServiceDesc, data)
	peers.RegisterService(&peerpb.Backfill_ServiceDesc, fakeBackfill{})
	var deliveredVersion atomic.Uint64
	var fileSystem vfs.FS = n.fs
	if hook := n.beforeFileOperation; hook != nil {
		fileSystem = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(errorfs.Op) error { hook(); return nil }))
	}
	manager, err := Open(Config{
		FS: fileSystem, Directory: "/cluster", Self: n.self, Join: n.join, Transport: peers, Logger: logger, LocalData: data,
		OnState: func(state *metadata.State) error {
			assert.Greater(t, state.Version, deliveredVersion.Swap(state.Version))
			return nil
		},
		BootstrapShard: data.createShard, OnFailure: func(err error) { failures <- err },
		ReplaceAfter: n.cluster.replaceAfter, PollInterval: n.cluster.pollInterval, LookupHost: n.cluster.lookupHost,
		RequireCurrentRelease: func() error {
			if err := n.preparationError.Load(); err != nil {
				return *err
			}
			n.requiresCurrentRelease.Store(true)
			return nil
		},
		PostponesFinalization: n.postponesFinalization, MovedFrom: n.movedFrom, Former: n.former,
		OnSuccessor: func(peer identity.Identity) { n.successorID.Store(peer.Incarnation.ID) },
	})
	require.NoError(t, err)
	data.host, err = host.Open(host.Config{
		FS: crashtest.FS{MemFS: n.fs}, Directory: "/raft", Transport: peers, Logger: logger,
		Budget: memory.NewBudget("raft", 16<<20), OnFailure: func(err error) { failures <- err },
		IsKnownNode: func(id transport.NodeID) bool {
			return manager.GetState() == nil || manager.GetState().AcceptsWitness(id)
		},
		StageSnapshot: func(
			group membership.GroupID, state membership.AppliedState, stream io.Reader,
		) (host.StagedSnapshot, error) {
			if group == metadata.MetadataGroup {
				return manager.StageSnapshot(state, stream)
			}
			return data.stageSnapshot(uint64(group), state, stream)
		},
	})
	require.NoError(t, err)
	require.NoError(t, data.startStoredShards())
	require.NoError(t, manager.Start(data.host))
	data.host.Start()
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(t, peers.Serve()) })
	address := cmp.Or(n.listenAddress, n.self.PeerAddress)
	n.cluster.listeners.Store(address, listener)
	n.Manager, n.data, n.failures = manager, data, failures
	n.stop = func() {
		n.cluster.listeners.Delete(address)
		manager.Close()
		assert.NoError(t, data.host.Close())
		peers.Close()
		server.Wait()
	}
	return n
}

// crash stops the node, and drops its unsynced writes.
func (n *testNode) crash() {
	if n.stop != nil {
		n.stop()
		n.fs, n.stop = n.fs.CrashClone(vfs.CrashCloneCfg{}), nil
	}
}

func (n *testNode) waitForFailure() error {
	select {
	case err := <-n.failures:
		n.crash()
		return err
	case <-time.After(testTimeout):
		return nil
	}
}
