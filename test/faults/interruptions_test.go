package faults

import (
	"time"

	"github.com/lagbound/lagbound/internal/base/faultinject"
)

// interruptions are faults that write no record and need no workload, so they can
// be injected during a restore. Each returns once it has removed its cause.
var interruptions = []fault{
	{"restart-node", func(c *testCluster) { c.interruptNode((*testNode).kill, (*testNode).start) }},
	{"pause-node", func(c *testCluster) { c.interruptNode((*testNode).pause, (*testNode).resume) }},
	{"isolate-node", func(c *testCluster) {
		c.interruptNode(c.isolateNode, func(*testNode) { forEach(c.getNodes(), (*testNode).heal) })
	}},
	{"replace-disk", func(c *testCluster) {
		c.interruptNode((*testNode).kill, func(node *testNode) {
			node.removeData()
			node.start()
		})
	}},
	{"restart-all", func(c *testCluster) {
		forEach(c.getNodes(), (*testNode).kill)
		forEach(c.getNodes(), (*testNode).start)
	}},
}

// interruptNode fails any one node, usually for longer than an election takes.
func (c *testCluster) interruptNode(begin, end func(*testNode)) {
	victim := chooseOne(c, c.getNodes()...)
	begin(victim)
	c.sleepBetween(300*time.Millisecond, 2*time.Second)
	end(victim)
}

func (c *testCluster) isolateNode(node *testNode) {
	cutLinks([]*testNode{node}, c.getNodes(node), faultinject.Stall)
	cutLinks(c.getNodes(node), []*testNode{node}, faultinject.Stall)
}

// drawInterruptions returns two interruptions and the faults in required, in random order.
func (c *testCluster) drawInterruptions(required ...fault) []fault {
	faults := required
	for range 2 {
		faults = append(faults, chooseOne(c, interruptions...))
	}
	return shuffleFaults(c.random, faults)
}
