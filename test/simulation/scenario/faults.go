package scenario

import (
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/lagbound/lagbound/test/simulation/disk"
)

// fault loses no synced data, so any number may overlap, on any nodes.
type fault struct {
	name string
	// start must not block. end removes the cause of the failure.
	start func(*machine) (end func())
}

var faultCatalog = []fault{
	{"kill", killNode},
	{"power-loss", cutPower},
	{"power-loss-of-several", applyToSeveral(cutPower)},
	{"kill-several", applyToSeveral(killNode)},
	{"kill-the-others", applyToOthers(killNode)},
	{"crash-loop", crashRepeatedly},
	{"shutdown", shutDownNode},
	{"pause", pauseNode},
	{"pause-the-others", applyToOthers(pauseNode)},
	{"slow-step", slowStep},
	{"slow-step-of-several", applyToSeveral(slowStep)},
	{"slow-machine", slowMachine},
	{"starved-goroutines", starveGoroutines},
	{"clock-jump", jumpClock},
	{"isolation", isolateNode},
	{"alternating-isolation", isolateNodesInTurn},
	{"partial-partition", blockRandomLinks},
	{"delayed-connections", func(m *machine) func() { return m.host.DelayConnections(rand.Float64()) }},
	{"reset-connections", resetConnections},
	{"hung-disk", hangDisk},
	{"hung-disk-then-power-loss", hangDiskThenCutPower},
	{"failing-disk", failDisk},
	{"full-disk", fillDisk},
}

func combineEnds(ends []func()) (end func()) {
	return func() {
		for _, end := range ends {
			end()
		}
	}
}

func applyToEach(machines []*machine, start func(*machine) func()) (end func()) {
	var ends []func()
	for _, m := range machines {
		ends = append(ends, start(m))
	}
	return combineEnds(ends)
}

func applyToOthers(start func(*machine) func()) func(*machine) func() {
	return func(m *machine) func() { return applyToEach(m.cluster.listMembers(m), start) }
}

func applyToSeveral(start func(*machine) func()) func(*machine) func() {
	return func(m *machine) func() {
		share := chooseOne(0.5, 1)
		others := slices.DeleteFunc(m.cluster.listMembers(m), func(*machine) bool { return !isChosen(share) })
		m.cluster.logEvent("also at %v", others)
		return applyToEach(append(others, m), start)
	}
}

// keepDown keeps the node from starting until end is called.
func (m *machine) keepDown() (end func()) {
	m.downCount++
	return func() {
		m.downCount--
		m.start()
	}
}

func killNode(m *machine) (end func()) {
	m.kill()
	return m.keepDown()
}

func cutPower(m *machine) (end func()) {
	m.cutPower()
	return m.keepDown()
}

func crashRepeatedly(m *machine) (end func()) {
	// A killed process keeps its memory until the run ends.
	const maxStartCount = 100
	isEnded, crash := false, chooseOne(killNode, cutPower)
	go func() {
		for !isEnded && m.cluster.startCount < maxStartCount {
			restart := crash(m)
			restart()
			time.Sleep(drawExponential(50 * m.cluster.syncLatency))
		}
	}()
	return func() { isEnded = true }
}

// shutDownNode is like SIGTERM.
func shutDownNode(m *machine) (end func()) {
	p, release := m.process, m.keepDown()
	if p == nil {
		return release
	}
	go p.requestShutdown()
	return func() {
		select {
		case <-p.exited:
			release()
		case <-time.After(recoveryTimeout):
			m.cluster.failf("%s did not shut down within %s", m, recoveryTimeout)
		}
	}
}

func pauseNode(m *machine) (end func()) {
	if m.process == nil {
		return func() {}
	}
	m.process.Suspend()
	return m.process.Resume
}

func jumpClock(m *machine) (end func()) {
	shiftClock := func(offset time.Duration) {
		m.wallClockOffset += offset
		if m.process != nil {
			m.process.WallClockOffset = m.wallClockOffset
		}
	}
	offset := drawLogUniform(time.Second, 400*24*time.Hour) * chooseOne[time.Duration](-1, 1)
	m.cluster.logEvent("by %s", offset)
	shiftClock(offset)
	return func() { shiftClock(-offset) }
}

func isolateNode(m *machine) (end func()) {
	var ends []func()
	for _, other := range m.cluster.listMembers(m) {
		ends = append(ends, m.host.Block(other.host), other.host.Block(m.host))
	}
	return func() {
		// TCP gives up on some connections, and delivers the old data of the others.
		m.host.ResetConnections(chooseOne(0, 0.5, 1))
		combineEnds(ends)()
	}
}

// isolateNodesInTurn causes one election after another.
func isolateNodesInTurn(m *machine) (end func()) {
	isEnded, reconnect := false, isolateNode(m)
	go func() {
		for time.Sleep(rand.N(time.Second)); !isEnded; time.Sleep(rand.N(time.Second)) {
			reconnect()
			m = chooseOne(m.cluster.listMembers()...)
			m.cluster.logEvent("isolate %s instead", m)
			reconnect = isolateNode(m)
		}
	}()
	return func() {
		isEnded = true
		reconnect()
	}
}

// blockRandomLinks blocks each direction of each of the node's links independently.
func blockRandomLinks(m *machine) (end func()) {
	var ends []func()
	for _, other := range m.cluster.listMembers(m) {
		for _, link := range [][2]*machine{{m, other}, {other, m}} {
			if isChosen(0.4) {
				m.cluster.logEvent("block %s to %s", link[0], link[1])
				ends = append(ends, link[0].host.Block(link[1].host))
			}
		}
	}
	return combineEnds(ends)
}

func resetConnections(m *machine) (end func()) {
	m.host.ResetConnections(rand.Float64())
	return func() {}
}

// diskFault affects one kind of operation, in one part of the data directory or in all if part is empty.
type diskFault struct {
	operation disk.Operation
	part      string
	// An operation fails with errorProbability. If that is 0, it waits until ended is closed.
	errorProbability float64
	ended            chan struct{}
}

func (f *diskFault) apply(operation disk.Operation, part string) error {
	switch {
	case operation != f.operation || f.part != "" && part != f.part:
	case f.errorProbability == 0:
		<-f.ended
	case isChosen(f.errorProbability):
		return syscall.EIO
	}
	return nil
}

func (m *machine) addDiskFault(operation disk.Operation, errorProbability float64) (end func()) {
	added := &diskFault{operation, chooseOne("", "raft", "raft", "store"), errorProbability, make(chan struct{})}
	m.cluster.logEvent("each %s in %q", operation, added.part)
	m.diskFaults = append(m.diskFaults, added)
	return func() {
		m.diskFaults = slices.DeleteFunc(slices.Clone(m.diskFaults), func(f *diskFault) bool { return f == added })
		close(added.ended)
	}
}

func hangDisk(m *machine) (end func()) { return m.addDiskFault(chooseOne(disk.Sync, disk.Write), 0) }

// hangDiskThenCutPower loses whatever the node has done without waiting for its disk.
func hangDiskThenCutPower(m *machine) (end func()) {
	resume := hangDisk(m)
	return func() {
		m.cluster.logEvent("cut the power of %s", m)
		restart := cutPower(m)
		resume()
		restart()
	}
}

func failDisk(m *machine) (end func()) {
	operation := chooseOne(disk.Sync, disk.Sync, disk.Sync, disk.Sync, disk.Write, disk.Create, disk.Rename, disk.Remove)
	return m.addDiskFault(operation, chooseOne(0.1, 1))
}

func fillDisk(m *machine) (end func()) {
	filled := m.disk
	takenBytes := max(filled.FreeBytes-drawLogUniform[int64](1, 1<<20), 0)
	filled.FreeBytes -= takenBytes
	return func() { filled.FreeBytes += takenBytes }
}
