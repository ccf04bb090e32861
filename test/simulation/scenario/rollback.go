package scenario

import (
	"time"

	"github.com/lagbound/lagbound/test/simulation/disk"
)

const (
	rollbackCount = 4
	// returnDuration is the time in which faults start after the witnesses of a rollback return.
	returnDuration = 3 * time.Second
)

// rollBackMajority leaves the fault model: a node returns to an earlier state while all witnesses of its later
// one are down, and forms a majority with lagging nodes. Only the assertions within each node hold afterwards.
func (c *cluster) rollBackMajority() {
	c.StartWorkload()
	members := c.shuffleMembers()
	outdated, witnesses := members[:1+c.replicaCount/2], members[1+c.replicaCount/2:]
	snapshots := []*disk.Disk{members[0].disk.TakeSnapshot()}
	restartLagging := applyToEach(outdated[1:], killNode)
	time.Sleep(drawLogUniform(5*time.Second, 20*time.Second))
	for _, m := range members[1:] {
		snapshots = append(snapshots, m.disk.TakeSnapshot())
	}
	restartLagging()

	c.isOutsideFaultModel = true
	c.maxFaultDuration, c.triggerShare, c.triggeredFaultProbability = returnDuration, 0.01, 0.7
	c.minimizeThresholds()
	if c.electsDuringInstalls {
		c.electDuringInstalls(outdated)
	}
	for range rollbackCount {
		c.logEvent("OPERATION roll back %s while %v lag and %v are down", outdated[0], outdated[1:], witnesses)
		restartOutdated, restartWitnesses := applyToEach(outdated, killNode), applyToEach(witnesses, killNode)
		for i, m := range members {
			m.disk = snapshots[i].TakeSnapshot()
			m.boot.id++ // A node whose local stamp shows the rollback refuses to resume.
		}
		restartOutdated()
		c.absentMachines = witnesses // Without a resume, the outdated nodes would wait for them.
		time.Sleep(drawLogUniform(4*time.Second, 8*time.Second))
		c.absentMachines = nil
		c.focus = chooseOne("apply", "install", "install") // A node that returns causes these events.
		c.faults.isSuspended = c.electsDuringInstalls && isChosen(0.75)
		c.startFaults(returnDuration)
		restartWitnesses()
		time.Sleep(returnDuration)
		c.waitForActiveFaults()
	}
}
