package scenario

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

// splitTimeout ends the wait for a split, which not every join causes.
const splitTimeout = 10 * time.Second

// delaySplitOfFollowers keeps a split's child without a majority while its parent continues. One follower stalls in
// the split. The other crashes with the entry unapplied, and returns once the parent may have truncated or removed it.
func (c *cluster) delaySplitOfFollowers() {
	resumeFaults := c.suspendFaults()
	members, started, resumed := c.shuffleMembers(), make(chan struct{}), make(chan struct{})
	var first *machine
	var restartFollower func()
	c.observeEvent = func(m *machine, name string) {
		switch {
		case name != "split/before-flush":
		case first == nil:
			first = m
			crashed := members[0]
			if crashed == first {
				crashed = members[1]
			}
			c.logEvent("FAULT kill %s, and stall the split on all nodes but %s", crashed, first)
			scheduler.RunOutsideProcess(func() { restartFollower = killNode(crashed) })
			close(started)
		case m != first:
			<-resumed
		}
	}
	c.joinNode()
	select {
	case <-started:
		// The first restart shortens the log. With the second, the leader forgets that the follower has the entry.
		c.minimizeThresholds()
		killNode(first)()
		time.Sleep(drawLogUniform(8*time.Second, 25*time.Second))
		killNode(first)()
		time.Sleep(drawLogUniform(time.Second, 4*time.Second))
		restartFollower()
		time.Sleep(drawLogUniform(time.Second, 8*time.Second))
	case <-time.After(splitTimeout):
	}
	c.observeEvent = nil
	resumeFaults()
	close(resumed)
	c.startFaults(c.faultPhaseDuration)
}

// changeMembersBeforeSplit stalls each split that has read its shard's members, until a decommission has added one.
func (c *cluster) changeMembersBeforeSplit() {
	leaving, started, resumed := chooseOne(c.listMembers()...), make(chan struct{}, 1), make(chan struct{})
	c.observeEvent = func(_ *machine, name string) {
		if name == "split/before-propose" {
			concurrent.Signal(started)
			<-resumed
		}
	}
	c.joinNode()
	select {
	case <-started:
	case <-time.After(splitTimeout):
	}
	resume := sync.OnceFunc(func() { close(resumed) })
	time.AfterFunc(2*splitTimeout, resume)
	c.observeLogLine = func(m *machine, line string) {
		if m == c.machines[len(c.machines)-1] && strings.Contains(line, `"installed a snapshot" shard=`) {
			resume()
		}
	}
	c.WaitUntilRepaired()
	c.removeMachine(leaving)
	<-resumed
	c.observeEvent, c.observeLogLine = nil, nil
}

// skipSplitOfFollower leaves a split's child on one node. One follower misses the entry, and returns once the parent may
// have truncated it. The other stalls in the split, and then stays down.
func (c *cluster) skipSplitOfFollower() {
	defer c.suspendFaults()()
	members, isStalled, resumed := c.shuffleMembers(), make(chan struct{}, 1), make(chan struct{})
	var leader, lagging, stalled *machine
	restartLagging := func() {}
	c.observeEvent = func(m *machine, name string) {
		switch {
		case name == "split/before-propose" && leader == nil && slices.Contains(members, m):
			followers := slices.DeleteFunc(members, func(other *machine) bool { return other == m })
			leader, lagging, stalled = m, followers[0], followers[1]
			c.logEvent("FAULT kill %s before the split, and stall it on %s", lagging, stalled)
			scheduler.RunOutsideProcess(func() { restartLagging = killNode(lagging) })
		case name == "split/before-flush" && m == stalled:
			concurrent.Signal(isStalled)
			<-resumed
		}
	}
	c.joinNode()
	select {
	case <-isStalled:
		time.Sleep(drawLogUniform(8*time.Second, 25*time.Second))
		restartStalled := killNode(stalled)
		restartLagging()
		c.requireProgressWithout([]*machine{stalled}, []*machine{leader, lagging})
		restartStalled()
	case <-time.After(splitTimeout):
		restartLagging()
	}
	c.observeEvent = nil
	close(resumed)
}
