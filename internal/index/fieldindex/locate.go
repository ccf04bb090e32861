package fieldindex

import (
	"runtime"
	"unsafe"
)

// maxLocateCount is the most keys in one call of locateAll.
const maxLocateCount = 2 * MaxPrefetchCount

// locate returns the leaf whose range contains key.
func (x *orderedIndex) locate(key *sortKey) location {
	var locations [1]location
	var separators [1]*sortKey
	x.locateAll(unsafe.Slice(key, 1), locations[:], separators[:])
	return locations[0]
}

// locateAll stores the location of each key, with separators as scratch memory.
// The binary searches advance in lockstep, so that their cache misses overlap.
func (x *orderedIndex) locateAll(keys []sortKey, locations []location, separators []*sortKey) {
	root, locations, separators := x.root, locations[:len(keys)], separators[:len(keys)]
	for i := range locations {
		locations[i] = location{}
	}
	for count := len(root); count > 1; count -= count / 2 {
		for i := range keys {
			key, at := &keys[i], &locations[i]
			separator := &root[at.pageIndex+count/2].first
			isBefore := subtractKeys(key, separator)
			if needsKeywords(key, separator) {
				isBefore = convertToInt(x.isLess(key, separator))
			}
			at.pageIndex += count / 2 & (isBefore - 1)
		}
	}
	pages := x.pages.array.Items
	var loaded uint64
	for step := pageCapacity / 2; step > 0; step /= 2 {
		// This loop has no unpredictable branch, which would cancel the loads behind it.
		for i, at := range locations {
			summary := &root[at.pageIndex]
			separators[i] = &pages[summary.first.payload].separators[at.leafIndex+summary.limitStep(at.leafIndex, step)]
			loaded += separators[i].prefix
		}
		for i, separator := range separators {
			key, at := &keys[i], &locations[i]
			isBefore := subtractKeys(key, separator)
			if needsKeywords(key, separator) {
				isBefore = convertToInt(x.isLess(key, separator))
			}
			at.leafIndex += root[at.pageIndex].limitStep(at.leafIndex, step) & (isBefore - 1)
		}
	}
	runtime.KeepAlive(loaded)
}

// limitStep returns step if the page has a leaf at leafIndex+step, and otherwise 0.
func (s *pageSummary) limitStep(leafIndex, step int) int {
	return step & -convertToInt(leafIndex+step < s.leafCount)
}

// locationCache remembers the locations of recent keys, as pageIndex*pageCapacity+leafIndex.
// An item may belong to another key, or predate a rebalance.
type locationCache [8 * maxLocateCount]uint32

func (c *locationCache) getItem(key *sortKey) *uint32 {
	return &c[(key.keyLow+key.prefix+uint64(key.keywordID))%uint64(len(c))]
}

func (c *locationCache) setLocation(key *sortKey, at location) {
	*c.getItem(key) = uint32(at.pageIndex*pageCapacity + at.leafIndex)
}

// locateForWrite is like locate, and needs no search if the location that
// PrefetchWrites found for key is still right.
func (x *orderedIndex) locateForWrite(key *sortKey) location {
	item := int(*x.prefetched.getItem(key))
	at := location{item / pageCapacity, item % pageCapacity}
	if at.pageIndex < len(x.root) && at.leafIndex < x.root[at.pageIndex].leafCount && !x.isLess(key, x.getSeparator(at)) {
		if next := x.getNextSeparator(at); next == nil || x.isLess(key, next) {
			return at
		}
	}
	return x.locate(key)
}
