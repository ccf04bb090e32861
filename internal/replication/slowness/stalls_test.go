package slowness

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	tickInterval = interval / 4
	millisecond  = time.Millisecond
	timeStep     = 5 * millisecond
)

// stallPattern returns the lengths of a machine's next period of running, and of the stall after it.
type stallPattern func() (running, stalled time.Duration)

func newFixedStalls(stalled, running time.Duration) stallPattern {
	return func() (time.Duration, time.Duration) { return running, stalled }
}

// newRandomStalls withholds the given fraction of the time.
func newRandomStalls(seed uint64, fraction float64, mean time.Duration) stallPattern {
	random := rand.New(rand.NewPCG(seed, 0))
	draw := func(factor float64) time.Duration { return time.Duration(random.ExpFloat64() * factor * float64(mean)) }
	return func() (time.Duration, time.Duration) { return draw((1 - fraction) / fraction), draw(1) }
}

// stallingMachine runs the timer of a host. Its probes take no time.
type stallingMachine struct {
	detector             *Detector
	lateness             Lateness
	stalls               stallPattern
	stallStart, stallEnd time.Duration
	dueAt, tickAt        time.Duration
	probedAt             time.Duration
}

type stallingCluster struct {
	now      time.Duration
	machines [3]stallingMachine
	// load is in bytes per second.
	load float64
}

func newStallingCluster() *stallingCluster {
	c := &stallingCluster{now: time.Hour, load: 1e6}
	for i := range c.machines {
		c.machines[i] = stallingMachine{detector: NewDetector(interval), dueAt: c.now, tickAt: c.now, probedAt: c.now}
		c.machines[i].lateness.ScheduleWakeUp(c.now, c.now, tickInterval, false)
	}
	c.runFor(2 * time.Second)
	return c
}

func (c *stallingCluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += timeStep {
		for i := range c.machines {
			m := &c.machines[i]
			for m.stalls != nil && m.stallEnd <= c.now {
				running, stalled := m.stalls()
				m.stallStart = max(m.stallEnd, c.now-tickInterval) + running
				m.stallEnd = m.stallStart + stalled
			}
			if c.now >= m.dueAt && (c.now < m.stallStart || c.now >= m.stallEnd) {
				c.wakeMachine(i)
			}
		}
	}
}

func (c *stallingCluster) wakeMachine(index int) {
	m := &c.machines[index]
	// The timer of a running machine is punctual, although runFor advances in steps.
	wokeAt := c.now
	if c.now-m.dueAt < timeStep {
		wokeAt = m.dueAt
	}
	m.lateness.AddWakeUp(wokeAt)
	if wokeAt >= m.tickAt {
		m.tickAt = wokeAt.Truncate(tickInterval) + tickInterval
		c.tickMachine(index)
	}
	m.dueAt = m.lateness.ScheduleWakeUp(wokeAt, m.tickAt, tickInterval, false)
}

func (c *stallingCluster) tickMachine(index int) {
	m := &c.machines[index]
	if c.now-m.probedAt < interval {
		return
	}
	delays := Delays{Sync: 2 * millisecond, Apply: millisecond, Scheduling: m.lateness.Collect()}
	members := map[transport.NodeID]bool{0: index != 0, 1: index != 1, 2: index != 2}
	m.detector.Update(c.now, delays, int64(c.load*(c.now-m.probedAt).Seconds()), members)
	m.probedAt = c.now
	for other := range c.machines {
		if other != index {
			c.machines[other].detector.AddProbe(c.now, transport.NodeID(index), m.detector.NewProbe(c.now, transport.NodeID(other)))
		}
	}
}

func (c *stallingCluster) getCause(index int) Cause { return c.machines[index].detector.GetCause() }

func (c *stallingCluster) listFasterNodes(index int) (nodes []transport.NodeID) {
	for _, peer := range c.machines[index].detector.ListFasterPeers(c.now) {
		nodes = append(nodes, peer.Node)
	}
	return nodes
}

func TestLatenessIsTheMeanWait(t *testing.T) {
	var lateness Lateness
	lateness.AddTick(400*millisecond, tickInterval)
	for range 12 {
		lateness.AddTick(0, tickInterval)
	}
	require.InDelta(t, 90*millisecond, lateness.Collect(), 1000)
	lateness.AddTick(3*millisecond, tickInterval)
	require.InDelta(t, 3*millisecond, lateness.Collect(), 1000)
}

func TestNodeThatStallsInBurstsIsSlowUntilTheyEnd(t *testing.T) {
	for _, cycle := range [][2]time.Duration{
		{146, 54}, {400, 600}, {450, 350}, {900, 1100}, {1460, 540}, {3000, 1100}, {1000, 5000},
	} {
		stalled, running := cycle[0]*millisecond, cycle[1]*millisecond
		t.Run(fmt.Sprintf("%s of %s", stalled, stalled+running), func(t *testing.T) {
			c := newStallingCluster()
			c.machines[0].stalls = newFixedStalls(stalled, running)
			c.runFor(max(3*(stalled+running)+interval, time.Second))
			for range 300 {
				require.Equal(t, [...]Cause{Processor, NotSlow, NotSlow}, [...]Cause{c.getCause(0), c.getCause(1), c.getCause(2)})
				c.runFor(interval)
			}
			c.machines[0].stalls = nil
			c.runFor(running + stalled + maxCurrentTime + minRecoveryTime + time.Second)
			require.Equal(t, NotSlow, c.getCause(0))
			require.Empty(t, c.listFasterNodes(0))
		})
	}
}

// H1220
func TestThrottledNodeIsSlowAtEveryPhaseOfItsQuota(t *testing.T) {
	const quotaPeriod = 100 * millisecond
	for _, stalled := range []time.Duration{75 * millisecond, 80 * millisecond, 90 * millisecond} {
		for phase := time.Duration(0); phase < quotaPeriod; phase += timeStep {
			c := newStallingCluster()
			m := &c.machines[0]
			m.stallStart, m.stallEnd = c.now+phase, c.now+phase+stalled
			m.stalls = newFixedStalls(stalled, quotaPeriod-stalled)
			c.runFor(3 * time.Second)
			require.Equal(t, Processor, c.getCause(0), "stalls of %s at phase %s", stalled, phase)
		}
	}
}

func TestIdleNodeWakesOnlyForItsTicks(t *testing.T) {
	var lateness Lateness
	const period = 2 * tickInterval
	for now := time.Hour; now < time.Hour+time.Second; now += period {
		require.Equal(t, now+period, lateness.ScheduleWakeUp(now+millisecond, now+period, period, true))
		lateness.AddWakeUp(now + period + millisecond)
	}
	require.InDelta(t, millisecond, lateness.Collect(), 1000)
}

func TestSingleStallMakesNoNodeSlow(t *testing.T) {
	c := newStallingCluster()
	c.machines[0].stallStart, c.machines[0].stallEnd = c.now, c.now+4*time.Second
	for range 100 {
		c.runFor(interval)
		require.Equal(t, NotSlow, c.getCause(0))
	}
}

func TestNodesThatStallEquallyAreSeldomSlow(t *testing.T) {
	for _, mean := range []time.Duration{3 * millisecond, 20 * millisecond, 50 * millisecond} {
		c, slowCount := newStallingCluster(), 0
		for i := range c.machines {
			c.machines[i].stalls = newRandomStalls(uint64(i), 0.15, mean)
		}
		const sampleCount = 1800
		for range sampleCount {
			c.runFor(time.Second)
			if c.getCause(0) != NotSlow || len(c.listFasterNodes(0)) > 0 {
				slowCount++
			}
		}
		require.Less(t, slowCount, sampleCount/6, "stalls of %s", mean)
	}
}

func TestOccasionalStallsOfAllNodesRankNoneFirst(t *testing.T) {
	c, rankedCount := newStallingCluster(), 0
	for i := range c.machines {
		c.machines[i].stalls = newRandomStalls(uint64(i), 0.04, 240*millisecond)
	}
	const sampleCount = 1800
	for range sampleCount {
		c.runFor(time.Second)
		rankedCount += min(len(c.listFasterNodes(0)), 1)
	}
	require.Less(t, rankedCount, sampleCount/50)
}

func TestTwoSlowNodesFindTheFastOne(t *testing.T) {
	c := newStallingCluster()
	c.machines[0].stalls, c.machines[1].stalls = newRandomStalls(1, 0.7, 80*millisecond), newRandomStalls(2, 0.7, 80*millisecond)
	c.runFor(3 * time.Second)
	for range 60 {
		require.EqualValues(t, 2, c.listFasterNodes(0)[0])
		require.EqualValues(t, 2, c.listFasterNodes(1)[0])
		require.Empty(t, c.listFasterNodes(2))
		c.runFor(time.Second)
	}
}

func TestNodeThatWasSlowInItsCatchUpRecoversAtTheUsualLoad(t *testing.T) {
	c := newStallingCluster()
	c.machines[0].stalls, c.load = newRandomStalls(1, 0.73, 50*millisecond), 20e6
	c.runFor(time.Minute)
	c.machines[0].stalls, c.load = nil, 1e6
	c.runFor(time.Minute)
	require.Equal(t, NotSlow, c.getCause(0))
}

func TestIdlenessProvesNoRecovery(t *testing.T) {
	c := newStallingCluster()
	first := &c.machines[0]
	first.stalls = newRandomStalls(1, 0.73, 50*millisecond)
	c.runFor(time.Minute)
	first.stalls, c.load = nil, 0
	c.runFor(3 * time.Minute)
	require.Equal(t, Processor, c.getCause(0))

	retained := first.detector.GetRetained()
	first.detector = NewDetector(interval)
	first.detector.RestoreVerdict(retained)
	c.runFor(3 * time.Minute)
	require.Equal(t, Processor, c.getCause(0))

	c.load = 0.5e6
	c.runFor(minRecoveryTime)
	require.Equal(t, NotSlow, c.getCause(0))
	require.Zero(t, first.detector.GetRetained())

	first.detector.RestoreVerdict(retained)
	c.load = 0
	c.runFor(maxRetention)
	require.Equal(t, NotSlow, c.getCause(0), "a machine may have recovered meanwhile")
}
