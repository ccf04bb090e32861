package fieldindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// buildIndex fills the ordered index and the keywords' bitmaps from the key index's entries. It is a counting sort
// into the leaves, with the reference counts as its counters, so it needs no scratch memory per element.
func (s *listStore) buildIndex(entries []uint32) error {
	d, x := s.dictionary, s.index
	scratch, err := memory.NewScratchArray[uint32](d.keywordCount)
	if err != nil {
		return err
	}
	defer scratch.Close()
	ids := slices.AppendSeq(scratch.Items[:0], d.iterateIDs())
	d.sortIDs(ids)
	s.assignBitmapsByFrequency(ids)
	count := 0
	for _, id := range ids {
		counter := &d.cells.get(id).referenceCount
		*counter, count = uint32(count), count+int(*counter)
	}
	leafCount := countLoadedLeaves(count)
	if err := x.leaves.reserve(leafCount - 1); err != nil {
		return err
	}
	// This is where fillLeaves puts each rank.
	getEntry := func(rank int) *uint32 {
		leafIndex := ((rank+1)*leafCount - 1) / count
		return &x.leaves.get(uint32(leafIndex))[rank-leafIndex*count/leafCount]
	}
	var rows, blocks [MaxPrefetchCount]uint32
	for batch := range slices.Chunk(entries, len(rows)) {
		for i, entry := range batch {
			rows[i] = entry & x.table.rowMask
		}
		for i, firstBlock := range s.gatherFirstBlocks(rows[:len(batch)], blocks[:]) {
			for element, id := range s.iterateElements(firstBlock) {
				*getEntry(int(d.cells.get(id).referenceCount)) = element
				d.retain(id)
				s.bitmaps.setKeyword(id, rows[i], true)
			}
		}
	}
	for i := len(ids) - 1; i > 0; i-- {
		d.cells.get(ids[i]).referenceCount -= d.cells.get(ids[i-1]).referenceCount
	}
	return x.fillLeaves(count, func(rank int) uint32 { return *getEntry(rank) })
}

func (s *listStore) assignBitmapsByFrequency(ids []uint32) {
	// assigned is in ascending order of reference counts, of which noKeyword has none.
	assigned, cells := s.bitmaps.keywordIDs[:presenceBitmap], s.dictionary.cells
	for _, id := range ids {
		for i := 0; i < len(assigned) && cells.get(assigned[i]).referenceCount < cells.get(id).referenceCount; i++ {
			assigned[max(0, i-1)] = assigned[i]
			assigned[i] = id
		}
	}
}
