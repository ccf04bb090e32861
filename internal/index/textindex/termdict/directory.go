package termdict

import (
	"bytes"
	"slices"
	"sort"
)

const (
	// A full page shares its entries with a neighbor that uses at most maxNeighborBytes, and otherwise splits.
	maxNeighborBytes = pageCapacity * 7 / 8
	// Three adjacent pages become two once they use at most maxJoinedBytes for each of those two.
	maxJoinedBytes = pageCapacity * 3 / 4
	// Inserts in a random order leave a mean of at least minMeanPageBytes in the pages. Ascending ones leave more.
	minMeanPageBytes = pageCapacity * 3 / 4
)

// pageReference is an element of the directory, which lists the pages in the order of their terms. None is empty.
type pageReference struct {
	// firstPrefix is getPrefix of the page's first term.
	firstPrefix uint64
	number      uint32
}

func (d *Dictionary) getPage(pageIndex int) *page {
	return &d.pages.Items[d.directory[pageIndex].number]
}

// findPage returns the index of the last page that begins at or before term, or 0.
func (d *Dictionary) findPage(term []byte) (pageIndex int) {
	prefix := getPrefix(term)
	for count := len(d.directory); count > 1; count -= count / 2 {
		middle := pageIndex + count/2
		if firstPrefix := d.directory[middle].firstPrefix; firstPrefix < prefix ||
			firstPrefix == prefix && bytes.Compare(d.getPage(middle).getTerm(0), term) <= 0 {
			pageIndex = middle
		}
	}
	return pageIndex
}

// position is where a term is, or where it belongs.
type position struct{ pageIndex, entryIndex int }

func (d *Dictionary) findPosition(term []byte) (found position, isPresent bool) {
	if len(d.directory) > 0 {
		found.pageIndex = d.findPage(term)
		found.entryIndex, isPresent = d.getPage(found.pageIndex).findTerm(term)
	}
	return found, isPresent
}

func (d *Dictionary) getID(at position) uint32 { return d.getPage(at.pageIndex).getID(at.entryIndex) }

// insertTerm adds an absent term, and takes no reference. After an error, the terms are unchanged.
func (d *Dictionary) insertTerm(at position, term []byte, id uint32) error {
	if err := d.terms.Grow(int(id) + 1); err != nil {
		return err
	}
	if len(d.directory) == 0 {
		if err := d.insertPage(0); err != nil {
			return err
		}
	} else if d.getPage(at.pageIndex).getUsedBytes()+getEntryBytes(term) > pageCapacity {
		if err := d.relievePage(at.pageIndex); err != nil {
			return err
		}
		at, _ = d.findPosition(term)
	}
	d.getPage(at.pageIndex).insertEntry(at.entryIndex, term, id)
	d.terms.Items[id].pageNumber = d.directory[at.pageIndex].number
	d.updatePrefix(at.pageIndex)
	d.termCount++
	d.entryBytes += int64(getEntryBytes(term))
	return nil
}

func (d *Dictionary) updatePrefix(pageIndex int) {
	if current := d.getPage(pageIndex); current.count > 0 {
		d.directory[pageIndex].firstPrefix = getPrefix(current.getTerm(0))
	}
}

// relievePage moves entries out of a full page, so that any term of its range fits afterwards.
func (d *Dictionary) relievePage(pageIndex int) error {
	hasRoom := func(index int) bool {
		return index >= 0 && index < len(d.directory) && d.getPage(index).getUsedBytes() <= maxNeighborBytes
	}
	neighborIndex := pageIndex + 1
	if hasRoom(pageIndex - 1) {
		neighborIndex = pageIndex - 1
	} else if !hasRoom(neighborIndex) {
		if err := d.insertPage(neighborIndex); err != nil {
			return err
		}
	}
	d.moveEntries(pageIndex, neighborIndex, (d.getPage(pageIndex).getUsedBytes()-d.getPage(neighborIndex).getUsedBytes())/2)
	return nil
}

// moveEntries moves up to maxBytes from a page to an adjacent one.
func (d *Dictionary) moveEntries(sourceIndex, targetIndex, maxBytes int) {
	source, target := d.getPage(sourceIndex), d.getPage(targetIndex)
	start, end, index := 0, source.getCount(), 0
	if targetIndex < sourceIndex {
		end, index = sort.Search(end, func(i int) bool { return source.getBytesBefore(i+1) > maxBytes }), target.getCount()
	} else {
		start = sort.Search(end, func(i int) bool { return source.getUsedBytes()-source.getBytesBefore(i) <= maxBytes })
	}
	d.assignPage(source, start, end, d.directory[targetIndex].number)
	target.takeEntries(index, source, start, end)
	d.updatePrefix(sourceIndex)
	d.updatePrefix(targetIndex)
}

func (d *Dictionary) assignPage(source *page, start, end int, pageNumber uint32) {
	for i := start; i < end; i++ {
		d.terms.Items[source.getID(i)].pageNumber = pageNumber
	}
}

func (d *Dictionary) insertPage(pageIndex int) error {
	number := len(d.directory)
	if err := d.pages.Grow(number + 1); err != nil {
		return err
	}
	d.pages.Items[number] = page{}
	d.directory = slices.Insert(d.directory, pageIndex, pageReference{number: uint32(number)})
	return nil
}

// removeTerm needs no memory.
func (d *Dictionary) removeTerm(id uint32) {
	current := &d.pages.Items[d.terms.Items[id].pageNumber]
	pageIndex, entryIndex := d.findPage(current.getTerm(0)), current.findID(id)
	if cached, key := d.cache.locateEntry(current.getTerm(entryIndex)); cached.key == key {
		*cached = cacheEntry{}
	}
	d.entryBytes -= int64(getEntryBytes(current.getTerm(entryIndex)))
	current.removeEntries(entryIndex, entryIndex+1)
	d.updatePrefix(pageIndex)
	d.termCount--
	if pageIndex > 0 && pageIndex+1 < len(d.directory) && current.getUsedBytes() <= 2*maxJoinedBytes/3 {
		previousBytes, nextBytes := d.getPage(pageIndex-1).getUsedBytes(), d.getPage(pageIndex+1).getUsedBytes()
		if totalBytes := previousBytes + current.getUsedBytes() + nextBytes; totalBytes <= 2*maxJoinedBytes {
			d.moveEntries(pageIndex, pageIndex-1, totalBytes/2-previousBytes)
			d.moveEntries(pageIndex, pageIndex+1, pageCapacity)
		}
	}
	if current.count == 0 {
		d.removePage(pageIndex)
	}
}

// removePage replaces an empty page by the one with the highest number, so that the array can shrink.
func (d *Dictionary) removePage(pageIndex int) {
	number := d.directory[pageIndex].number
	d.directory = slices.Delete(d.directory, pageIndex, pageIndex+1)
	if lastNumber := len(d.directory); int(number) != lastNumber {
		last := &d.pages.Items[lastNumber]
		d.pages.Items[number] = *last
		d.directory[d.findPage(last.getTerm(0))].number = number
		d.assignPage(last, 0, last.getCount(), number)
	}
	d.pages.Shrink(len(d.directory))
}
