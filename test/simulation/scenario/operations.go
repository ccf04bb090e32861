package scenario

import (
	"context"
	"math/rand/v2"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/checker"
	"github.com/lagbound/lagbound/test/driver"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

const (
	maxMemberCount = 6
	// A copy pauses before each file for a mean time between minCopyPause and maxCopyPause.
	minCopyPause, maxCopyPause = time.Millisecond, 300 * time.Millisecond
	// slowCopyDuration exceeds every fault phase. After it, a copy continues at minCopyPause, because
	// a node with small thresholds creates and retains files faster than a slow copy visits them.
	slowCopyDuration = 40 * time.Second
)

// operationCatalog holds what an operator does one at a time, since two at once may leave
// the fault model. Faults continue meanwhile.
var operationCatalog = []func(*cluster){
	func(c *cluster) { time.Sleep(c.faultPhaseDuration / 3) },
	(*cluster).joinNode,
	(*cluster).decommissionNode,
	(*cluster).replaceDisk,
	(*cluster).restoreFileCopy,
	(*cluster).restoreMixedCopy,
	(*cluster).restoreVolumeSnapshot,
	(*cluster).flipBit,
	(*cluster).rebuildIndex,
	(*cluster).replaceNamedEmbedding,
	(*cluster).failNodesInTurn,
	(*cluster).divergeNode,
	(*cluster).failLeaderDuringMove,
}

// membershipOperations change the replicas that a group can count on.
var membershipOperations = []func(*cluster){
	(*cluster).decommissionNode, (*cluster).replaceDisk, (*cluster).failNodesInTurn, (*cluster).failLeaderDuringMove,
}

// failNodesInTurn requires that a node which has just returned makes up for one that stays down.
func (c *cluster) failNodesInTurn() {
	c.WaitUntilRepaired()
	second := c.chooseMachineToDamage()
	first := chooseOne(c.listMembers(second)...)
	c.logEvent("OPERATION stop %s, and later %s instead", first, second)
	restartFirst := cutPower(first)
	time.Sleep(rand.N(10 * time.Second))
	restartSecond := cutPower(second)
	restartFirst()
	c.requireProgressWithout([]*machine{second}, c.listMembers(second))
	restartSecond()
}

// joinNode causes splits and moves.
func (c *cluster) joinNode() {
	if len(c.listMembers()) < maxMemberCount {
		m := c.addMachine()
		c.logEvent("OPERATION join %s", m)
		m.start()
		c.Workload.StartClients(m)
	}
}

func (c *cluster) decommissionNode() { c.removeMachine(c.chooseLeavingMachine()) }

// chooseLeavingMachine first adds a node if none could leave.
func (c *cluster) chooseLeavingMachine() *machine {
	if len(c.listMembers()) == c.replicaCount {
		c.joinNode()
	}
	c.WaitUntilRepaired()
	return chooseOne(c.listMembers()...)
}

func (c *cluster) removeMachine(m *machine) {
	c.logEvent("OPERATION decommission %s", m)
	m.isLeaving = true
	c.WaitUntil(m.name+" is decommissioned", func(ctx context.Context) error {
		_, err := chooseOne(c.listMembers(m)...).client.Service.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: m.name})
		return err
	})
	m.isRemoved = true
	m.kill()
}

// chooseMachineToDamage keeps damage to a minority. A flipped bit may stay unnoticed for the rest of the run.
func (c *cluster) chooseMachineToDamage() *machine {
	if c.corruptMachine != nil && !c.corruptMachine.isRemoved {
		return c.corruptMachine
	}
	return chooseOne(c.listMembers()...)
}

func (c *cluster) replaceDisk() {
	c.WaitUntilRepaired()
	m := c.chooseMachineToDamage()
	c.logEvent("OPERATION give %s an empty disk", m)
	m.restartOnDisk(disk.New())
	c.WaitUntilRepaired()
}

// restoreFileCopy copies a running node's files one by one, and later restarts it on the copy.
func (c *cluster) restoreFileCopy() {
	m, pause := c.chooseMachineToDamage(), drawLogUniform(minCopyPause, maxCopyPause)
	c.logEvent("OPERATION copy the files of %s", m)
	var elapsed time.Duration
	copied := m.disk.CopyFiles(func() {
		duration := drawExponential(pause)
		time.Sleep(duration)
		if elapsed += duration; elapsed > slowCopyDuration {
			pause = minCopyPause
		}
	})
	c.WaitUntilRepaired()
	c.logEvent("OPERATION restore the copy of %s", m)
	m.mayBeDamaged = true
	m.restartOnDisk(copied)
	c.WaitUntilRepaired()
}

// restoreMixedCopy restarts a node on a copy that began while it ran, and ended after it had stopped.
func (c *cluster) restoreMixedCopy() {
	m := c.chooseMachineToDamage()
	c.logEvent("OPERATION begin to copy the files of %s", m)
	earlier := m.disk.CopyFiles(func() {})
	time.Sleep(drawLogUniform(100*time.Millisecond, 10*time.Second))
	c.WaitUntilRepaired()
	restart := killNode(m)
	copied := m.disk.CopyFiles(func() {})
	c.logEvent("OPERATION restore the copy of %s, with the earlier %v", m, copied.MixIn(earlier))
	m.mayBeDamaged, m.disk = true, copied
	restart()
	c.WaitUntilRepaired()
}

func (m *machine) restartOnDisk(replacement *disk.Disk) {
	restart := killNode(m)
	m.disk = replacement
	time.Sleep(m.cluster.drawFaultDuration())
	restart()
}

// restoreVolumeSnapshot restarts a node on an earlier state that it cannot recognize by itself.
func (c *cluster) restoreVolumeSnapshot() {
	m := c.chooseMachineToDamage()
	snapshot := m.disk.TakeSnapshot()
	c.logEvent("OPERATION take a snapshot of the volume of %s", m)
	time.Sleep(drawExponential(2 * time.Second))
	c.damageWithoutFaults(m, func() {
		c.logEvent("OPERATION restore the volume of %s", m)
		m.restartOnDisk(snapshot)
	})
}

func (c *cluster) flipBit() {
	m := c.chooseMachineToDamage()
	c.damageWithoutFaults(m, func() {
		name, offset := m.disk.FlipBit()
		c.logEvent("OPERATION flip a bit at %s in byte %d of %s", m, offset, name)
		c.corruptMachine = m
		time.Sleep(c.drawFaultDuration())
		m.restartOnDisk(m.disk)
	})
}

// damageWithoutFaults is for damage that only the peers of m can reveal, so they must be reachable.
// That includes a damaged last frame of the Raft log whose sync marker a power loss has discarded.
func (c *cluster) damageWithoutFaults(m *machine, damage func()) {
	defer c.suspendFaults()()
	m.mayBeDamaged = true
	damage()
	c.WaitUntilRepaired()
}

// rebuildIndex drops the index of a field and adds it again, which starts a backfill.
func (c *cluster) rebuildIndex() {
	field := "category"
	if c.UsesLists.Load() {
		field = chooseOne(field, "sizes")
	}
	c.logEvent("OPERATION rebuild the index of %s", field)
	history := c.Recorder.GetHistory()
	history.RebuiltIndexes = append(history.RebuiltIndexes, field)
	c.WaitUntil("the index is dropped", func(ctx context.Context) error {
		_, err := chooseOne(c.listMembers()...).client.Service.DropIndex(ctx, &lagboundv1.DropIndexRequest{Field: field})
		return err
	})
	c.addIndex(field)
}

// addIndex repeats the request until queries succeed, since an earlier drop with an unknown outcome may apply late.
func (c *cluster) addIndex(field string) {
	filters := map[string]checker.Filter{"category": {Categories: []string{"c1"}}, "sizes": {AnySizes: []string{"z1"}}}
	c.WaitUntil("the index is built", func(ctx context.Context) error {
		client := chooseOne(c.listMembers()...).client
		if _, err := client.Service.AddIndex(ctx,
			&lagboundv1.AddIndexRequest{Field: field, Type: checker.FieldTypes[field]}); err != nil {
			return err
		}
		query := client.Query(ctx, checker.QueryRequest{Kind: checker.Count, Filter: filters[field]})
		return driver.ConvertCall(query.GetLastPage().Call)
	})
}
