package hnsw

import (
	"errors"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// slotTable holds the state and generation of each slot.
type slotTable struct {
	occupied    bitset // every slot that is not free
	live        bitset
	retired     bitset
	generations *memory.Array[uint8]
	// allocated holds the slots whose codes the checkpoint lacks.
	allocated itemlog.ChangeSet
	codeSkips itemlog.SkipCounts

	count atomic.Int64
	// stateCounts holds the tombstone count in its high half and the live count
	// in its low half, so that GetStats reads a consistent pair.
	stateCounts atomic.Int64
	// firstFreeWord is a lower bound on the first word with a free slot.
	firstFreeWord int
	// liveLimit is above every live slot.
	liveLimit int
}

const (
	liveUnit      = 1
	tombstoneUnit = 1 << 32
)

func (t *slotTable) initialize(config Config) (err error) {
	t.liveLimit = config.MaxSlots
	t.generations, err = memory.NewArray[uint8](config.Budget, config.MaxSlots)
	return errors.Join(err, t.occupied.initialize(config), t.live.initialize(config), t.retired.initialize(config),
		t.allocated.Initialize(config.Budget, config.MaxSlots),
		t.codeSkips.Initialize(config.Budget, config.MaxSlots, config.Dimensions))
}

func (t *slotTable) grow(slotCount int) error {
	return errors.Join(t.generations.Grow(slotCount), t.allocated.Grow(slotCount), t.codeSkips.Grow(slotCount),
		t.occupied.grow(slotCount), t.live.grow(slotCount), t.retired.grow(slotCount))
}

// truncate removes the slots from slotCount on, which are free.
func (t *slotTable) truncate(slotCount int) {
	t.allocated.Truncate(slotCount, t.getCount())
	t.codeSkips.Truncate(slotCount)
	t.count.Store(int64(slotCount))
	t.generations.Shrink(slotCount)
	t.occupied.shrink(slotCount)
	t.live.shrink(slotCount)
	t.retired.shrink(slotCount)
}

func (t *slotTable) close() {
	t.generations.Close()
	t.allocated.Close()
	t.codeSkips.Close()
	t.occupied.array.Close()
	t.live.array.Close()
	t.retired.array.Close()
}

func (t *slotTable) getCount() int { return int(t.count.Load()) }

func (t *slotTable) getWordCount() int { return countWords(t.getCount()) }

func (t *slotTable) getStateCounts() (liveCount, tombstoneCount int) {
	counts := t.stateCounts.Load()
	return int(counts % tombstoneUnit), int(counts / tombstoneUnit)
}

// getUnretiredWord returns the bits of the slots that outlast the current sweep.
func (t *slotTable) getUnretiredWord(wordIndex int) uint64 {
	return t.occupied.words[wordIndex].Load() &^ t.retired.words[wordIndex].Load()
}

// isUnretired reports whether slot is occupied, and outlasts the current sweep.
func (t *slotTable) isUnretired(slot uint32) bool {
	// freeRetired clears the bits in the opposite order.
	return !t.retired.contains(slot) && t.occupied.contains(slot)
}

// appendFree appends the count lowest free slots. Those from the slot count on do not exist yet.
func (t *slotTable) appendFree(slots []uint32, count int) []uint32 {
	wordCount, end := t.getWordCount(), len(slots)+count
	for t.firstFreeWord < wordCount && t.occupied.words[t.firstFreeWord].Load() == math.MaxUint64 {
		t.firstFreeWord++
	}
	for wordIndex := t.firstFreeWord; len(slots) < end; wordIndex++ {
		free := uint64(math.MaxUint64)
		if wordIndex < wordCount {
			free = ^t.occupied.words[wordIndex].Load()
		}
		slots = slices.AppendSeq(slots, iterateSlots(wordIndex, free))
	}
	return slots[:end]
}

func (t *slotTable) markLive(slot uint32) {
	t.live.add(slot)
	t.liveLimit = max(t.liveLimit, int(slot)+1)
	t.stateCounts.Add(liveUnit)
}

func (t *slotTable) markDeleted(slot uint32) {
	t.live.remove(slot)
	t.stateCounts.Add(tombstoneUnit - liveUnit)
}

// retireTombstones marks every tombstone as retired.
func (t *slotTable) retireTombstones() {
	for i := range t.getWordCount() {
		if tombstones := t.occupied.words[i].Load() &^ t.live.words[i].Load(); tombstones != 0 {
			t.retired.words[i].Store(tombstones)
		}
	}
}

// freeRetired makes every retired slot available for reuse.
func (t *slotTable) freeRetired() {
	var freedCount int64
	for i := range t.getWordCount() {
		if retired := t.retired.words[i].Load(); retired != 0 {
			t.occupied.words[i].And(^retired)
			t.retired.words[i].Store(0)
			freedCount += int64(bits.OnesCount64(retired))
		}
	}
	t.stateCounts.Add(-freedCount * tombstoneUnit)
	t.firstFreeWord = 0
}
