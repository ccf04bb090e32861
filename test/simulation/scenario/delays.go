package scenario

import (
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

// delayState holds the faults that slow some of a node's goroutines, while the others run.
type delayState struct {
	// stepDelays holds the mean delay at each event, by name.
	stepDelays map[string]time.Duration
	// Until starvationEnd, a goroutine stops at a mutex with starvationProbability.
	starvationEnd         time.Time
	starvationProbability float64
	// syncDelay is added to each sync.
	syncDelay time.Duration
}

// slowStep delays every occurrence of one event, such as each batch of an applier.
func slowStep(m *machine) (end func()) {
	names := m.cluster.faults.recentEventNames
	name, delay := chooseOne(names[:]...), drawLogUniform(10*time.Millisecond, time.Second)
	m.cluster.logEvent("by %s at %q", delay, name)
	m.stepDelays[name] = delay
	return func() { delete(m.stepDelays, name) }
}

// starveGoroutines stops random goroutines at their scheduling points, where no failpoint need be.
func starveGoroutines(m *machine) (end func()) {
	m.starvationEnd, m.starvationProbability = time.Now().Add(m.cluster.drawFaultDuration()), chooseOne(0.001, 0.01, 0.05)
	return func() { time.Sleep(time.Until(m.starvationEnd)) }
}

// preemptGoroutine sometimes lets other goroutines run, as an operating system does.
func (c *cluster) preemptGoroutine() {
	if m := c.findCurrentMachine(); m != nil && m.starvationProbability > 0 && isChosen(m.starvationProbability) {
		if remaining := time.Until(m.starvationEnd); remaining > 0 {
			time.Sleep(rand.N(remaining))
		} else {
			m.starvationProbability = 0
		}
	}
	switch draw := rand.Float64(); {
	case draw < c.preemptionProbability/50:
		time.Sleep(drawLogUniform(10*time.Microsecond, 20*time.Millisecond))
	case draw < c.preemptionProbability:
		runtime.Gosched()
	}
}

// findCurrentMachine returns nil unless a node's goroutine calls it.
func (c *cluster) findCurrentMachine() *machine {
	current := scheduler.GetCurrentProcess()
	for _, m := range c.machines {
		if m.process != nil && &m.process.Process == current {
			return m
		}
	}
	return nil
}
