package hnsw

import (
	"iter"
	"math/bits"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const slotsPerWord = 64

func countWords(slotCount int) int { return (slotCount + slotsPerWord - 1) / slotsPerWord }

// iterateSlots yields the slots whose bits are set in the word at wordIndex.
func iterateSlots(wordIndex int, word uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for rest := word; rest != 0; rest &= rest - 1 {
			if !yield(uint32(wordIndex*slotsPerWord + bits.TrailingZeros64(rest))) {
				return
			}
		}
	}
}

// bitset is an off-heap set of slots that is safe for concurrent use.
type bitset struct {
	array *memory.Array[atomic.Uint64]
	words []atomic.Uint64
}

func (b *bitset) initialize(config Config) (err error) {
	if b.array, err = memory.NewArray[atomic.Uint64](config.Budget, countWords(config.MaxSlots)); err == nil {
		b.words = b.array.Items
	}
	return err
}

func (b *bitset) grow(slotCount int) error { return b.array.Grow(countWords(slotCount)) }

func (b *bitset) shrink(slotCount int) { b.array.Shrink(countWords(slotCount)) }

// findLimit returns one more than the highest member in [start, end), or min(start, end) if there is none.
func (b *bitset) findLimit(start, end int) int {
	for end > start && !b.contains(uint32(end-1)) {
		end--
		if b.words[end/slotsPerWord].Load() == 0 {
			end = max(start, end-end%slotsPerWord)
		}
	}
	return end
}

func (b *bitset) contains(slot uint32) bool {
	return b.words[slot/slotsPerWord].Load()>>(slot%slotsPerWord)&1 != 0
}

// add inserts slot and reports whether it was absent.
func (b *bitset) add(slot uint32) bool {
	mask := uint64(1) << (slot % slotsPerWord)
	return b.words[slot/slotsPerWord].Or(mask)&mask == 0
}

func (b *bitset) remove(slot uint32) { b.words[slot/slotsPerWord].And(^(1 << (slot % slotsPerWord))) }
