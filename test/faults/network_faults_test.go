package faults

import "github.com/lagbound/lagbound/internal/base/faultinject"

// cutLinks sets the fault of the connections that each source opens to each target.
func cutLinks(sources, targets []*testNode, fault faultinject.LinkFault) {
	links := map[string]faultinject.LinkFault{}
	for _, target := range targets {
		links[target.PeerAddress] = fault
	}
	for _, source := range sources {
		source.inject(faultinject.Faults{Links: links})
	}
}

// Clients reach every node during every partition.
func (c *testCluster) partitionSymmetrically() {
	minority, fault := c.chooseMinority(), chooseOne(c, faultinject.Stall, faultinject.Stall, faultinject.Reset)
	cutLinks(minority, c.getNodes(minority...), fault)
	cutLinks(c.getNodes(minority...), minority, fault)
	c.holdFault(minority...)
	forEach(c.getNodes(), (*testNode).heal)
}

// partitionOneWay loses the calls, or only the responses, of one side.
func (c *testCluster) partitionOneWay() {
	minority, fault := c.chooseMinority(), chooseOne(c, faultinject.Stall, faultinject.StallResponses, faultinject.Reset)
	sources, targets := minority, c.getNodes(minority...)
	if c.random.IntN(2) == 0 {
		sources, targets = targets, sources
	}
	cutLinks(sources, targets, fault)
	c.holdFault(minority...)
	forEach(sources, (*testNode).heal)
}

// partitionPartially separates two nodes that both still reach all others.
func (c *testCluster) partitionPartially() {
	first := []*testNode{c.findLeader()}
	second := []*testNode{chooseOne(c, c.getNodes(first...)...)}
	fault := chooseOne(c, faultinject.Stall, faultinject.Reset)
	cutLinks(first, second, fault)
	cutLinks(second, first, fault)
	c.holdFault(first[0], second[0])
	forEach(append(first, second...), (*testNode).heal)
}
