package fieldindex

import (
	"math/bits"
)

const (
	goldenRatio64 = 0x9e3779b97f4a7c15
	// A countTable has from slotsPerEntry to twice as many slots for each entry, so that few lookups probe twice.
	slotsPerEntry, minCountSlots = 4, 64
	countSlotBytes               = 8
	// Beyond maxSparseIDs, a countTable outgrows the second-level cache sooner than a byte for each ID.
	maxSparseIDs = 4096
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
func (t *countTable) findSlot(id uint32) *countSlot {
	index, _ := bits.Mul64(uint64(id)*goldenRatio64, uint64(len(t.slots)))
	for t.slots[index].id != id && t.slots[index].id != noKeyword {
		index = (index + 1) & uint64(len(t.slots)-1)
	}
	return &t.slots[index]
}

func (t *countTable) addCount(id, count uint32) {
	if id == noKeyword {
		return
	}
	slot := t.findSlot(id)
	t.entryCount += convertToInt(slot.id != id)
	slot.id, slot.count = id, slot.count+count
	if old := t.slots; slotsPerEntry*t.entryCount > len(old) {
		t.slots = make([]countSlot, 2*len(old))
		for _, moved := range old {
			if moved.id != noKeyword {
				*t.findSlot(moved.id) = moved
			}
		}
	}
}

// idCounts counts keyword IDs. An ID's count is the sum of its entries in table and in lowBytes.
// journal/facets.md compares this with other counters.
type idCounts struct {
	table countTable
	// lowBytes is indexed by ID, and is nil while the IDs are few. Its length is a multiple of 8.
	lowBytes []uint8
}

func newIDCounts() idCounts {
	return idCounts{table: countTable{slots: make([]countSlot, minCountSlots)}}
}

// estimateIDCountsBytes bounds the memory for valueCount occurrences of keywordCount IDs below idLimit.
func estimateIDCountsBytes(valueCount, keywordCount, idLimit int) int {
	// A table that grows holds its old slots too.
	const bytesPerEntry = 3 * slotsPerEntry * countSlotBytes
	distinctCount := min(valueCount, keywordCount)
	if distinctCount <= computeMaxSparseIDs(idLimit) {
		return distinctCount * bytesPerEntry
	}
	return idLimit + min(distinctCount, computeMaxSparseIDs(idLimit)+facetBatchSize+valueCount/byteCountLimit)*bytesPerEntry
}

// computeMaxSparseIDs returns the number of distinct IDs beyond which lowBytes is cheaper than the table.
func computeMaxSparseIDs(idLimit int) int {
	return min(maxSparseIDs, idLimit/(2*slotsPerEntry*countSlotBytes))
}

// countIDs counts each of ids, which are below idLimit.
func (c *idCounts) countIDs(ids []uint32, idLimit int) {
	if c.lowBytes == nil && c.table.entryCount > computeMaxSparseIDs(idLimit) {
		c.lowBytes = make([]uint8, (idLimit+7)&^7)
	}
	if c.lowBytes == nil {
		for _, id := range ids {
			if slot := c.table.findSlot(id); slot.id == id {
				slot.count += uint32(convertToInt(id != noKeyword))
			} else {
				c.table.addCount(id, 1)
			}
		}
		return
	}
	for {
		ids = incrementBytes(c.lowBytes, ids)
		if len(ids) == 0 {
			return
		}
		c.table.addCount(ids[0], c.removeLowByte(ids[0])+1)
		ids = ids[1:]
	}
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
	slot := c.table.findSlot(id)
	count, slot.count = slot.count+c.removeLowByte(id), 0
	return count
}

// applyChange moves a count to its keyword's new ID. That of a freed keyword is dropped, because no row has it any more.
func (c *idCounts) applyChange(change idChange) {
	if count := c.removeCount(change.from); count > 0 {
		c.table.addCount(change.to, count)
	}
}
