package scenario

import (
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
