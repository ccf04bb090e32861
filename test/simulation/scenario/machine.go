package scenario

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/node"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/simulation/disk"
	"github.com/lagbound/lagbound/test/simulation/network"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

const (
	httpPort, grpcPort, peerPort = 7400, 7401, 7402

	dataDirectory = "/data"
	restartDelay  = 100 * time.Millisecond
	// executionDelay is the time in which the kernel loads the program.
	executionDelay = 5 * time.Millisecond
)

// machine runs a node, and restarts it as a service manager does.
type machine struct {
	cluster *cluster
	name    string
	zone    string
	host    *network.Host
	disk    *disk.Disk
	client  *checker.Client
	boot    boot
	// stamped is the scope in which the node was last ready. A start within it must need no peer.
	stamped stampScope
	// nodeID is from the log line of the last start.
	nodeID string
	// operator reaches the node from cluster.operatorHost.
	operator lagboundv1.LagboundClient
	// process is nil while the node does not run.
	process *process
	// downCount counts the faults that keep the node from starting.
	downCount       int
	wallClockOffset time.Duration
	diskFaults      []*diskFault
	delayState
	// forkedNodeID, unless empty, is the nodeID of the data on this disk that a recovery has given up.
	forkedNodeID string
	// mayBeDamaged allows the node to report that its data is damaged or out of date.
	mayBeDamaged         bool
	isLeaving, isRemoved bool
	// hasNormalThresholds exempts the node from settings.hasSmallThresholds, so that it keeps its log.
	hasNormalThresholds bool
}

// process is one run of a node.
type process struct {
	scheduler.Process
	requestShutdown context.CancelFunc
	exited          chan struct{}
	// initialErrorCount is the disk's ErrorCount at the start.
	initialErrorCount int
}

func (c *cluster) addMachine() *machine {
	m := &machine{
		cluster: c, name: fmt.Sprint("n", len(c.machines)+1), host: c.network.AddHost(), disk: disk.New(),
		boot: boot{runDisk: disk.New()},
	}
	if c.usesZones {
		m.zone = zoneNames[len(c.machines)%len(zoneNames)]
	}
	m.client, m.operator, m.stepDelays =
		m.connectFrom(c.clientHost), m.connectFrom(c.operatorHost).Service, map[string]time.Duration{}
	c.machines = append(c.machines, m)
	return m
}

func (m *machine) connectFrom(source *network.Host) *checker.Client {
	client, err := m.cluster.Recorder.Connect(m.name, m.host.FormatAddress(grpcPort), grpc.WithContextDialer(source.Dial))
	if err != nil {
		m.cluster.failf("%v", err)
	}
	return client
}

func (m *machine) String() string                       { return m.name }
func (m *machine) GetClient() *checker.Client           { return m.client }
func (m *machine) CheckReady(ctx context.Context) error { return m.client.CheckReady(ctx) }
func (m *machine) SampleStatus(ctx context.Context)     { m.client.GetStatus(ctx) }

func (m *machine) newConfig() node.Config {
	c := m.cluster
	config := node.Config{
		Name: m.name, Zone: m.zone, DataDirectory: dataDirectory, MemoryLimit: memoryLimit, ReplaceAfter: c.replaceAfter,
		HTTPAddress: m.host.FormatAddress(httpPort), GRPCAddress: m.host.FormatAddress(grpcPort),
		PeerAddress: m.host.FormatAddress(peerPort), ChangeRetention: c.changeRetention, ChangeRetentionBytes: 2 << 30,
		Logger: m.newLogger(), FS: m.disk, Listen: m.host.Listen, DialPeer: m.host.Dial, SkipsCloseOnRestart: true,
		RunFS: m.boot.runDisk, RunDirectory: "/run", BootID: fmt.Sprint(m.boot.id),
	}
	for _, member := range c.listMembers() {
		config.Join = append(config.Join, member.host.FormatAddress(peerPort))
	}
	return config
}

// start does nothing if the node runs, or if a fault keeps it down.
func (m *machine) start() {
	if m.process != nil || m.downCount > 0 || m.isRemoved {
		return
	}
	m.cluster.logEvent("start %s", m)
	m.cluster.startCount++
	if m.cluster.startCount%16 == 0 {
		// Each start leaves megabytes of read buffers.
		scheduler.RequestCollection()
	}
	ctx, cancel := context.WithCancel(context.Background())
	p := &process{requestShutdown: cancel, exited: make(chan struct{}), initialErrorCount: m.disk.ErrorCount}
	m.process, p.WallClockOffset, m.disk.Intercept = p, m.wallClockOffset, m.interceptDiskOperation
	p.ProcessorCount = m.cluster.processorCount
	m.host.PowerOn()
	p.Go(func() {
		time.Sleep(executionDelay)
		err := node.Run(ctx, m.newConfig())
		m.cluster.logEvent("%s exits: %v", m, err)
		isExpected := errors.Is(err, node.ErrRestart) || m.isLeaving || m.hasSeenDiskError() || err == nil && ctx.Err() != nil
		if !isExpected && !m.cluster.isOutsideFaultModel {
			m.cluster.failf("%s exited without cause: %v", m, err)
		}
		scheduler.RunOutsideProcess(func() {
			m.kill()
			time.AfterFunc(restartDelay, m.start)
		})
	})
}

// hasForkedHistory reports whether the node runs on data that a recovery has given up. With a new nodeID it is
// an ordinary member and may lead, so clusterChecker must record its commits.
func (m *machine) hasForkedHistory() bool { return m.forkedNodeID != "" && m.forkedNodeID == m.nodeID }

func (m *machine) hasSeenDiskError() bool { return m.disk.ErrorCount > m.process.initialErrorCount }

// kill ends the process at once, like SIGKILL. The page cache survives.
func (m *machine) kill() {
	if m.process != nil {
		m.process.Suspend()
		close(m.process.exited)
		m.process = nil
		m.host.CloseSockets()
	}
}

func (m *machine) cutPower() {
	m.host.PowerOff()
	m.kill()
	m.disk.LosePower()
	m.boot.id++
}

// interceptDiskOperation adds latency, and the disk faults that are in effect.
func (m *machine) interceptDiskOperation(operation disk.Operation, name string) error {
	switch {
	case operation == disk.Sync:
		m.reportEvent("sync in " + findPart(name))
		time.Sleep(drawExponential(m.cluster.syncLatency) + m.syncDelay)
	case isChosen(0.02):
		time.Sleep(drawExponential(m.cluster.syncLatency / 4))
	}
	for _, fault := range m.diskFaults {
		if err := fault.apply(operation, findPart(name)); err != nil {
			return err
		}
	}
	return nil
}

// findPart returns the name of the part of the data directory that holds name, such as "raft".
func findPart(name string) string {
	part, _, _ := strings.Cut(strings.TrimPrefix(name, dataDirectory+"/current/"), "/")
	return part
}
