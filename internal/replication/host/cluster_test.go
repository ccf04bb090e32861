package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/safefile/crashtest"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	testGroup   membership.GroupID = 7
	testTick                       = 10 * time.Millisecond
	waitTimeout                    = 30 * time.Second
)

type nodeID = transport.NodeID

// process is one run of a node.
type process struct {
	fs           *vfs.MemFS
	host         *Host
	transport    *transport.Transport
	dial         dialFunc
	budget       *memory.Budget
	failures     chan error
	machines     sync.Map
	installCount atomic.Int32
	logBlocker   logBlocker
	// isApplyDurable makes each Apply flush, as the metadata group's does.
	isApplyDurable atomic.Bool
	// isCrashed ends dials to the port, which a parallel test may reuse. cluster.mutex guards it.
	isCrashed bool
}

func (p *process) addMachine(id membership.GroupID, data machineData) *listMachine {
	machine := &listMachine{
		fs: p.fs, path: getMachinePath(id), data: data, durableIndex: data.State.Index, isApplyDurable: &p.isApplyDurable,
	}
	p.machines.Store(id, machine)
	return machine
}

func (p *process) getMachine() *listMachine {
	machine, _ := p.machines.Load(testGroup)
	return machine.(*listMachine)
}

type dialFunc func(context.Context) (net.Conn, error)

// network returns a new listener, and the function that connects to it.
type network func() (net.Listener, dialFunc, error)

func listenOnLoopback() (net.Listener, dialFunc, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	return listener, func(ctx context.Context) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}, err
}

// listenInMemory lets thousands of seeds run without exhausting the ephemeral ports.
func listenInMemory() (net.Listener, dialFunc, error) {
	listener := bufconn.Listen(64 << 10)
	return listener, listener.DialContext, nil
}

// cluster runs nodes in this process, over connections that it can cut.
type cluster struct {
	t testing.TB
	// configure, if set, edits each node's Config.
	configure func(nodeID, *Config)
	network   network
	// copiedNodes start on logs that need confirmation.
	copiedNodes  []nodeID
	copyMetadata fixedMetadata
	confirmation ConfirmationConfig

	mutex       sync.Mutex
	processes   map[nodeID]*process
	disks       map[nodeID]*vfs.MemFS
	isBlocked   map[[2]nodeID]bool
	connections map[[2]nodeID][]net.Conn
}

func newCluster(t testing.TB) *cluster {
	c := &cluster{
		t: t, network: listenOnLoopback, processes: map[nodeID]*process{}, disks: map[nodeID]*vfs.MemFS{},
		isBlocked: map[[2]nodeID]bool{}, connections: map[[2]nodeID][]net.Conn{},
	}
	t.Cleanup(func() {
		for _, node := range c.listNodes() {
			require.Empty(t, c.getProcess(node).failures)
			c.crash(node)
		}
	})
	return c
}

// startCluster returns a cluster whose testGroup has the given voters.
func startCluster(t testing.TB, nodes ...nodeID) *cluster {
	c := newCluster(t)
	c.start(nodes...)
	c.createGroup(testGroup, nodes...)
	return c
}

func (c *cluster) createGroup(id membership.GroupID, nodes ...nodeID) {
	for _, node := range nodes {
		c.createReplica(node, id, membership.NewInitialState(nodes))
	}
}

func (c *cluster) createReplica(node nodeID, id membership.GroupID, state membership.AppliedState) {
	p := c.getProcess(node)
	machine := p.addMachine(id, machineData{State: state})
	require.NoError(c.t, machine.flush())
	_, err := p.host.StartGroup(id, machine, state)
	require.NoError(c.t, err)
}

func (c *cluster) getProcess(node nodeID) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[node]
}

func (c *cluster) listNodes() (nodes []nodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for node := range c.processes {
		nodes = append(nodes, node)
	}
	slices.Sort(nodes)
	return nodes
}

func (c *cluster) getGroup(node nodeID) *Group {
	if p := c.getProcess(node); p != nil && p.host != nil {
		return p.host.GetGroup(testGroup)
	}
	return nil
}

func (c *cluster) dial(ctx context.Context, from nodeID, address string) (net.Conn, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var to nodeID
	if _, err := fmt.Sscanf(address, "node-%d", (*uint64)(&to)); err != nil {
		return nil, err
	}
	link := [2]nodeID{from, to}
	if c.processes[to] == nil || c.processes[to].isCrashed || c.isBlocked[link] {
		return nil, errors.New("the node is unreachable")
	}
	connection, err := c.processes[to].dial(ctx)
	if err == nil {
		c.connections[link] = append(c.connections[link], connection)
	}
	return connection, err
}

// block drops all messages from one node to another, but not the reverse.
func (c *cluster) block(from, to nodeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	link := [2]nodeID{from, to}
	c.isBlocked[link] = true
	for _, connection := range c.connections[link] {
		connection.Close()
	}
	delete(c.connections, link)
}

func (c *cluster) isolate(node nodeID) {
	for _, other := range c.listNodes() {
		c.block(node, other)
		c.block(other, node)
	}
}

func (c *cluster) heal() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.isBlocked)
}

func (c *cluster) start(nodes ...nodeID) {
	var started []*process
	for _, node := range nodes {
		started = append(started, c.openProcess(node))
	}
	for _, p := range started {
		p.host.Start()
	}
}

func (c *cluster) openProcess(node nodeID) *process {
	listener, dial, err := c.network()
	require.NoError(c.t, err)
	p := &process{fs: c.disks[node], dial: dial, budget: memory.NewBudget("raft", 16<<20), failures: make(chan error, 1)}
	if p.fs == nil {
		p.fs = vfs.NewCrashableMem()
	}
	p.transport = transport.New(transport.Config{
		NodeID: node, Listener: listener, AdvertiseAddress: fmt.Sprintf("node-%d", uint64(node)),
		Dial: func(ctx context.Context, address string) (net.Conn, error) { return c.dial(ctx, node, address) },
	})
	for other := range uint64(8) {
		p.transport.SetAddress(nodeID(other), fmt.Sprintf("node-%d", other))
	}
	config := Config{
		FS:        faultinject.InterceptFS(crashtest.FS{MemFS: p.fs}, errorfs.InjectorFunc(p.logBlocker.waitWhileBlocked)),
		Directory: "/raft", Transport: p.transport, Budget: p.budget, TickInterval: testTick, RetainedLogBytes: 64 << 10,
		OnFailure: func(err error) { p.failures <- err },
		StageSnapshot: func(id membership.GroupID, _ membership.AppliedState, stream io.Reader) (StagedSnapshot, error) {
			staged := stagedList{process: p, id: id}
			return &staged, json.NewDecoder(stream).Decode(&staged.data)
		},
	}
	if testing.Verbose() {
		config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", uint64(node))
	}
	if c.configure != nil {
		c.configure(node, &config)
	}
	p.host, err = Open(config)
	require.NoError(c.t, err)
	if slices.Contains(c.copiedNodes, node) {
		confirmation := c.confirmation
		confirmation.Metadata, confirmation.OnConfirmed = &c.copyMetadata, func() error { return nil }
		p.host.RequireConfirmation(confirmation)
	}
	c.startStoredGroup(p)
	go p.transport.Serve() //nolint:errcheck // A failure makes the test time out.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[node] = p
	return p
}

func (c *cluster) startStoredGroup(p *process) {
	content, err := safefile.ReadBytes(p.fs, getMachinePath(testGroup), machineFormat)
	if errors.Is(err, os.ErrNotExist) {
		return
	}
	require.NoError(c.t, err)
	var data machineData
	require.NoError(c.t, json.Unmarshal(content, &data))
	_, err = p.host.StartGroup(testGroup, p.addMachine(testGroup, data), data.State)
	require.NoError(c.t, err)
}

// copyDisk returns what a power loss would leave of a running node's disk.
func (c *cluster) copyDisk(node nodeID) *vfs.MemFS {
	return c.getProcess(node).fs.CrashClone(vfs.CrashCloneCfg{
		UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(node), 1)),
	})
}

// crash simulates a power loss: the nodes stop, and lose unsynced data.
func (c *cluster) crash(nodes ...nodeID) {
	for _, node := range nodes {
		c.getProcess(node).host.tasks.Cancel()
	}
	for _, node := range nodes {
		p := c.getProcess(node)
		c.mutex.Lock()
		p.isCrashed = true
		c.mutex.Unlock()
		p.transport.Close()
		// An Apply that began before the stop may still acknowledge a command.
		c.disks[node] = c.copyDisk(node)
		p.logBlocker.resume()
		require.NoError(c.t, p.host.Close())
		require.Zero(c.t, p.budget.Used())
		c.mutex.Lock()
		delete(c.processes, node)
		c.mutex.Unlock()
	}
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, node := range c.listNodes() {
				if g := c.getGroup(node); g != nil {
					c.t.Logf("node %d: %+v", node, g.GetStatus())
				}
				if failures := c.getProcess(node).failures; len(failures) > 0 {
					c.t.Logf("node %d failed: %v", node, <-failures)
				}
			}
			c.t.Fatalf("timed out waiting until %s", description)
		}
	}
}

// findLeader returns the leader with the highest term, or zero.
func (c *cluster) findLeader() (leader nodeID) {
	var term uint64
	for _, node := range c.listNodes() {
		if g := c.getGroup(node); g != nil {
			if status := g.GetStatus(); status.IsLeader && status.Term > term {
				leader, term = node, status.Term
			}
		}
	}
	return leader
}

func (c *cluster) waitForLeader() (leader nodeID) {
	c.t.Helper()
	c.waitUntil("there is a leader", func() bool { leader = c.findLeader(); return leader != 0 })
	return leader
}

func (c *cluster) setTarget(nodes, retired []nodeID, preferredLeader nodeID) {
	for _, node := range c.listNodes() {
		if g := c.getGroup(node); g != nil {
			g.SetTarget(nodes, retired, preferredLeader)
		}
	}
}

func (c *cluster) moveLeader(node nodeID) {
	c.t.Helper()
	c.setTarget(nil, nil, node)
	c.waitUntil("the preferred node leads", func() bool { return c.findLeader() == node })
}

// moveGroup waits until the group's members are exactly the given voters.
func (c *cluster) moveGroup(nodes, retired []nodeID) {
	c.t.Helper()
	c.waitUntil("the membership equals the target", func() bool {
		c.setTarget(nodes, retired, 0)
		return !slices.ContainsFunc(nodes, func(node nodeID) bool {
			g := c.getGroup(node)
			if g == nil {
				return true
			}
			members := g.GetStatus().Members
			return len(members) != len(nodes) || slices.ContainsFunc(members, func(m membership.Member) bool {
				return m.Learner || !slices.Contains(nodes, m.Node)
			})
		})
	})
}

func proposeAndWait(g *Group, command string) (position int, err error) {
	if g == nil {
		return 0, replica.ErrNotLeader
	}
	done := make(chan struct{})
	g.Propose([]byte(command), func(result any, proposalErr error) {
		position, _ = result.(int)
		err = proposalErr
		close(done)
	})
	<-done
	return position, err
}

// write retries until command is acknowledged, and returns its 1-based position.
func (c *cluster) write(command string) (position int) {
	c.t.Helper()
	c.waitUntil("a write is acknowledged", func() bool {
		var err error
		position, err = proposeAndWait(c.getGroup(c.findLeader()), command)
		return err == nil
	})
	return position
}

// read returns a node's values after a barrier.
func (c *cluster) read(node nodeID) []string {
	c.t.Helper()
	c.waitUntil("a barrier completes", func() bool {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		g := c.getGroup(node)
		if g == nil {
			return false
		}
		_, err := g.ReadBarrier(ctx)
		return err == nil
	})
	return c.getProcess(node).getMachine().getData().Values
}

// requireAgreement checks that the nodes hold the same values, among them expected.
func (c *cluster) requireAgreement(nodes []nodeID, expected ...string) {
	c.t.Helper()
	count := c.write("last")
	values := c.read(nodes[0])[:count]
	require.Subset(c.t, values, expected)
	for _, node := range nodes[1:] {
		require.Equal(c.t, values, c.read(node)[:count], "node %d", node)
	}
}

// writeUntilTruncated writes until no running replica has the current entries.
func (c *cluster) writeUntilTruncated() {
	c.t.Helper()
	index := c.getGroup(c.waitForLeader()).GetStatus().CommitIndex + 10
	c.waitUntil("the logs are truncated", func() bool {
		c.write(fmt.Sprintf("filler %2000s", ""))
		return !slices.ContainsFunc(c.listNodes(), func(node nodeID) bool {
			g := c.getGroup(node)
			if g == nil {
				return false
			}
			base, _ := g.log.GetBounds()
			return base.Index <= index
		})
	})
}

func (c *cluster) requireFailure(node nodeID, expected error) {
	c.t.Helper()
	failures := c.getProcess(node).failures
	c.waitUntil("the node fails", func() bool { return len(failures) > 0 })
	require.ErrorIs(c.t, <-failures, expected)
}
