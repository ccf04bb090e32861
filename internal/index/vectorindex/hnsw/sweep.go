package hnsw

import (
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// A sweep retires the tombstones that exist when it starts, and then passes
// through these phases. No edge to a retired slot is ever added, and the rows
// of retired slots do not change.
const (
	phaseIdle uint32 = iota
	// phaseDetach visits each retired slot, gives its children new parents and
	// repairs the in-edges from its own neighbors on layers 0 and 1, whose codes are then cached.
	phaseDetach
	// phaseScan repairs the remaining edges of each other slot, or in a local sweep
	// those of the slots around the retired ones.
	phaseScan
	// phaseDrain waits for the readers that may have seen a retired slot.
	phaseDrain
)

const (
	// A sweep gets one worker for each multiple of these limits.
	minRetiredPerWorker  = 64
	minDurationPerWorker = 100 * time.Microsecond
	// A worker takes wordsPerItem words of a bitset at a time.
	wordsPerItem = 8
	// drainPause keeps a caller that retries Reclaim from spinning.
	drainPause = 200 * time.Microsecond
)

type sweep struct {
	phase        atomic.Uint32
	nextWord     int // the phase's cursor in the slot bitsets
	wordCount    int
	retiredCount int
	number       uint64
	isLocal      bool
	// hasStaleEdges is set from the start of a local sweep to the end of the next full one.
	hasStaleEdges   atomic.Bool
	overfullParents slotQueue
}

func (s *sweep) getPhase() uint32 { return s.phase.Load() }

func (s *sweep) enterPhase(phase uint32) {
	s.phase.Store(phase)
	s.nextWord = 0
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
		if !g.runPhase(deadline, shouldStop, &g.slots.retired, (*worker).detachWord) {
			return false
		}
		root, _ := g.getEntries()
		g.setEntries(root, NoSlot)
		g.sweep.enterPhase(phaseScan)
	}
	if g.sweep.getPhase() == phaseScan {
		if !g.runScan(deadline, shouldStop) {
			return false
		}
		// The readers of the next epoch must see this phase: see removeStaleTargets.
		g.sweep.enterPhase(phaseDrain)
		g.readers.advance()
	}
	if g.readers.hasPreviousReaders() {
		time.Sleep(min(drainPause, time.Until(deadline)))
		if g.readers.hasPreviousReaders() {
			return false
		}
	}
	g.slots.freeRetired()
	g.sweep.hasStaleEdges.Store(g.sweep.isLocal)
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
	g.sweep.isLocal = tombstoneCount*maxSlotsPerTombstone < g.slots.getCount()
	if g.sweep.isLocal {
		g.sweep.hasStaleEdges.Store(true)
	}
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

func (g *Graph) runScan(deadline time.Time, shouldStop func() bool) bool {
	if !g.sweep.isLocal {
		return g.runPhase(deadline, shouldStop, &g.slots.occupied, (*worker).scanWord)
	}
	g.workers[0].scanSlots(g.sweep.overfullParents.takeAll())
	return g.runPhase(deadline, shouldStop, &g.slots.retired, (*worker).scanAroundWord)
}

// runPhase processes the nonzero words of slots from the cursor until the deadline, and reports
// whether it reached the end.
func (g *Graph) runPhase(
	deadline time.Time, shouldStop func() bool, slots *bitset, processWord func(w *worker, wordIndex int),
) bool {
	s := &g.sweep
	itemLength := wordsPerItem
	if slots == &g.slots.retired {
		// Most words of a sparse set are empty.
		itemLength = max(wordsPerItem, s.wordCount/s.retiredCount)
	}
	var hasProgressed atomic.Bool
	count := g.runLoop(concurrent.Loop{
		Length: s.wordCount - s.nextWord, ItemLength: itemLength,
		MaxWorkers: min(s.retiredCount/minRetiredPerWorker, int(time.Until(deadline)/minDurationPerWorker)),
		ShouldStop: func() bool { return hasProgressed.Load() && (time.Until(deadline) <= 0 || shouldStop()) },
	}, func(w *worker, start, end int) {
		for wordIndex := s.nextWord + start; wordIndex < s.nextWord+end; wordIndex++ {
			if slots.words[wordIndex].Load() != 0 {
				processWord(w, wordIndex)
				hasProgressed.Store(true)
			}
		}
	})
	s.nextWord += count
	return s.nextWord == s.wordCount
}
