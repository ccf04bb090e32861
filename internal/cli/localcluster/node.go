package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	logTailBytes = 2048
	// maxJoinAddresses limits the length of a large cluster's command lines.
	maxJoinAddresses = 5
)

// Node is one node, across any number of process lifetimes. Its exported fields
// may be changed while it is not running. Start must not be called concurrently
// with itself; the other methods are safe for concurrent use.
type Node struct {
	Name, DataDirectory, LogPath          string
	HTTPAddress, GRPCAddress, PeerAddress string
	// RunDirectory is the --run-dir, which lasts until SimulateReboot.
	RunDirectory string
	// Arguments and Environment start as copies of those in Config.
	Arguments, Environment []string
	// Join, if not nil, replaces the default --join, which lists the first nodes.
	Join []string
	// Binary and MemoryLimit start as those of Config.
	Binary      string
	MemoryLimit int64

	// portReservation is closed when the Node is garbage collected.
	portReservation net.PacketConn
	cluster         *Cluster
	current         atomic.Pointer[process]
}

// process is one lifetime of a node.
type process struct {
	command        *exec.Cmd
	isExitExpected atomic.Bool
	// exited is closed once the process has been reaped.
	exited chan struct{}
}

// GetCommandLine returns the binary and the arguments that Start runs.
func (n *Node) GetCommandLine() []string {
	join := n.Join
	if join == nil {
		nodes := n.cluster.GetNodes()
		for _, node := range nodes[:min(len(nodes), maxJoinAddresses)] {
			join = append(join, node.PeerAddress)
		}
	}
	return append([]string{
		n.Binary, "node", "--name", n.Name, "--data-dir", n.DataDirectory,
		"--memory-limit", strconv.FormatInt(n.MemoryLimit, 10),
		"--http-addr", n.HTTPAddress, "--grpc-addr", n.GRPCAddress, "--peer-addr", n.PeerAddress,
		"--join", strings.Join(join, ","),
	}, n.Arguments...)
}

// Start starts the node's process, or restarts it after an exit. Its output is
// appended to LogPath.
func (n *Node) Start() error {
	if n.IsRunning() {
		return fmt.Errorf("node %s is already running as process %d", n.Name, n.GetPID())
	}
	logFile, err := os.OpenFile(n.LogPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	commandLine := n.GetCommandLine()
	command := exec.Command(commandLine[0], commandLine[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// The node stops when this pipe closes. Unlike a parent-death signal, that works
	// on every platform, and after the node has executed itself again.
	// Earlier releases ignore LAGBOUND_RUN_DIR, and would refuse its flag.
	command.Env = slices.Concat(os.Environ(),
		[]string{"LAGBOUND_EXIT_ON_STDIN_CLOSE=true", "LAGBOUND_RUN_DIR=" + n.RunDirectory}, n.Environment)
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	started := make(chan error)
	go n.superviseProcess(&process{command: command, exited: make(chan struct{})}, started)
	if err := <-started; err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	return nil
}

func (n *Node) superviseProcess(child *process, started chan<- error) {
	// Linux sends the parent-death signal when the thread that forked the child ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := child.command.Start(); err != nil {
		started <- err
		return
	}
	n.current.Store(child)
	started <- nil
	_ = child.command.Wait() // ProcessState has the result.
	close(child.exited)
	if onExit := n.cluster.config.OnExit; onExit != nil && !child.isExitExpected.Load() {
		onExit(n, n.describeExit(child))
	}
}

// getRunning returns the node's process, or nil if it is not running.
func (n *Node) getRunning() *process {
	child := n.current.Load()
	if child == nil {
		return nil
	}
	select {
	case <-child.exited:
		return nil
	default:
		return child
	}
}

// IsRunning reports whether the node has a process, paused or not.
func (n *Node) IsRunning() bool { return n.getRunning() != nil }

// GetPID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) GetPID() int {
	if child := n.getRunning(); child != nil {
		return child.command.Process.Pid
	}
	return 0
}

// Signal sends a signal to the node's process, such as SIGSTOP or SIGCONT.
func (n *Node) Signal(signal os.Signal) error {
	child := n.getRunning()
	if child == nil {
		return fmt.Errorf("node %s is not running", n.Name)
	}
	return child.command.Process.Signal(signal)
}

// Kill sends SIGKILL if the node is running, and waits for its process to end.
func (n *Node) Kill() {
	if child := n.getRunning(); child != nil {
		child.isExitExpected.Store(true)
		_ = child.command.Process.Kill() // Fails only if the process has ended.
		<-child.exited
	}
}

// SimulateReboot kills the node if it is running, and deletes RunDirectory. It does not start the node.
func (n *Node) SimulateReboot() error {
	n.Kill()
	return os.RemoveAll(n.RunDirectory)
}

// Stop shuts the node down gracefully if it is running, paused or not, and kills
// it if ctx ends first. It fails unless the process exits with status 0.
func (n *Node) Stop(ctx context.Context) error {
	child := n.getRunning()
	if child == nil {
		return nil
	}
	child.isExitExpected.Store(true)
	for _, signal := range []os.Signal{syscall.SIGTERM, syscall.SIGCONT} {
		if err := child.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return err
		}
	}
	select {
	case <-child.exited:
	case <-ctx.Done():
		n.Kill()
		return fmt.Errorf("node %s was killed because it did not shut down in time: %w", n.Name, ctx.Err())
	}
	// SIGTERM itself ends a process that has not installed its signal handler yet.
	state := child.command.ProcessState
	if state.Success() || state.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
		return nil
	}
	return n.describeExit(child)
}

// Wait returns an *ExitError when the node's process has ended, whatever its exit
// status, or the error of ctx.
func (n *Node) Wait(ctx context.Context) error {
	child := n.current.Load()
	if child == nil {
		return fmt.Errorf("node %s was never started", n.Name)
	}
	select {
	case <-child.exited:
		return n.describeExit(child)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// WaitUntilReady polls /readyz until the node is in an initialized cluster and
// all its replicas serve. It fails if the node is not running.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for cause := error(nil); ; {
		if !n.IsRunning() {
			return n.Wait(ctx)
		}
		err := n.CheckReady(ctx)
		if err == nil {
			return nil
		}
		// A request that the end of ctx has cut short says less than the one before it.
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		if !concurrent.Sleep(ctx, pollInterval) {
			return fmt.Errorf("node %s is not ready: %w: %w", n.Name, ctx.Err(), cause)
		}
	}
}

// CheckReady requests /readyz once.
func (n *Node) CheckReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.GetURL("/readyz"), nil)
	if err != nil {
		return err
	}
	request.Close = true
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, logTailBytes))
	return errors.Join(fmt.Errorf("/readyz returned %s: %s", response.Status, body), err)
}
