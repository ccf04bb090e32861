package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// testNode is a node with a recording client and a control directory. A node of an
// external cluster has only the client, a name and a gRPC address.
type testNode struct {
	*localcluster.Node
	cluster          *testCluster
	client           *checker.Client
	controlDirectory string
	isDecommissioned atomic.Bool
}

func (c *testCluster) addNode(process *localcluster.Node) *testNode {
	node := c.connectNode(process)
	node.controlDirectory = filepath.Join(c.directory, process.Name+".faults")
	require.NoError(c.t, os.Mkdir(node.controlDirectory, 0o700))
	process.Environment = append(process.Environment, faultinject.DirectoryVariable+"="+node.controlDirectory)
	return node
}

func (c *testCluster) connectNode(process *localcluster.Node) *testNode {
	node := &testNode{Node: process, cluster: c}
	var err error
	node.client, err = c.Recorder.Connect(process.Name, process.GRPCAddress)
	require.NoError(c.t, err)
	if c.onConnect != nil {
		c.onConnect(node)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.nodes = append(c.nodes, node)
	return node
}

func (n *testNode) String() string { return n.Name }

func (n *testNode) GetClient() *checker.Client { return n.client }

// CheckReady fails the test if the node's local process has exited.
func (n *testNode) CheckReady(ctx context.Context) error {
	if n.cluster.processes == nil {
		return n.client.CheckReady(ctx)
	}
	if !n.IsRunning() {
		n.cluster.t.Fatalf("unexpected exit: %v", n.Wait(ctx))
	}
	return n.WaitUntilReady(ctx)
}

func (n *testNode) start() {
	n.cluster.logEvent("start %s", n)
	require.NoError(n.cluster.t, n.Start())
}

func (n *testNode) kill() {
	n.cluster.logEvent("kill %s", n)
	n.sampleMemory()
	n.Kill()
}

// stop shuts the node down gracefully, which writes a checkpoint and flushes the store.
func (n *testNode) stop() error {
	n.cluster.logEvent("stop %s", n)
	n.sampleMemory()
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), recoveryTimeout)
	defer cancel()
	return n.Stop(ctx)
}

func (n *testNode) pause() {
	n.cluster.logEvent("pause %s", n)
	require.NoError(n.cluster.t, n.Signal(syscall.SIGSTOP))
}

func (n *testNode) resume() {
	n.cluster.logEvent("resume %s", n)
	require.NoError(n.cluster.t, n.Signal(syscall.SIGCONT))
}

func (n *testNode) inject(faults faultinject.Faults) {
	description, err := json.Marshal(faults)
	require.NoError(n.cluster.t, err)
	n.cluster.logEvent("set the faults of %s to %s", n, description)
	require.NoError(n.cluster.t, faultinject.Apply(n.controlDirectory, faults))
}

func (n *testNode) heal() { n.inject(faultinject.Faults{}) }

func (n *testNode) getPath(parts ...string) string {
	return filepath.Join(append([]string{n.DataDirectory, "current"}, parts...)...)
}

func (n *testNode) SampleStatus(ctx context.Context) {
	n.sampleMemory()
	n.client.GetStatus(ctx)
}

var peakMemoryPattern = regexp.MustCompile(`VmHWM:\s+(\d+) kB`)

// sampleMemory records the kernel's figure, if the node is running on Linux. The
// figure that the node reports in its status is recorded on every platform.
func (n *testNode) sampleMemory() {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.GetPID()))
	if match := peakMemoryPattern.FindSubmatch(content); err == nil && match != nil {
		if kibibytes, err := strconv.ParseInt(string(match[1]), 10, 64); err == nil {
			n.cluster.Recorder.RecordMemory(n.Name, kibibytes<<10)
		}
	}
}

// dumpGoroutines ends the node with SIGQUIT, which writes its stacks to its log.
func (n *testNode) dumpGoroutines() {
	if n.IsRunning() {
		driver.RunWithTimeout(time.Second, func(ctx context.Context) {
			if err := errors.Join(n.Signal(syscall.SIGCONT), n.Signal(syscall.SIGQUIT)); err != nil {
				n.cluster.t.Logf("the goroutines of %s were not dumped: %v", n, err)
			}
			_ = n.Wait(ctx) // The exit is expected.
		})
	}
}
