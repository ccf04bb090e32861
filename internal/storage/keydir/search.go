package keydir

import (
	"math"
	"math/bits"
	"runtime"
)

// pageHints narrows the search for a page. Entry i is the page that held the first
// hash with prefix i at the last rebuild.
type pageHints struct {
	pageIndexes []int32
	shift       int
	// drift counts the pages added or removed since then.
	drift int
}

// countPageChanges rebuilds the hints once that costs little per changed page.
func (d *Directory) countPageChanges(count int) {
	const pagesPerDrift = 1024
	hints := &d.hints
	if hints.drift += count; hints.drift <= len(d.pages)/pagesPerDrift {
		return
	}
	prefixBits, pageIndex := bits.Len(uint(len(d.pages)/4)), 0
	*hints = pageHints{pageIndexes: hints.pageIndexes[:0], shift: 64 - prefixBits}
	for prefix := range uint64(1) << prefixBits {
		for pageIndex+1 < len(d.bounds) && d.bounds[pageIndex+1].Hash < prefix<<hints.shift {
			pageIndex++
		}
		hints.pageIndexes = append(hints.pageIndexes, int32(pageIndex))
	}
	hints.pageIndexes = append(hints.pageIndexes, int32(len(d.pages)-1))
}

// findPage returns the page whose bounds contain target. Wrong hints cost only time.
func (d *Directory) findPage(target Entry) int {
	hints, count := &d.hints, len(d.bounds)
	prefix := target.Hash >> hints.shift
	end := min(int(hints.pageIndexes[prefix+1])+hints.drift+2, count)
	start := max(min(int(hints.pageIndexes[prefix])-hints.drift-1, end-1), 0)
	if target.isLess(d.bounds[start]) || end < count && !target.isLess(d.bounds[end]) {
		start, end = 0, count
	}
	for size := end - start; size > 1; size -= size / 2 {
		// A 128-bit subtraction compares without an unpredictable branch.
		bound := &d.bounds[start+size/2]
		_, borrow := bits.Sub64(uint64(target.Location), uint64(bound.Location), 0)
		_, borrow = bits.Sub64(target.Hash, bound.Hash, borrow)
		start += size / 2 & (int(borrow) - 1)
	}
	return start
}

// estimate returns the page whose bounds contain target, and about the index in it
// of target. Hashes are uniform, so interpolation is within a few entries.
func (d *Directory) estimate(target Entry) (pageIndex, index int) {
	// A load inserts in ascending order.
	if last := d.pages[len(d.pages)-1]; len(last) > 0 && last[len(last)-1].isLess(target) {
		return len(d.pages) - 1, len(last)
	}
	pageIndex = d.findPage(target)
	low, high := d.bounds[pageIndex].Hash, uint64(math.MaxUint64)
	if pageIndex+1 < len(d.bounds) {
		high = d.bounds[pageIndex+1].Hash
	}
	if high == low {
		return pageIndex, 0
	}
	productHigh, productLow := bits.Mul64(target.Hash-low, uint64(len(d.pages[pageIndex])))
	quotient, _ := bits.Div64(productHigh, productLow, high-low)
	return pageIndex, int(quotient)
}

// Prefetch loads the entries near count hashes into the CPU's cache. Its cache
// misses overlap, unlike those of the lookups that follow.
func (d *Directory) Prefetch(count int, getHash func(int) uint64) {
	const entriesPerLine = 4
	var positions [32]struct{ pageIndex, index int }
	sum := uint64(0)
	for start := 0; start < count; start += len(positions) {
		group := positions[:min(len(positions), count-start)]
		for i := range group {
			group[i].pageIndex, group[i].index = d.estimate(Entry{Hash: getHash(start + i)})
		}
		for _, position := range group {
			entries := d.pages[position.pageIndex][:pageCapacity]
			for line := -1; line <= 1; line++ {
				sum += entries[uint(position.index+line*entriesPerLine)%pageCapacity].Hash
			}
		}
	}
	runtime.KeepAlive(sum)
}

// search returns the page whose bounds contain target, and the index in it of
// the first entry that is not below target.
func (d *Directory) search(target Entry) (pageIndex, index int, isFound bool) {
	pageIndex, index = d.estimate(target)
	entries := d.pages[pageIndex]
	for index > 0 && !entries[index-1].isLess(target) {
		index--
	}
	for index < len(entries) && entries[index].isLess(target) {
		index++
	}
	return pageIndex, index, index < len(entries) && entries[index] == target
}
