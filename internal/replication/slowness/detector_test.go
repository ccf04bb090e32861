package slowness

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

const interval = 200 * time.Millisecond

// machine is a simulated node. A probe between two machines takes the sum of their linkDelay.
type machine struct {
	detector  *Detector
	delays    Delays
	linkDelay time.Duration
	isDown    bool
}

type delivery struct {
	at       time.Duration
	from, to int
	data     []byte
}

type cluster struct {
	t        *testing.T
	now      time.Duration
	machines []*machine
	inFlight []delivery
	// logBytes is what each machine appends in an interval.
	logBytes int64
}

func newCluster(t *testing.T, nodeCount int) *cluster {
	c := &cluster{t: t}
	for range nodeCount {
		c.machines = append(c.machines, &machine{detector: NewDetector(interval)})
	}
	c.heal()
	c.runFor(2 * time.Second)
	return c
}

func (c *cluster) heal() {
	for _, m := range c.machines {
		m.delays, m.linkDelay, m.isDown = Delays{Sync: 2 * time.Millisecond, Apply: time.Millisecond}, time.Millisecond/2, false
	}
}

// readClock gives each machine another origin.
func readClock(index int, now time.Duration) time.Duration {
	return now + time.Duration(index+1)*time.Hour
}

func (c *cluster) runFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.now += interval {
		c.inFlight = slices.DeleteFunc(c.inFlight, func(d delivery) bool {
			if d.at <= c.now {
				probe, isValid := DecodeProbe(d.data)
				require.True(c.t, isValid)
				c.machines[d.to].detector.AddProbe(readClock(d.to, d.at), transport.NodeID(d.from), probe)
			}
			return d.at <= c.now
		})
		for from, m := range c.machines {
			if !m.isDown {
				c.updateMachine(from, m)
			}
		}
	}
}

func (c *cluster) updateMachine(from int, m *machine) {
	members := map[transport.NodeID]bool{}
	for to := range c.machines {
		members[transport.NodeID(to)] = to != from
	}
	m.detector.Update(readClock(from, c.now), m.delays, c.logBytes, members)
	for to, other := range c.machines {
		if to != from {
			data := m.detector.NewProbe(readClock(from, c.now), transport.NodeID(to)).Encode()
			c.inFlight = append(c.inFlight, delivery{c.now + m.linkDelay + other.linkDelay, from, to, data})
		}
	}
}

// requireCause checks the first machine, and that no other is slow.
func (c *cluster) requireCause(expected Cause) {
	c.t.Helper()
	require.Equal(c.t, expected, c.machines[0].detector.GetCause())
	for _, m := range c.machines[1:] {
		require.Equal(c.t, NotSlow, m.detector.GetCause())
	}
}

func TestOnlyASlowMinorityIsFoundAndRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(m []*machine)
		within   time.Duration
		expected Cause
	}{
		"delayed link":   {func(m []*machine) { m[0].linkDelay = 50 * time.Millisecond }, 3 * time.Second, Network},
		"congested link": {func(m []*machine) { m[0].linkDelay = time.Hour }, 2 * time.Second, Network},
		"slow disk":      {func(m []*machine) { m[0].delays.Sync = 40 * time.Millisecond }, 2 * time.Second, Disk},
		"stalled disk":   {func(m []*machine) { m[0].delays.Sync = time.Second }, 3 * interval, Disk},
		"busy processor": {func(m []*machine) { m[0].delays.Scheduling = 30 * time.Millisecond }, 2 * time.Second, Processor},
		"slow apply":     {func(m []*machine) { m[0].delays.Apply = 40 * time.Millisecond }, 2 * time.Second, Apply},
		"slow disk and a dead peer": {
			func(m []*machine) { m[0].delays.Sync, m[1].isDown = 40*time.Millisecond, true }, 2 * time.Second, Disk,
		},
		"small difference": {func(m []*machine) { m[0].delays.Sync = 12 * time.Millisecond }, time.Minute, NotSlow},
		"dead peer":        {func(m []*machine) { m[1].isDown = true }, time.Minute, NotSlow},
		"slow majority": {func(m []*machine) {
			for _, slow := range m[:len(m)/2+1] {
				slow.delays.Sync = 600 * time.Millisecond
			}
		}, time.Minute, NotSlow},
	} {
		for nodeCount := 3; nodeCount <= 6; nodeCount++ {
			t.Run(fmt.Sprintf("%s among %d", name, nodeCount), func(t *testing.T) {
				c := newCluster(t, nodeCount)
				test.inject(c.machines)
				c.runFor(test.within)
				c.requireCause(test.expected)
				c.heal()
				c.runFor(9 * time.Second)
				c.requireCause(test.expected)
				c.runFor(3 * time.Second)
				c.requireCause(NotSlow)
			})
		}
	}
}

func TestEarlierDelaysOfAllNodesHideNoSlowNode(t *testing.T) {
	c := newCluster(t, 3)
	for _, m := range c.machines {
		m.delays.Scheduling = 200 * time.Millisecond
	}
	c.runFor(time.Minute)
	c.heal()
	c.machines[0].linkDelay = 25 * time.Millisecond
	c.runFor(6 * time.Second)
	c.requireCause(Network)
}

func TestSpikesAndIdlePeersMakeNoNodeSlow(t *testing.T) {
	c, random := newCluster(t, 3), rand.New(rand.NewPCG(1, 0))
	for sample := range 20_000 {
		for i, m := range c.machines {
			m.delays.Sync = time.Duration(20+random.IntN(20)) * time.Millisecond
			if sample%50 == 10*i {
				m.delays.Sync = 5 * time.Second
			} else if i > 0 && sample%100 > 50 {
				m.delays.Sync = 0
			}
		}
		c.runFor(interval)
		c.requireCause(NotSlow)
	}
}

func TestNodeThatIsSlowOnlyUnderLoadSeldomReturns(t *testing.T) {
	c, returnCount := newCluster(t, 3), 0
	m := c.machines[0]
	for c.now < time.Hour {
		c.heal()
		wasSlow := m.detector.GetCause() != NotSlow
		if !wasSlow {
			m.delays.Scheduling = 50 * time.Millisecond
		}
		c.runFor(interval)
		if wasSlow && m.detector.GetCause() == NotSlow {
			returnCount++
		}
	}
	require.InDelta(t, 3+int(time.Hour/maxRecoveryTime), returnCount, 2)
}

func TestLongestSyncOmitsSilentPeers(t *testing.T) {
	c := newCluster(t, 3)
	c.machines[1].delays.Sync = time.Second
	c.runFor(time.Second)
	require.Equal(t, time.Second, c.machines[0].detector.GetLongestSync(readClock(0, c.now)))
	c.machines[1].isDown = true
	c.runFor(time.Second)
	require.Equal(t, 2*time.Millisecond, c.machines[0].detector.GetLongestSync(readClock(0, c.now)))
}

func TestMeanIncludesAStall(t *testing.T) {
	var meter Meter
	collect := func(now time.Duration) time.Duration {
		var mean Mean
		mean.Collect(&meter, now)
		return mean.GetDuration()
	}
	for range 3 {
		meter.Begin(100)
	}
	meter.Finish(100, 110)
	meter.Finish(100, 130)
	require.EqualValues(t, 20, collect(135))
	require.EqualValues(t, 30, collect(140))
	require.EqualValues(t, 70, collect(200))
	meter.Finish(100, 300)
	require.EqualValues(t, 200, collect(300))
	require.Zero(t, collect(400))
}

func TestUnknownProbeIsIgnored(t *testing.T) {
	data := Probe{SentAt: 1}.Encode()
	for _, invalid := range [][]byte{nil, data[:3], append([]byte{probeVersion + 1}, data[1:]...)} {
		_, isValid := DecodeProbe(invalid)
		require.False(t, isValid)
	}
}

func TestContentionCountsOnlyOtherPrograms(t *testing.T) {
	for name, test := range map[string]struct{ running, waiting, expected time.Duration }{
		"own load":        {4 * time.Second, 3 * time.Second, 0},
		"nearly idle":     {time.Millisecond, 50 * time.Millisecond, 0},
		"a fifth of them": {time.Second, 4 * time.Second, 3 * referenceWork},
	} {
		var contention Contention
		contention.AddSample(time.Hour, time.Minute, time.Minute)
		contention.AddSample(time.Hour+time.Second, time.Minute+test.running, time.Minute+test.waiting)
		require.Equal(t, test.expected, contention.Delay, name)
	}
}
