package scenario

import (
	"math/rand/v2"
	"time"

	"github.com/lagbound/lagbound/test/simulation/disk"
	"github.com/lagbound/lagbound/test/simulation/scheduler"
)

const (
	syncEvent         = "wal/after-sync"
	confirmationEvent = "peers have confirmed the replica"
	eventTimeout      = 5 * time.Second
)

// outdatedDisk assigns the roles in a run on an outdated disk. The subject and its witnesses
// acknowledge writes. The subject forgets them, and then could form a majority with the lagging nodes.
type outdatedDisk struct {
	*cluster
	subject            *machine
	witnesses, lagging []*machine
}

// runOnOutdatedDisk stays in the fault model, so the history check allows no loss.
func (c *cluster) runOnOutdatedDisk() {
	c.WaitUntilRepaired()
	subject, count := c.chooseMachineToDamage(), c.replicaCount/2
	others := c.listMembers(subject)
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	o := outdatedDisk{c, subject, others[:count], others[count:][:count]}
	c.logEvent("OPERATION outdate the disk of %s, with the witnesses %v, while %v lag", subject, o.witnesses, o.lagging)
	run := chooseOne(o.rollBackInPlace, o.rollBackLastSync, o.rollBackLastSync, o.returnToOriginal)
	if isChosen(0.5) {
		c.damageWithoutFaults(subject, run)
		return
	}
	subject.mayBeDamaged = true
	run()
	c.WaitUntilRepaired()
}

// rollBackInPlace undoes seconds of writes, and possibly splits and moves.
// It may use a machine on which the subject ran earlier.
func (o outdatedDisk) rollBackInPlace() {
	moveBack := func() {}
	if isChosen(0.4) {
		moveBack = o.subject.moveToOtherMachine()
		o.WaitUntilRepaired()
	}
	var snapshot *disk.Disk
	if isChosen(0.3) {
		snapshot = o.subject.disk.TakeSnapshot()
		o.joinNode()
		o.waitForTrigger(rand.N(10 * time.Second))
	}
	restartLagging := applyToEach(o.lagging, stopNode)
	if snapshot == nil {
		snapshot = o.subject.disk.TakeSnapshot()
	}
	time.Sleep(drawLogUniform(time.Second, 4*time.Second))
	restartWitnesses, restartSubject := applyToEach(o.witnesses, stopNode), stopNode(o.subject)
	moveBack()
	o.subject.disk = snapshot
	restartLagging()
	restartSubject()
	o.runWithoutWitnesses()
	restartWitnesses()
}

// rollBackLastSync undoes only an append whose stamp the witnesses may not have stored.
// If they return to confirm the subject and fail again, only its vote floor protects that append.
func (o outdatedDisk) rollBackLastSync() {
	restartLagging := applyToEach(o.lagging, killNode)
	time.Sleep(2 * time.Second)
	snapshot := o.subject.disk.TakeSnapshot()
	o.waitForEvent(o.subject, syncEvent, func() { snapshot = o.subject.disk.TakeSnapshot() })
	o.waitForEvent(o.subject, syncEvent, func() {})
	time.Sleep(o.networkLatency * chooseOne[time.Duration](2, 5))
	restartSubject := stopNode(o.subject)
	time.Sleep(drawExponential(o.syncLatency))
	restartWitnesses := applyToEach(o.witnesses, killNode)
	o.subject.disk = snapshot
	if isChosen(0.7) {
		reconnect := o.separate(o.witnesses, o.lagging)
		restartWitnesses()
		restartLagging()
		time.Sleep(time.Second)
		restartSubject()
		o.waitForEvent(o.subject, confirmationEvent, func() {})
		restartWitnesses = applyToEach(o.witnesses, killNode)
		reconnect()
	} else {
		restartLagging()
		restartSubject()
	}
	o.runWithoutWitnesses()
	restartWitnesses()
}

// returnToOriginal runs a copy on another machine, and then the original, which still matches its local stamp.
func (o outdatedDisk) returnToOriginal() {
	restartSubject := killNode(o.subject)
	original := o.subject.disk
	o.subject.disk = original.TakeSnapshot()
	moveBack := o.subject.moveToOtherMachine()
	restartSubject()
	o.waitForEvent(o.subject, confirmationEvent, func() {})
	restartLagging := applyToEach(o.lagging, killNode)
	time.Sleep(drawLogUniform(time.Second, 4*time.Second))
	restartWitnesses := applyToEach(o.witnesses, stopNode)
	restartSubject = killNode(o.subject)
	moveBack()
	o.subject.disk = original
	restartLagging()
	restartSubject()
	o.runWithoutWitnesses()
	restartWitnesses()
}

// runWithoutWitnesses outlasts the subject's timeouts, before and after a restart of its process.
func (o outdatedDisk) runWithoutWitnesses() {
	time.Sleep(chooseOne(time.Second, 6*time.Second, 6*time.Second))
	killNode(o.subject)()
	time.Sleep(3 * time.Second)
}

func (c *cluster) separate(side, otherSide []*machine) (reconnect func()) {
	return applyToEach(side, func(m *machine) func() {
		return applyToEach(otherSide, func(other *machine) func() {
			return combineEnds([]func(){m.host.Block(other.host), other.host.Block(m.host)})
		})
	})
}

// waitForEvent runs atEvent when m next reaches the event called name, unless eventTimeout passes first.
func (c *cluster) waitForEvent(m *machine, name string, atEvent func()) {
	reached := make(chan struct{})
	c.observeEvent = func(source *machine, event string) {
		if source == m && event == name {
			c.observeEvent = nil
			atEvent()
			scheduler.RunOutsideProcess(func() { close(reached) })
		}
	}
	select {
	case <-reached:
	case <-time.After(eventTimeout):
		c.observeEvent = nil
	}
}
