package faults

import (
	"context"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// A throttled command runs for throttledRunTime and is then paused for throttledPauseTime.
const (
	throttledRunTime   = 5 * time.Millisecond
	throttledPauseTime = 120 * time.Millisecond
)

// throttledCommand is a client command that is slowed with SIGSTOP, so that a small
// data set lasts through several faults.
type throttledCommand struct {
	*exec.Cmd
	stopThrottle context.CancelFunc
	// pauseMutex keeps the process paused while another goroutine than the throttle holds it.
	pauseMutex sync.Mutex
	// exited is closed once output and err are final.
	exited chan struct{}
	output strings.Builder
	err    error
}

func (c *testCluster) startThrottled(arguments []string) *throttledCommand {
	ctx, cancel := context.WithCancel(c.t.Context())
	command := &throttledCommand{
		Cmd: exec.CommandContext(c.t.Context(), c.binary, arguments...), stopThrottle: cancel, exited: make(chan struct{}),
	}
	command.Stdout, command.Stderr = &command.output, &command.output
	require.NoError(c.t, command.Start())
	go func() {
		defer close(command.exited)
		command.err = command.Wait()
	}()
	go func() {
		// A signal fails only after the process has exited.
		for command.resumeBriefly() == nil && ctx.Err() == nil {
			concurrent.Sleep(ctx, throttledPauseTime)
		}
		_ = command.Process.Signal(syscall.SIGCONT)
	}()
	return command
}

func (t *throttledCommand) resumeBriefly() error {
	t.pauseMutex.Lock()
	defer t.pauseMutex.Unlock()
	if err := t.Process.Signal(syscall.SIGCONT); err != nil {
		return err
	}
	time.Sleep(throttledRunTime)
	return t.Process.Signal(syscall.SIGSTOP)
}

// killIf evaluates condition while the process is paused, and reports whether it killed it.
func (t *throttledCommand) killIf(condition func() bool) bool {
	t.pauseMutex.Lock()
	defer t.pauseMutex.Unlock()
	time.Sleep(throttledPauseTime) // System calls in progress finish meanwhile.
	if !condition() || t.Process.Kill() != nil {
		return false
	}
	<-t.exited
	return true
}

// runInterrupted runs a command through faults, and returns its output. After one of
// the faults, it kills the command if isRepeatable, and starts it again. No run may fail by itself.
func (c *testCluster) runInterrupted(faults []fault, isRepeatable func() bool, arguments ...string) string {
	timeout := (2 * recoveryTimeout).String()
	arguments = append(arguments, "--endpoints", strings.Join(c.processes.GetEndpoints(), ","), "--timeout", timeout,
		"--connect-timeout", timeout)
	command, killIndex := c.startThrottled(arguments), c.random.IntN(len(faults)-1)
	for i, next := range faults {
		c.injectFaults([]fault{next})
		if i == killIndex && command.killIf(isRepeatable) {
			c.logEvent("kill %s, and start it again", arguments[0])
			command = c.startThrottled(arguments)
		}
	}
	c.logEvent("%s has outlasted the faults: %t", arguments[0], command.Process.Signal(syscall.Signal(0)) == nil)
	command.stopThrottle()
	select {
	case <-command.exited:
	case <-time.After(2 * recoveryTimeout):
		c.t.Fatalf("%s has not exited %s after the last fault", arguments[0], timeout)
	}
	require.NoError(c.t, command.err, "%s: %s", arguments[0], &command.output)
	c.logEvent("%s", &command.output)
	return command.output.String()
}
