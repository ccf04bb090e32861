package faults

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/faultinject"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
)

// chooseVictim prefers a leader.
func (c *testCluster) chooseVictim() *testNode {
	if c.random.IntN(3) > 0 {
		return c.findLeader()
	}
	return chooseOne(c, c.getNodes()...)
}

// chooseMinority returns the most nodes that every shard can lose.
func (c *testCluster) chooseMinority() []*testNode {
	victims := []*testNode{c.chooseVictim()}
	for len(victims) < (c.replicaCount-1)/2 {
		victims = append(victims, chooseOne(c, c.getNodes(victims...)...))
	}
	return victims
}

// holdFault requires progress without victims, and then lets the fault last a
// random time, which in one case of three exceeds the lag bound.
func (c *testCluster) holdFault(victims ...*testNode) {
	end := time.Now().Add(chooseOne(c, 300*time.Millisecond, 1200*time.Millisecond, c.lagBound+700*time.Millisecond))
	c.RequireProgress(c.getNodes(victims...))
	time.Sleep(time.Until(end))
}

func forEach(nodes []*testNode, action func(*testNode)) {
	for _, node := range nodes {
		action(node)
	}
}

func (c *testCluster) killMinority() {
	victims := c.chooseMinority()
	forEach(victims, (*testNode).kill)
	c.holdFault(victims...)
	forEach(victims, (*testNode).start)
}

// killAll restarts a majority first, which must serve without the rest.
func (c *testCluster) killAll() {
	late := c.chooseMinority()
	c.logEvent("kill all nodes")
	forEach(c.getNodes(), (*testNode).sampleMemory)
	c.processes.Kill()
	forEach(c.getNodes(late...), (*testNode).start)
	c.RequireProgress(c.getNodes(late...))
	forEach(late, (*testNode).start)
}

func (c *testCluster) killDuringRecovery() {
	victim := c.chooseVictim()
	for range 4 {
		victim.kill()
		victim.start()
		c.sleepBetween(20*time.Millisecond, 500*time.Millisecond)
	}
}

// pauseLeader replaces a paused leader's data, and has reads of that data waiting
// in its socket when it resumes.
func (c *testCluster) pauseLeader() {
	leader := c.findLeader()
	leader.pause()
	c.holdFault(leader)
	var ids []string
	for _, probe := range driver.GenerateProbes() {
		ids = append(ids, probe.ID)
	}
	boundedQuery := driver.ProbeQuery
	boundedQuery.IsStrong = false
	var requests sync.WaitGroup
	ctx, cancel := context.WithTimeout(c.t.Context(), 2*driver.RequestTimeout)
	defer cancel()
	requests.Go(func() { leader.client.Read(ctx, ids) })
	for _, request := range []checker.QueryRequest{driver.ProbeQuery, boundedQuery, {Kind: checker.Count}} {
		requests.Go(func() { leader.client.Query(ctx, request) })
	}
	time.Sleep(20 * time.Millisecond)
	leader.resume()
	requests.Wait()
}

// pauseBuilders pauses a minority's builders, which must not stop writes, or all
// builders for longer than the lag bound, which must not change any answer.
func (c *testCluster) pauseBuilders() {
	victims := c.chooseMinority()
	c.pauseBuildersOf(victims)
	c.holdFault(victims...)
	if c.random.IntN(2) == 0 {
		c.pauseAllBuilders()
	}
	forEach(victims, (*testNode).heal)
}

func (c *testCluster) pauseAllBuilders() {
	c.pauseBuildersOf(c.getNodes())
	time.Sleep(c.lagBound + time.Second)
	forEach(c.getNodes(), (*testNode).heal)
}

func (c *testCluster) pauseBuildersOf(nodes []*testNode) {
	for _, node := range nodes {
		node.inject(faultinject.Faults{PausedFailpoint: "builder/before-apply"})
	}
}

// arm sets a trigger and returns a function that reports whether it has fired.
func (n *testNode) arm(trigger faultinject.Trigger) (hasFired func() bool) {
	trigger.ID = driver.GenerateToken()
	n.inject(faultinject.Faults{Trigger: trigger})
	return func() bool { return faultinject.HasFired(n.controlDirectory, trigger) }
}

func (c *testCluster) waitUntilFired(hasFired func() bool) {
	c.t.Helper()
	c.WaitUntil("the failpoint is reached", func(context.Context) error {
		if !hasFired() {
			return errors.New("the trigger has not fired")
		}
		return nil
	})
}

// restartAfterCrash disarms the node, and starts it if its trigger has fired.
func (n *testNode) restartAfterCrash(hasFired func() bool) {
	n.heal()
	n.cluster.logEvent("the trigger of %s fired: %t", n, hasFired())
	if hasFired() {
		n.Kill()
		n.start()
	}
}

func (c *testCluster) panicBuilder() {
	victim := c.chooseVictim()
	c.waitUntilFired(victim.arm(faultinject.Trigger{
		Failpoint: chooseOne(c, "builder/before-apply", "builder/after-apply", "builder/after-apply", "builder/after-repair"),
		IsPanic:   true,
	}))
	c.RequireProgress(c.getNodes(victim))
	victim.heal()
}

func (c *testCluster) crashInSteadyState() {
	victim := c.chooseVictim()
	hasFired := victim.arm(faultinject.Trigger{SkipCount: c.random.Int64N(3), Failpoint: chooseOne(c,
		"wal/before-sync", "wal/after-sync", "apply/before-commit", "apply/after-commit", "host/after-apply",
		"builder/before-apply", "builder/after-apply", "builder/after-repair")})
	c.waitUntilFired(hasFired)
	c.holdFault(victim)
	victim.restartAfterCrash(hasFired)
}

// crashInCheckpoint crashes in the checkpoint of a graceful shutdown, which replaces an earlier one.
func (c *testCluster) crashInCheckpoint() {
	victim := c.chooseVictim()
	require.NoError(c.t, victim.stop())
	victim.start()
	c.WaitUntilRepaired()
	c.sleepBetween(200*time.Millisecond, 600*time.Millisecond)
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"checkpoint/after-slice", "checkpoint/before-sync", "checkpoint/before-remove",
		"checkpoint/before-flush", "checkpoint/before-rename", "checkpoint/after-rename", "checkpoint/before-truncate")})
	if err := victim.stop(); !hasFired() {
		require.NoError(c.t, err)
		victim.start()
	}
	victim.restartAfterCrash(hasFired)
}

// crashInRepair crashes a wiped node while it copies its replicas.
func (c *testCluster) crashInRepair() {
	victim := c.chooseVictim()
	victim.kill()
	victim.removeData()
	hasFired := victim.arm(faultinject.Trigger{Failpoint: chooseOne(c,
		"identity/before-rename", "identity/after-rename", "wal/before-rename", "wal/after-rename",
		"cluster-state/before-rename", "cluster/state-stored", "host/after-stage", "host/before-install",
		"host/after-install", "snapshot/before-ingest", "snapshot/after-ingest", "builder/after-reconcile")})
	victim.start()
	c.waitUntilFired(hasFired)
	victim.restartAfterCrash(hasFired)
}
