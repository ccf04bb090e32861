package fieldindex

import (
	"math/rand/v2"
	"slices"
)

const (
	// windowSize is the number of adjacent leaves that share their entries when
	// one of them overflows or underflows.
	windowSize = 6
	// maxRebalancedCount is the most entries that a rebalance puts in a leaf. After
	// an underflow, a window must fit in its own leaves at this count.
	maxRebalancedCount = 123
	// An index at its largest size is probably growing, so an overflow adds a leaf from maxGrowingCount on.
	// The last rebalances before maxRebalancedCount each gain room for only a few entries.
	maxGrowingCount = 116
	// maxMergedPageCount is the most leaves that a merge puts in a page.
	maxMergedPageCount = 56
)

// rebalanceLeaves spreads the entries of a window around the given leaf evenly
// over one leaf fewer, as many, or (only after an overflow) one more.
func (x *orderedIndex) rebalanceLeaves(at location) {
	summary, p := &x.root[at.pageIndex], x.getPage(at.pageIndex)
	oldCount := min(windowSize, summary.leafCount)
	start := min(max(at.leafIndex-1, 0), summary.leafCount-oldCount)

	var (
		buffer     [windowSize * leafCapacity]uint32
		oldEnds    [windowSize]int
		separators [windowSize + 1]sortKey
	)
	entries := buffer[:0]
	for i := range oldCount {
		entries = append(entries, x.getEntries(location{at.pageIndex, start + i})...)
		oldEnds[i] = len(entries)
	}
	maxCount := maxRebalancedCount
	if len(x.getEntries(at)) == leafCapacity && x.leaves.GetFreeCount() == 0 {
		maxCount = maxGrowingCount
	}
	newCount := max(1, oldCount-1, (len(entries)+maxCount-1)/maxCount)
	getBoundary := func(i int) int { return i * len(entries) / newCount }

	// The old leaves are ordered among themselves, so each new boundary needs a
	// selection in one of them only.
	separators[0] = p.separators[start]
	for i, oldLeaf, segmentStart := 1, 0, 0; i < newCount; i++ {
		for ; oldEnds[oldLeaf] <= getBoundary(i); oldLeaf++ {
			segmentStart = oldEnds[oldLeaf]
		}
		segment := entries[segmentStart:oldEnds[oldLeaf]]
		separators[i] = x.partitionEntries(location{at.pageIndex, start + oldLeaf}, segment, getBoundary(i)-segmentStart)
		x.dictionary.retain(separators[i].keywordID)
		segmentStart = getBoundary(i)
	}
	for i := 1; i < oldCount; i++ {
		x.dictionary.release(p.separators[start+i].keywordID)
		separators[i].payload = p.separators[start+i].payload
	}
	if newCount > oldCount {
		separators[oldCount].payload = x.leaves.Allocate()
	} else if newCount < oldCount {
		x.leaves.Release(separators[newCount].payload)
	}

	copy(p.separators[start+newCount:], p.separators[start+oldCount:summary.leafCount])
	copy(p.entryCounts[start+newCount:], p.entryCounts[start+oldCount:summary.leafCount])
	summary.leafCount += newCount - oldCount
	for i, separator := range separators[:newCount] {
		p.separators[start+i] = separator
		p.entryCounts[start+i] = uint8(copy(x.leaves.get(separator.payload)[:], entries[getBoundary(i):getBoundary(i+1)]))
	}
	if summary.leafCount == pageCapacity {
		x.root = slices.Insert(x.root, at.pageIndex+1, pageSummary{first: sortKey{payload: x.pages.Allocate()}})
		x.rebalancePages(at.pageIndex)
	} else if summary.leafCount < minPageCount && len(x.root) > 1 {
		x.rebalancePages(min(at.pageIndex, len(x.root)-2))
	}
}

// gatherLeafKeys is gatherSortKeys for entries of the leaf at source. It reads no value if the separators imply it.
func (x *orderedIndex) gatherLeafKeys(source location, entries []uint32, keys []sortKey) {
	low, high := x.getSeparator(source), x.getNextSeparator(source)
	if x.lists != nil || high == nil || low.prefix != high.prefix || low.keywordID != high.keywordID {
		x.gatherSortKeys(entries, keys)
	} else {
		x.gatherRowKeys(low, entries, keys)
	}
}

// partitionEntries moves the rank smallest entries, which are from the leaf at source, to the front, and returns the
// sort key of the smallest other entry (quickselect).
func (x *orderedIndex) partitionEntries(source location, entries []uint32, rank int) sortKey {
	var keys [leafCapacity]sortKey
	var order [leafCapacity]uint8
	x.gatherLeafKeys(source, entries, keys[:])
	for i := range entries {
		order[i] = uint8(i)
	}
	for low, high := 0, len(entries)-1; low < high; {
		pivotIndex := low + rand.IntN(high-low+1)
		order[pivotIndex], order[high] = order[high], order[pivotIndex]
		pivot, split := &keys[order[high]], low
		for i := low; i < high; i++ {
			item := order[i]
			order[i], order[split] = order[split], item
			if needsKeywords(&keys[item], pivot) {
				split += convertToInt(x.isLess(&keys[item], pivot))
			} else {
				split += subtractKeys(&keys[item], pivot)
			}
		}
		order[split], order[high] = order[high], order[split]
		if split <= rank {
			low = split + 1
		}
		if split >= rank {
			high = split - 1
		}
	}
	for i := range entries {
		entries[i] = keys[order[i]].payload
	}
	return keys[order[rank]]
}

// rebalancePages merges the page at pageIndex with the next, or divides their
// leaves evenly if they are too many.
func (x *orderedIndex) rebalancePages(pageIndex int) {
	var (
		separators  [2 * pageCapacity]sortKey
		entryCounts [2 * pageCapacity]uint8
		total       int
	)
	for i := pageIndex; i <= pageIndex+1; i++ {
		p, leafCount := x.getPage(i), x.root[i].leafCount
		copy(separators[total:], p.separators[:leafCount])
		total += copy(entryCounts[total:], p.entryCounts[:leafCount])
	}
	if total <= maxMergedPageCount {
		x.pages.Release(x.root[pageIndex+1].first.payload)
		x.root = slices.Delete(x.root, pageIndex+1, pageIndex+2)
		x.fillPage(pageIndex, separators[:total], entryCounts[:total])
		return
	}
	x.fillPage(pageIndex, separators[:total/2], entryCounts[:total/2])
	x.fillPage(pageIndex+1, separators[total/2:total], entryCounts[total/2:total])
}

func (x *orderedIndex) fillPage(pageIndex int, separators []sortKey, entryCounts []uint8) {
	p := x.getPage(pageIndex)
	summary := pageSummary{first: separators[0], leafCount: copy(p.separators[:], separators)}
	summary.first.payload = x.root[pageIndex].first.payload
	copy(p.entryCounts[:], entryCounts)
	for _, entryCount := range entryCounts {
		summary.entryCount += int(entryCount)
	}
	x.root[pageIndex] = summary
}
