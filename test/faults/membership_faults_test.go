package faults

import (
	"context"
	"fmt"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/faultinject"
)

// crashDuringChange arms one of candidates at a step of a split or a move. poll
// restarts the node if it has crashed, and finish also disarms it.
func (c *testCluster) crashDuringChange(candidates []*testNode) (poll, finish func()) {
	victim := chooseOne(c, candidates...)
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"cluster/split-reserved", "split/before-flush", "split/after-flush", "cluster/state-stored", "host/before-install",
		"host/before-tombstone", "host/before-destroy", "host/after-destroy")})
	isFinished := false
	finish = func() {
		if !isFinished {
			isFinished = true
			victim.restartAfterCrash(hasFired)
		}
	}
	return func() {
		if hasFired() {
			finish()
		}
	}, finish
}

// startNewNode starts a node that joins the cluster, and its clients.
func (c *testCluster) startNewNode(arguments ...string) *testNode {
	process, err := c.processes.AddNode()
	require.NoError(c.t, err)
	process.Arguments = append(process.Arguments, arguments...)
	node := c.addNode(process)
	node.start()
	if c.Workload != nil {
		c.Workload.StartClients(node)
	}
	return node
}

var joinFault = fault{"join-node", (*testCluster).joinNode}

// joinNode adds a node, and waits until replicas have moved to it.
func (c *testCluster) joinNode() {
	poll, finish := c.crashDuringChange(c.getNodes())
	joined := c.startNewNode()
	c.WaitUntil(joined.Name+" has a replica and no move is in progress", func(ctx context.Context) error {
		poll()
		status, call := joined.client.GetStatus(ctx)
		for _, node := range status.GetNodes() {
			if node.Name == joined.Name && node.ReplicaCount > 0 {
				return c.CheckReplicas(status)
			}
		}
		return fmt.Errorf("status is %v, with call %+v", status, call)
	})
	finish()
	c.logEvent("the cluster has %d shards", len(c.GetStatus(joined).Shards))
}

// decommission repeats the request, each time at the node that getNode returns.
func (c *testCluster) decommission(name string, getNode func() *testNode) {
	c.WaitUntil(name+" is decommissioned", func(ctx context.Context) error {
		_, err := getNode().client.Service.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: name})
		return err
	})
}

func (c *testCluster) decommissionNode() {
	if len(c.getNodes()) == c.replicaCount {
		c.joinNode()
		c.WaitUntilRepaired()
	}
	victim := c.chooseVictim()
	remaining := c.getNodes(victim)
	poll, finish := c.crashDuringChange(remaining)
	c.logEvent("decommission %s", victim)
	c.decommission(victim.Name, func() *testNode {
		poll()
		return remaining[0]
	})
	finish()
	victim.isDecommissioned.Store(true)
	victim.kill()
}
