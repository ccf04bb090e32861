package itemlog

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
)

const itemsPerWord = 64

type changeWord struct {
	added  atomic.Uint64
	sealed uint64
}

// ChangeSet is an off-heap set of the items that differ from their saved versions. A checkpoint seals the
// members that it will write, so that an item that changes meanwhile is a member again afterwards.
type ChangeSet struct {
	words           *memory.Array[changeWord]
	sealedItemCount int
}

func countWords(itemCount int) int { return (itemCount + itemsPerWord - 1) / itemsPerWord }

// EstimateChangeSetBytes returns what a ChangeSet charges for itemCount items.
func EstimateChangeSetBytes(itemCount int) int64 {
	return memory.EstimateArrayBytes(int64(countWords(itemCount)) * int64(unsafe.Sizeof(changeWord{})))
}

// Initialize reserves address space for maxItems items.
func (s *ChangeSet) Initialize(budget *memory.Budget, maxItems int) (err error) {
	s.words, err = memory.NewArray[changeWord](budget, countWords(maxItems))
	return err
}

// Grow makes the first itemCount items accessible, or returns memory.ErrExhausted.
func (s *ChangeSet) Grow(itemCount int) error { return s.words.Grow(countWords(itemCount)) }

// Truncate removes the items from itemCount up to oldItemCount, and releases their memory.
// It must not overlap a Write, unless Writer.Guard refuses all further reads.
func (s *ChangeSet) Truncate(itemCount, oldItemCount int) {
	for i := itemCount / itemsPerWord; i < countWords(oldItemCount); i++ {
		kept := uint64(1)<<max(0, itemCount-i*itemsPerWord) - 1
		s.words.Items[i].added.And(kept)
		s.words.Items[i].sealed &= kept
	}
	s.sealedItemCount = min(s.sealedItemCount, itemCount)
	s.words.Shrink(countWords(itemCount))
}

// Close releases the set's memory.
func (s *ChangeSet) Close() {
	s.words.Close()
	s.sealedItemCount = 0
}

// Add records a change of an item. Several goroutines may call it at a time.
func (s *ChangeSet) Add(number uint32) {
	s.words.Items[number/itemsPerWord].added.Or(1 << (number % itemsPerWord))
}

// IsAddedSinceSeal reports whether an item has changed since the last call of Seal.
func (s *ChangeSet) IsAddedSinceSeal(number uint32) bool {
	return s.words.Items[number/itemsPerWord].added.Load()>>(number%itemsPerWord)&1 != 0
}

// Seal seals all members, which are below itemCount, and returns their count.
func (s *ChangeSet) Seal(itemCount int) int {
	s.sealedItemCount = itemCount
	for i := range countWords(s.sealedItemCount) {
		word := &s.words.Items[i]
		if word.added.Load() != 0 {
			word.sealed |= word.added.Swap(0)
		}
	}
	return s.CountSealed(itemCount)
}

// CountSealed returns the number of sealed members below limit.
func (s *ChangeSet) CountSealed(limit int) (count int) {
	for i := range countWords(min(limit, s.sealedItemCount)) {
		count += bits.OnesCount64(s.words.Items[i].sealed << max(0, (i+1)*itemsPerWord-limit))
	}
	return count
}

// getSealedBits returns a bit for each item from number to the end of its word.
func (s *ChangeSet) getSealedBits(number uint32) uint64 {
	return s.words.Items[number/itemsPerWord].sealed >> (number % itemsPerWord)
}

// RemoveSealed follows a successful checkpoint.
func (s *ChangeSet) RemoveSealed() {
	for i := range countWords(s.sealedItemCount) {
		s.words.Items[i].sealed = 0
	}
}
