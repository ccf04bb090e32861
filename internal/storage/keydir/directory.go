// Package keydir maps key hashes to locations in the data log, in hash order.
// Directory is the mutable form in memory, and Table the immutable form on disk.
package keydir

import (
	"cmp"
	"slices"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/storage/datalog"
)

const (
	pageCapacity = 256
	// A page that overflows, or falls below minPageCount, is rebalanced with its
	// neighbors: windowSize pages become as many as hold targetPageCount each.
	minPageCount    = 176
	targetPageCount = 240
	windowSize      = 8

	// BytesPerEntry is the memory to plan for each entry, free space included.
	BytesPerEntry = 20
)

// Entry says that a record whose key has Hash is at Location. Keys that share a
// hash have one entry each.
type Entry struct {
	Hash     uint64
	Location datalog.Location
}

// Compare orders entries by Hash, then by Location.
func (e Entry) Compare(other Entry) int {
	return cmp.Or(cmp.Compare(e.Hash, other.Hash), cmp.Compare(e.Location, other.Location))
}

func (e Entry) isLess(other Entry) bool {
	return e.Hash < other.Hash || e.Hash == other.Hash && e.Location < other.Location
}

type pageArray = [pageCapacity]Entry

// page is the used part of a pageArray.
type page = []Entry

// Directory is an ordered set of entries. Readers may run concurrently with
// each other, but not with a writer.
type Directory struct {
	// pages[i] holds the entries from bounds[i] up to, but excluding, bounds[i+1].
	pages  []page
	bounds []Entry
	hints  pageHints
	count  int

	arena      *memory.Array[pageArray]
	arenaCount int
	free       []page
	scratch    []Entry
}

// New returns an empty directory whose pages are off-heap and charged to budget.
// An insert cannot be refused, so the pages that do not fit are on the Go heap.
func New(budget *memory.Budget) (*Directory, error) {
	arena, err := memory.NewArray[pageArray](budget, int(budget.Limit()/int64(unsafe.Sizeof(pageArray{})))+1)
	if err != nil {
		return nil, err
	}
	d := &Directory{arena: arena, bounds: []Entry{{}}}
	d.pages = []page{d.allocatePage()}
	d.countPageChanges(1)
	return d, nil
}

// Close frees the directory's memory.
func (d *Directory) Close() { d.arena.Close() }

// GetCount returns the number of entries.
func (d *Directory) GetCount() int { return d.count }

// Reserve prepares for entryCount ascending inserts into an empty directory. An arena that grows by
// single pages makes the kernel copy each of its huge pages.
func (d *Directory) Reserve(entryCount int) {
	_ = d.arena.Grow(entryCount / targetPageCount) // The inserts then take the pages that fit.
}

func (d *Directory) allocatePage() page {
	if last := len(d.free) - 1; last >= 0 {
		reused := d.free[last]
		d.free = d.free[:last]
		return reused[:0]
	}
	if d.arena.Grow(d.arenaCount+1) != nil {
		return make(page, 0, pageCapacity)
	}
	d.arenaCount++
	return d.arena.Items[d.arenaCount-1][:0]
}

// releaseFreePages fills the arena's free pages with its last ones, and shrinks it.
func (d *Directory) releaseFreePages() {
	// sparePageCount keeps a directory of constant size from growing and shrinking in turn.
	const sparePageCount = 16
	d.free = slices.DeleteFunc(d.free, func(free page) bool { return !d.isInArena(free) })
	for ; len(d.free) > 0; d.arenaCount-- {
		last := &d.arena.Items[d.arenaCount-1]
		isLast := func(other page) bool { return unsafe.SliceData(other) == &last[0] }
		if index := slices.IndexFunc(d.free, isLast); index >= 0 {
			d.free = slices.Delete(d.free, index, index+1)
			continue
		}
		pageIndex := d.findPage(last[0])
		if !isLast(d.pages[pageIndex]) { // The page is empty.
			pageIndex = slices.IndexFunc(d.pages, isLast)
		}
		d.pages[pageIndex] = append(d.allocatePage(), d.pages[pageIndex]...)
	}
	d.arena.Shrink(d.arenaCount + sparePageCount)
}

func (d *Directory) isInArena(target page) bool {
	offset := uintptr(unsafe.Pointer(unsafe.SliceData(target))) - uintptr(unsafe.Pointer(&d.arena.Items[0]))
	return offset < uintptr(d.arenaCount)*unsafe.Sizeof(pageArray{})
}

// Contains reports whether entry is present.
func (d *Directory) Contains(entry Entry) bool {
	_, _, isFound := d.search(entry)
	return isFound
}

// AppendRange appends, in order, all entries with hashes from first to covered.
// covered is last, unless limit entries were reached before it.
func (d *Directory) AppendRange(buffer []Entry, first, last uint64, limit int) (_ []Entry, covered uint64) {
	collector := collector{buffer, len(buffer) + limit, last}
	pageIndex, index, _ := d.search(Entry{Hash: first})
	for ; pageIndex < len(d.pages) && collector.add(d.pages[pageIndex][index:]); index = 0 {
		pageIndex++
	}
	return collector.entries, collector.last
}

// collector gathers the result of an AppendRange.
type collector struct {
	entries []Entry
	limit   int
	last    uint64
}

// add reports whether the entries after these are needed.
func (c *collector) add(entries []Entry) bool {
	for _, entry := range entries {
		if entry.Hash > c.last {
			return false
		}
		if c.entries = append(c.entries, entry); len(c.entries) == c.limit {
			c.last = entry.Hash
		}
	}
	return true
}

// Insert adds entry, and reports whether it was absent.
func (d *Directory) Insert(entry Entry) bool {
	pageIndex, index, isFound := d.search(entry)
	switch count := len(d.pages[pageIndex]); {
	case isFound:
		return false
	case pageIndex == len(d.pages)-1 && index == count && count >= targetPageCount:
		// Ascending inserts fill one page after another.
		d.pages, d.bounds = append(d.pages, d.allocatePage()), append(d.bounds, entry)
		pageIndex, index = pageIndex+1, 0
		d.countPageChanges(1)
	case count == pageCapacity:
		d.rebalance(pageIndex)
		pageIndex, index, _ = d.search(entry)
	}
	d.pages[pageIndex] = slices.Insert(d.pages[pageIndex], index, entry)
	d.count++
	return true
}

// Remove deletes entry, and reports whether it was present.
func (d *Directory) Remove(entry Entry) bool {
	pageIndex, index, isFound := d.search(entry)
	if !isFound {
		return false
	}
	d.pages[pageIndex] = slices.Delete(d.pages[pageIndex], index, index+1)
	d.count--
	if len(d.pages[pageIndex]) < minPageCount && len(d.pages) > windowSize {
		d.rebalance(pageIndex)
	}
	return true
}

// Move is Remove of entry, then Insert of its hash at location. It saves moving
// the other entries of the page.
func (d *Directory) Move(entry Entry, location datalog.Location) (isRemoved, isInserted bool) {
	pageIndex, index, isFound := d.search(entry)
	entries := d.pages[pageIndex]
	if isFound && index > 0 && index+1 < len(entries) && entries[index-1].Hash != entry.Hash &&
		entries[index+1].Hash != entry.Hash {
		entries[index].Location = location
		return true, true
	}
	return d.Remove(entry), d.Insert(Entry{entry.Hash, location})
}

// rebalance spreads the entries of the pages around pageIndex evenly.
func (d *Directory) rebalance(pageIndex int) {
	start := max(0, min(pageIndex-windowSize/2, len(d.pages)-windowSize))
	end := min(start+windowSize, len(d.pages))
	d.scratch = d.scratch[:0]
	for _, source := range d.pages[start:end] {
		d.scratch, d.free = append(d.scratch, source...), append(d.free, source)
	}
	pages, bounds := make([]page, 0, windowSize+1), append(make([]Entry, 0, windowSize+1), d.bounds[start])
	remaining := d.scratch
	for count := max(1, (len(remaining)+targetPageCount-1)/targetPageCount); count > 0; count-- {
		filled := append(d.allocatePage(), remaining[:len(remaining)/count]...)
		if pages, remaining = append(pages, filled), remaining[len(filled):]; count > 1 {
			bounds = append(bounds, remaining[0])
		}
	}
	if len(pages) == end-start {
		copy(d.pages[start:], pages)
		copy(d.bounds[start:], bounds)
		return
	}
	d.pages, d.bounds = slices.Replace(d.pages, start, end, pages...), slices.Replace(d.bounds, start, end, bounds...)
	d.countPageChanges(max(len(pages)-(end-start), end-start-len(pages)))
	d.releaseFreePages()
}
