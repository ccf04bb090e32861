package scenario

import (
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

// failLeaderDuringMove decommissions a node. The leader that demotes it reaches no other
// member from then on, and fails once it has sent that node the commit and further entries.
func (c *cluster) failLeaderDuringMove() {
	if c.corruptMachine != nil {
		return // It would be a second failed node.
	}
	leaving := c.chooseLeavingMachine()
	var ended chan struct{}
	c.observeLogLine = func(leader *machine, line string) {
		if leader == leaving || !strings.Contains(line, "Node:"+leaving.nodeID+" Learner:true") {
			return
		}
		c.observeLogLine, ended = nil, make(chan struct{})
		c.logEvent("FAULT fail the leader %s after its demotion of %s", leader, leaving)
		unblock := applyToEach(c.listMembers(leader, leaving), func(m *machine) func() { return leader.host.Block(m.host) })
		scheduler.RunOutsideProcess(func() {
			time.AfterFunc(300*time.Millisecond, func() {
				defer close(ended)
				defer cutPower(leader)()
				defer unblock()
				c.requireProgressWithout([]*machine{leader}, c.listMembers(leader, leaving))
			})
		})
	}
	c.removeMachine(leaving)
	c.observeLogLine = nil
	if ended != nil {
		<-ended
	}
}

// stopDuringMembershipChanges shuts down nodes whose appliers have reached a membership change, which
// then outlasts the drain.
func (c *cluster) stopDuringMembershipChanges() {
	defer c.suspendFaults()()
	leaving, stopped := c.chooseLeavingMachine(), map[*machine]bool{}
	c.observeEvent = func(m *machine, name string) {
		switch {
		case stopped[m]:
		case name == "host/after-apply":
			time.Sleep(drawExponential(300 * time.Millisecond)) // The change gets further entries in its batch.
		case name == "host/before-membership-change" && m != leaving && isChosen(0.4):
			stopped[m] = true
			c.logEvent("FAULT shut down %s in a membership change", m)
			c.faults.activeCount++
			scheduler.RunOutsideProcess(func() {
				restart := shutDownNode(m)
				go func() {
					restart()
					c.faults.activeCount--
				}()
			})
			time.Sleep(drawLogUniform(time.Second, 8*time.Second))
		}
	}
	c.removeMachine(leaving)
	c.observeEvent = nil
	c.waitForActiveFaults()
}

// stallNewLeaderBeforeSnapshot makes a new leader send a snapshot after it has applied entries
// that only its term has committed, and before it has applied an entry of that term.
func (c *cluster) stallNewLeaderBeforeSnapshot() {
	defer c.suspendFaults()()
	members, isAdded := c.listMembers(), make(chan *machine, 1)
	c.observeLogLine = func(leader *machine, line string) {
		joined := c.machines[len(c.machines)-1]
		if !slices.Contains(members, joined) && strings.Contains(line, "Node:"+joined.nodeID+" Learner:true") &&
			!strings.Contains(line, "group=0") {
			c.observeLogLine = nil
			isAdded <- leader
		}
	}
	c.joinNode()
	select {
	case leader := <-isAdded:
		joined := c.machines[len(c.machines)-1]
		c.logEvent("FAULT kill the learner %s, drop the messages to %s, and stall the other appliers", joined, leader)
		restart := killNode(joined)
		unblock := applyToEach(c.listMembers(leader), func(m *machine) func() { return m.host.Block(leader.host) })
		c.observeEvent = func(m *machine, name string) {
			if name == "host/after-apply" && m != joined {
				time.Sleep(drawExponential(time.Second))
			}
		}
		time.Sleep(drawLogUniform(500*time.Millisecond, 2*time.Second))
		restart()
		time.Sleep(5 * time.Second)
		unblock()
	case <-time.After(splitTimeout):
	}
	c.observeEvent, c.observeLogLine = nil, nil
}
