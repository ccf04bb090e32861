package memory

import "math/bits"

const wordBits = 64

// Allocator assigns the indexes of an array, lowest first, and can compact them so that the array may shrink.
// Its zero value is empty. It takes up to one bit of Go heap per index, and is not safe for concurrent use.
type Allocator struct {
	limit, freeCount int
	// free has a bit for each free index below limit, and summary one for each nonzero word of free.
	free, summary []uint64
	// The words of summary below firstSummaryWord are zero.
	firstSummaryWord int
}

// GetLimit returns a number above every allocated index. Only Compact and Trim lower it.
func (a *Allocator) GetLimit() int { return a.limit }

// GetFreeCount returns the number of free indexes below the limit.
func (a *Allocator) GetFreeCount() int { return a.freeCount }

// GetUsedCount returns the number of allocated indexes.
func (a *Allocator) GetUsedCount() int { return a.limit - a.freeCount }

// IsFree reports whether index, which is below the limit, is free.
func (a *Allocator) IsFree(index uint32) bool {
	return int(index/wordBits) < len(a.free) && a.free[index/wordBits]>>(index%wordBits)&1 != 0
}

// Extend allocates the count indexes from the limit on.
func (a *Allocator) Extend(count int) { a.limit += count }

// Allocate returns the lowest free index, and raises the limit if there is none below it.
func (a *Allocator) Allocate() uint32 {
	if a.freeCount == 0 {
		a.limit++
		return uint32(a.limit - 1)
	}
	for a.summary[a.firstSummaryWord] == 0 {
		a.firstSummaryWord++
	}
	wordIndex := a.firstSummaryWord*wordBits + bits.TrailingZeros64(a.summary[a.firstSummaryWord])
	index := wordIndex*wordBits + bits.TrailingZeros64(a.free[wordIndex])
	a.removeFree(index)
	return uint32(index)
}

func (a *Allocator) removeFree(index int) {
	wordIndex := index / wordBits
	a.free[wordIndex] &^= 1 << (index % wordBits)
	if a.free[wordIndex] == 0 {
		a.summary[wordIndex/wordBits] &^= 1 << (wordIndex % wordBits)
	}
	a.freeCount--
}

// AppendNextFree appends the indexes below the limit that the next count calls of Allocate return.
func (a *Allocator) AppendNextFree(indexes []uint32, count int) []uint32 {
	end := len(indexes) + min(count, a.freeCount)
	for i := a.firstSummaryWord; len(indexes) < end; i++ {
		for summary := a.summary[i]; summary != 0 && len(indexes) < end; summary &= summary - 1 {
			wordIndex := i*wordBits + bits.TrailingZeros64(summary)
			for word := a.free[wordIndex]; word != 0 && len(indexes) < end; word &= word - 1 {
				indexes = append(indexes, uint32(wordIndex*wordBits+bits.TrailingZeros64(word)))
			}
		}
	}
	return indexes
}

// Release frees an allocated index.
func (a *Allocator) Release(index uint32) {
	wordIndex := int(index / wordBits)
	for wordIndex >= len(a.free) {
		a.free, a.summary = append(a.free, make([]uint64, wordBits)...), append(a.summary, 0)
	}
	a.free[wordIndex] |= 1 << (index % wordBits)
	a.summary[wordIndex/wordBits] |= 1 << (wordIndex % wordBits)
	a.firstSummaryWord = min(a.firstSummaryWord, wordIndex/wordBits)
	a.freeCount++
}

// Trim lowers the limit to just above the highest allocated index.
func (a *Allocator) Trim() {
	for ; a.freeCount > 0 && a.IsFree(uint32(a.limit-1)); a.limit-- {
		a.removeFree(a.limit - 1)
	}
}

// Compact lowers the limit toward the used count, and reports whether it changed. It calls move, at most
// maxMoveCount times, to replace the highest allocated index by the lowest free one.
func (a *Allocator) Compact(maxMoveCount int, move func(from, to uint32)) bool {
	// moveCost is relative to dropping a free index.
	const moveCost = 64
	oldLimit := a.limit
	for cost := 0; a.freeCount > 0 && cost < maxMoveCount*moveCost; a.limit-- {
		last := a.limit - 1
		if a.IsFree(uint32(last)) {
			a.removeFree(last)
			cost++
		} else {
			move(uint32(last), a.Allocate())
			cost += moveCost
		}
	}
	return a.limit < oldLimit
}
