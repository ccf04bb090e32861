package hnsw

import (
	"sync/atomic"
	"time"
)

// A sweep retires the tombstones that exist when it starts, and then passes
// through these phases. No edge to a retired slot is ever added, and the rows
// of retired slots do not change.
const (
	phaseIdle uint32 = iota
	// phaseDetach visits each retired slot, gives its children new parents and
	// repairs the in-edges from its own neighbors, whose codes are then cached.
	phaseDetach
	// phaseScan visits each other slot and repairs its remaining edges.
	phaseScan
	// phaseDrain waits for the readers that may have seen a retired slot.
	phaseDrain
)

const (
	// A sweep gets one worker for each multiple of these limits.
	minRetiredPerWorker  = 64
	minDurationPerWorker = 100 * time.Microsecond
	// drainPause keeps a caller that retries Reclaim from spinning.
	drainPause = 200 * time.Microsecond
)

type sweep struct {
	phase        atomic.Uint32
	nextWord     atomic.Int64 // the phase's cursor in the slot bitsets
	wordCount    int
	retiredCount int
	number       uint64
}

func (s *sweep) getPhase() uint32 { return s.phase.Load() }

func (s *sweep) enterPhase(phase uint32) {
	s.phase.Store(phase)
	s.nextWord.Store(0)
}

// Reclaim runs the repair sweep for about maxDuration, starting one if there
// are tombstones. Every call makes progress, unless it waits for a Searcher.
// It reports true when no sweep is in progress, so that the slots of the last
// one are free. Slots deleted during a sweep belong to the next one.
func (g *Graph) Reclaim(maxDuration time.Duration) (done bool) {
	return g.ReclaimUntil(maxDuration, func() bool { return false })
}

// ReclaimUntil is like Reclaim, and also returns soon after shouldStop, which
// several goroutines call, reports true.
func (g *Graph) ReclaimUntil(maxDuration time.Duration, shouldStop func() bool) (done bool) {
	deadline := time.Now().Add(maxDuration)
	if g.sweep.getPhase() == phaseIdle && !g.startSweep() {
		return true
	}
	if g.sweep.getPhase() == phaseDetach {
		if !g.runPhase(deadline, shouldStop, (*worker).detachWord) {
			return false
		}
		root, _ := g.getEntries()
		g.setEntries(root, NoSlot)
		g.sweep.enterPhase(phaseScan)
	}
	if g.sweep.getPhase() == phaseScan {
		if !g.runPhase(deadline, shouldStop, (*worker).scanWord) {
			return false
		}
		g.readers.advance()
		g.sweep.enterPhase(phaseDrain)
	}
	if g.readers.hasPreviousReaders() {
		time.Sleep(min(drainPause, time.Until(deadline)))
		if g.readers.hasPreviousReaders() {
			return false
		}
	}
	g.slots.freeRetired()
	g.sweep.enterPhase(phaseIdle)
	return true
}

// startSweep reports false if there are no tombstones.
func (g *Graph) startSweep() bool {
	_, tombstoneCount := g.slots.getStateCounts()
	if tombstoneCount == 0 {
		return false
	}
	g.slots.retireTombstones()
	g.sweep.wordCount, g.sweep.retiredCount = g.slots.getWordCount(), tombstoneCount
	g.sweep.number++
	if root, _ := g.getEntries(); g.slots.retired.contains(root) {
		if newRoot := g.findRoot(); newRoot == NoSlot {
			g.setEntries(NoSlot, NoSlot)
		} else {
			g.setEntries(newRoot, root)
		}
	}
	g.sweep.enterPhase(phaseDetach)
	return true
}

// runPhase processes words from the cursor until the deadline, and reports
// whether it reached the end.
func (g *Graph) runPhase(deadline time.Time, shouldStop func() bool, processWord func(w *worker, wordIndex int)) bool {
	s := &g.sweep
	workerCount := min(s.retiredCount/minRetiredPerWorker, int(time.Until(deadline)/minDurationPerWorker))
	g.runWorkers(workerCount, func(w *worker) {
		for {
			wordIndex := int(s.nextWord.Add(1)) - 1
			if wordIndex >= s.wordCount {
				return
			}
			processWord(w, wordIndex)
			w.yielder.YieldIfDue()
			if time.Until(deadline) <= 0 || shouldStop() {
				return
			}
		}
	})
	return int(s.nextWord.Load()) >= s.wordCount
}
