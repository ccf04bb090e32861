package fieldindex

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	goldenRatio64 = 0x9e3779b97f4a7c15
	// A countTable has from slotsPerEntry to twice as many slots for each entry, so that few lookups probe twice.
	slotsPerEntry, minCountSlots = 4, 64
	countSlotBytes               = 8
	// Clearing and reading a byte for each of firstIDCount IDs takes some microseconds.
	firstIDCount = 64 << 10
	// A countTable of maxSparseIDs has cost about as much as a byte for each of a million IDs.
	maxSparseIDs = 4000
	// byteCountLimit is the count at which a byte overflows.
	byteCountLimit = 1 << 8
)

type countSlot struct{ id, count uint32 }

// countTable is a hash table from keyword IDs to counts, with linear probing.
type countTable struct {
	slots      []countSlot
	entryCount int
}

// findSlot returns the slot of id, or the free slot that it would take.
func findSlot(slots []countSlot, id uint32) *countSlot {
	index, _ := bits.Mul64(uint64(id)*goldenRatio64, uint64(len(slots)))
	for slots[index].id != id && slots[index].id != noKeyword {
		index = (index + 1) & uint64(len(slots)-1)
	}
	return &slots[index]
}

func (t *countTable) addCount(id, count uint32) {
	if id == noKeyword {
		return
	}
	slot := findSlot(t.slots, id)
	t.entryCount += convertToInt(slot.id != id)
	slot.id, slot.count = id, slot.count+count
	if old := t.slots; slotsPerEntry*t.entryCount > len(old) {
		t.slots = make([]countSlot, 2*len(old))
		for _, moved := range old {
			if moved.id != noKeyword {
				*findSlot(t.slots, moved.id) = moved
			}
		}
	}
}

// idCounts counts keyword IDs. An ID's count is the sum of its entries in table and in lowBytes.
// journal/facets.md has the measurements.
type idCounts struct {
	table countTable
	// lowBytes is indexed by ID, and its length is a multiple of 8. It covers only the first IDs, which
	// most frequent keywords have, until the table has more than maxSparseIDs.
	lowBytes []uint8
	isDense  bool
}

var denseCounts = sync.Pool{New: func() any { return new([]uint8) }}

func newIDCounts(idLimit int) idCounts {
	return idCounts{
		table:    countTable{slots: make([]countSlot, minCountSlots)},
		lowBytes: make([]uint8, min(firstIDCount, idLimit+7)&^7),
	}
}

// estimateIDCountsBytes bounds the memory for valueCount occurrences of keywordCount IDs below idLimit.
func estimateIDCountsBytes(valueCount, keywordCount, idLimit int) int {
	// A table that grows holds its old slots too.
	const bytesPerEntry = 3 * slotsPerEntry * countSlotBytes
	size, entryCount := min(firstIDCount, idLimit), maxSparseIDs+valueCount/byteCountLimit
	if idLimit > firstIDCount && keywordCount > maxSparseIDs {
		size += idLimit
	}
	return size + min(keywordCount, entryCount)*bytesPerEntry
}

// countIDs counts each of ids, which are below idLimit.
func (c *idCounts) countIDs(ids []uint32, idLimit int) {
	// Increments of one byte wait for each other, as when the filter fixes the field.
	if len(ids) > 1 && slices.Equal(ids[1:], ids[:len(ids)-1]) && c.table.entryCount < maxSparseIDs {
		c.table.addCount(ids[0], uint32(len(ids)))
		return
	}
	for ids = incrementBytes(c.lowBytes, ids); len(ids) > 0; ids = incrementBytes(c.lowBytes, ids[1:]) {
		c.table.addCount(ids[0], c.removeLowByte(ids[0])+1)
	}
	if !c.isDense && c.table.entryCount > maxSparseIDs && idLimit > firstIDCount {
		c.extendLowBytes((idLimit + 7) &^ 7)
	}
}

// prefetchCounts accepts IDs beyond lowBytes, because a prefetch cannot fault.
func (c *idCounts) prefetchCounts(ids []uint32) {
	if c.isDense {
		vector.PrefetchRows(c.lowBytes, 1, ids)
	}
}

func (c *idCounts) extendLowBytes(length int) {
	dense := *denseCounts.Get().(*[]uint8)
	if cap(dense) < length {
		// The spare capacity lets the next request reuse it, although the dictionary grows.
		dense = make([]uint8, length+length/64)
	}
	clear(dense[copy(dense[:length], c.lowBytes):length])
	c.lowBytes, c.isDense = dense[:length], true
}

// releaseBytes ends the use of c.
func (c *idCounts) releaseBytes() {
	if c.isDense {
		denseCounts.Put(new(c.lowBytes))
	}
	*c = idCounts{}
}

// incrementBytes returns the IDs from the first one whose byte is missing or would overflow.
// It is not inlined, because a loop without calls keeps its variables in registers.
//
//go:noinline
func incrementBytes(counts []uint8, ids []uint32) []uint32 {
	for i, id := range ids {
		if int(id) >= len(counts) || counts[id] == byteCountLimit-1 {
			return ids[i:]
		}
		counts[id]++
	}
	return nil
}

func (c *idCounts) removeLowByte(id uint32) (count uint32) {
	if int(id) < len(c.lowBytes) {
		count, c.lowBytes[id] = uint32(c.lowBytes[id]), 0
	}
	return count
}

// removeCount returns the count of id, and sets it to 0.
func (c *idCounts) removeCount(id uint32) (count uint32) {
	slot := findSlot(c.table.slots, id)
	count, slot.count = slot.count+c.removeLowByte(id), 0
	return count
}

// applyChange moves a count to its keyword's new ID. That of a freed keyword is dropped, because no row has it any more.
func (c *idCounts) applyChange(change idChange) {
	if count := c.removeCount(change.from); count > 0 {
		c.table.addCount(change.to, count)
	}
}
