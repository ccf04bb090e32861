package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

const (
	// initFaultDuration is the time in which faults start, in the runs whose initialization gets some.
	initFaultDuration = 2 * time.Second
	focusWeight       = 4
	maxActiveFaults   = 6
	faultPollInterval = 50 * time.Millisecond
)

// faultState is the schedule of a run's faults.
type faultState struct {
	// enabled is the subset of faultCatalog that this run uses.
	enabled     []fault
	end         time.Time
	activeCount int
	// isSuspended keeps faults from starting.
	isSuspended bool
	triggers    map[string]*trigger
	// triggered passes a trigger to waitForTrigger.
	triggered chan struct{}
	// recentEventNames is a sample, in which frequent names are frequent.
	recentEventNames [32]string
}

// trigger starts faults when a node reaches the events of one name.
type trigger struct {
	weight, count float64
	// Every goroutine that reaches the event waits until stallEnd, so that a retry does not overtake a stalled attempt.
	stallEnd time.Time
}

func drawSubset[T any](options []T) []T {
	share := chooseOne(0.1, 0.25, 0.5, 1)
	return append(slices.DeleteFunc(slices.Clone(options), func(T) bool { return !isChosen(share) }), chooseOne(options...))
}

// startFaults makes faults start at random times and at events, until duration has passed.
func (c *cluster) startFaults(duration time.Duration) {
	end := time.Now().Add(duration)
	c.faults.enabled, c.faults.end, c.faults.triggers = drawSubset(faultCatalog), end, map[string]*trigger{}
	go func() {
		for time.Now().Before(end) {
			time.Sleep(drawExponential(c.faultInterval))
			c.startFault(chooseOne(c.listMembers()...))
		}
	}()
}

// runOperations runs one operation after another, and returns once they and the faults have ended.
func (c *cluster) runOperations() {
	if c.focus == "split" && c.nodeCount == 3 && isChosen(0.6) {
		chooseOne(c.delaySplitOfFollowers, c.changeMembersBeforeSplit)()
	}
	if c.focus != "" && isChosen(0.7) {
		c.joinNode()
		c.waitForTrigger(c.faultPhaseDuration * 2 / 3)
		if isChosen(0.6) {
			chooseOne(membershipOperations...)(c)
		}
	}
	operations := c.profile.drawOperations()
	for time.Now().Before(c.faults.end) {
		if c.losesMajority && isChosen(0.5) {
			c.loseMajority()
		} else {
			chooseOne(operations...)(c)
		}
		c.waitForTrigger(drawExponential(2 * time.Second))
		if c.outdatesDisks {
			c.runOnOutdatedDisk()
		}
	}
	c.waitForActiveFaults()
}

// waitForTrigger makes the next operation start at an event in the run's focus, such as a step of a split.
func (c *cluster) waitForTrigger(timeout time.Duration) {
	select {
	case <-c.faults.triggered:
	case <-time.After(timeout):
	}
}

func (c *cluster) waitForActiveFaults() {
	for c.faults.activeCount > 0 {
		time.Sleep(faultPollInterval)
	}
}

// suspendFaults returns once no fault is active and the cluster is repaired. None starts until resume is called.
func (c *cluster) suspendFaults() (resume func()) {
	c.faults.isSuspended = true
	c.waitForActiveFaults()
	c.WaitUntilRepaired()
	return func() { c.faults.isSuspended = false }
}

func (f *faultState) canStartFault() bool {
	return !f.isSuspended && f.activeCount < maxActiveFaults && time.Now().Before(f.end)
}

func (c *cluster) drawFaultDuration() time.Duration {
	return drawLogUniform(c.maxFaultDuration/30, c.maxFaultDuration)
}

// startFault does not block, and ends the fault after a random time.
func (c *cluster) startFault(m *machine) {
	if !c.faults.canStartFault() {
		return
	}
	next, duration := chooseOne(c.faults.enabled...), c.drawFaultDuration()
	c.logEvent("FAULT %s at %s for %s", next.name, m, duration)
	c.faults.activeCount++
	end := next.start(m)
	time.AfterFunc(duration, func() {
		end()
		c.faults.activeCount--
	})
}

// reportEvent is called by a node's goroutine at a failpoint, a log message or a sync. The n-th event of
// an armed name triggers a fault with a probability that falls with n. Rare events, such as the steps
// of a split, a snapshot or a membership change, therefore get about as many faults as frequent ones.
func (m *machine) reportEvent(name string) {
	c := m.cluster
	if c.observeEvent != nil {
		c.observeEvent(m, name)
	}
	c.faults.recentEventNames[rand.IntN(len(c.faults.recentEventNames))] = name
	if delay := m.stepDelays[name]; delay > 0 {
		time.Sleep(drawExponential(delay))
	}
	if t := c.faults.triggers[name]; t != nil && time.Now().Before(t.stallEnd) {
		time.Sleep(time.Until(t.stallEnd) + drawExponential(time.Millisecond))
	}
	if !c.faults.canStartFault() {
		return
	}
	if c.faults.triggers[name] == nil {
		c.faults.triggers[name] = c.drawTrigger(name)
	}
	t := c.faults.triggers[name]
	t.count++
	if isChosen(t.weight / (t.weight + t.count)) {
		c.logEvent("%s reached %q", m, name)
		scheduler.RunOutsideProcess(func() { c.startTriggeredFaults(m, t) })
	}
}

func (c *cluster) drawTrigger(name string) *trigger {
	switch {
	case c.focus != "" && strings.Contains(name, c.focus) && isChosen(0.7):
		return &trigger{weight: focusWeight}
	case isChosen(c.triggerShare):
		return &trigger{weight: 1}
	default:
		return &trigger{}
	}
}

// startTriggeredFaults starts faults now or soon, at m or elsewhere, and may stall its caller.
func (c *cluster) startTriggeredFaults(m *machine, t *trigger) {
	for isChosen(c.triggeredFaultProbability) {
		target := chooseOne(m, chooseOne(c.listMembers()...))
		if isChosen(0.7) {
			c.startFault(target)
		} else {
			time.AfterFunc(drawLogUniform(100*time.Microsecond, 300*time.Millisecond), func() { c.startFault(target) })
		}
	}
	duration := c.drawFaultDuration()
	if t.weight == focusWeight && isChosen(0.7) {
		concurrent.Signal(c.faults.triggered)
		duration = max(duration, rand.N(5*time.Second)) // An operation takes longer than most faults.
	}
	if isChosen(0.5) {
		c.logEvent("FAULT stall-goroutine at %s for %s", m, duration)
		if isChosen(0.5) {
			c.logEvent("also every other goroutine at that event")
			t.stallEnd = time.Now().Add(duration)
		}
		c.faults.activeCount++
		time.Sleep(duration)
		c.faults.activeCount--
	}
}
