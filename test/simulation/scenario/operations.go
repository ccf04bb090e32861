package scenario

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/simulation/disk"
)

const maxMemberCount = 6

// operationCatalog holds what an operator does one at a time, since two at once may leave
// the fault model. Faults continue meanwhile.
var operationCatalog = []func(*cluster){
	func(*cluster) { time.Sleep(faultPhaseDuration / 3) },
	(*cluster).joinNode,
	(*cluster).decommissionNode,
	(*cluster).replaceDisk,
	(*cluster).restoreFileCopy,
}

// joinNode causes splits and moves.
func (c *cluster) joinNode() {
	if len(c.listMembers()) < maxMemberCount {
		m := c.addMachine()
		c.logEvent("OPERATION join %s", m)
		m.start()
		c.Workload.StartClients(m)
		time.Sleep(drawExponential(3 * time.Second))
	}
}

func (c *cluster) decommissionNode() {
	if len(c.listMembers()) == c.replicaCount {
		c.joinNode()
	}
	c.WaitUntilRepaired()
	m := chooseOne(c.listMembers()...)
	c.logEvent("OPERATION decommission %s", m)
	m.isLeaving = true
	c.WaitUntil(m.name+" is decommissioned", func(ctx context.Context) error {
		_, err := chooseOne(c.listMembers(m)...).client.Service.Decommission(ctx, &lagboundv1.DecommissionRequest{Name: m.name})
		return err
	})
	m.isRemoved = true
	m.kill()
}

func (c *cluster) replaceDisk() {
	c.WaitUntilRepaired()
	m := chooseOne(c.listMembers()...)
	c.logEvent("OPERATION give %s an empty disk", m)
	m.restartOnDisk(disk.New())
	c.WaitUntilRepaired()
}

// restoreFileCopy copies a running node's files one by one, and later restarts it on the copy.
func (c *cluster) restoreFileCopy() {
	m, pause := chooseOne(c.listMembers()...), drawLogUniform(time.Millisecond, 300*time.Millisecond)
	c.logEvent("OPERATION copy the files of %s", m)
	copied := m.disk.CopyFiles(func() { time.Sleep(drawExponential(pause)) })
	c.WaitUntilRepaired()
	c.logEvent("OPERATION restore the copy of %s", m)
	m.mayBeDamaged = true
	m.restartOnDisk(copied)
	c.WaitUntilRepaired()
}

func (m *machine) restartOnDisk(replacement *disk.Disk) {
	restart := killNode(m)
	m.disk = replacement
	time.Sleep(m.cluster.drawFaultDuration())
	restart()
}
