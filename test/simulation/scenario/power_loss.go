package scenario

import (
	"context"
	"slices"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

const (
	// presenceDelay is the time in which the nodes notice that a peer's process has started.
	presenceDelay = time.Second
	// maxReturnDelay bounds the time from the return of the slowest node to a write and a query in every shard.
	maxReturnDelay = 8 * time.Second
	maxBurstLength = 5 * time.Second
)

func hangSyncs(m *machine) (end func()) {
	added := &diskFault{operation: disk.Sync, ended: make(chan struct{})}
	m.diskFaults = []*diskFault{added}
	return func() {
		m.diskFaults = nil
		close(added.ended)
	}
}

// repeatInBursts starts a fault again shortly after each of its ends.
func repeatInBursts(m *machine, start func(*machine) func()) (end func()) {
	length, isEnded, ended := drawLogUniform(20*time.Millisecond, maxBurstLength), false, make(chan struct{})
	m.cluster.logEvent("in bursts of %s", length)
	go func() {
		defer close(ended)
		for !isEnded {
			endBurst := start(m)
			time.Sleep(length)
			endBurst()
			time.Sleep(max(length/10, 10*m.cluster.syncLatency))
		}
	}()
	return func() { isEnded = true; <-ended }
}

// forbidResumeAdvice fails the run if a node's log or status has the command, until stop is called.
func (c *cluster) forbidResumeAdvice() (stop func()) {
	check := func(m *machine, text string) {
		if strings.Contains(text, "lagbound resume") {
			c.failf("%s advises resume while all nodes run: %s", m, text)
		}
	}
	ctx, cancel := context.WithCancel(context.Background())
	c.observeLogLine = check
	for _, m := range c.listMembers() {
		go func() {
			for concurrent.Sleep(ctx, presenceDelay/4) {
				driver.RunWithTimeout(driver.RequestTimeout, func(requestContext context.Context) {
					status, _ := m.operator.Status(requestContext, &lagboundv1.StatusRequest{}) // A slow node may not answer.
					check(m, strings.Join(status.GetWarnings(), "\n"))
				})
			}
		}()
	}
	return func() { cancel(); c.observeLogLine = nil }
}

// cutPowerOfAll returns all machines after a power loss, one of them late, and with a slow processor or disk.
func (c *cluster) cutPowerOfAll() {
	defer c.suspendFaults()()
	members := c.shuffleMembers()
	slow, healthy := members[0], slices.Clone(members[1:])
	c.logEvent("FAULT power loss of all machines, after which %s is slow", slow)
	restartSlow, restartHealthy := cutPower(slow), applyToEach(healthy, cutPower)
	restartHealthy()
	time.Sleep(drawLogUniform(time.Millisecond, 15*time.Second))
	restartSlow()
	time.Sleep(2*executionDelay + drawExponential(20*c.syncLatency))

	fault, isInBursts := chooseOne(pauseNode, hangSyncs), isChosen(0.5)
	var endFault func()
	if isInBursts {
		endFault = repeatInBursts(slow, fault)
	} else {
		endFault = fault(slow)
	}
	time.Sleep(presenceDelay)
	defer c.forbidResumeAdvice()()
	if isInBursts {
		c.RequireProgress(healthy)
		endFault()
		return
	}
	time.Sleep(drawLogUniform(time.Second, 25*time.Second))
	endFault()
	returnedAt := time.Now()
	c.logEvent("%s is no longer slow", slow)
	if c.RequireProgress(healthy); time.Since(returnedAt) > maxReturnDelay {
		c.failf("the cluster serves %s after its slowest node, expected at most %s", time.Since(returnedAt), maxReturnDelay)
	}
}
