package fieldindex

import (
	"cmp"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/bulkload"
)

// withSortedIDs calls use with all IDs in the order of their keywords. They take the memory of the hash table, because
// the keywords of lists may fill the whole budget. So use must not look up, add or free a keyword,
// and may overwrite nextInBucket.
func (d *dictionary) withSortedIDs(workerCount int, use func(ids []uint32) error) error {
	ids := slices.DeleteFunc(d.buckets.Items[:d.bucketCount], func(id uint32) bool { return id == noKeyword })
	for i := 0; i < len(ids); i++ {
		if next := d.cells.get(ids[i]).nextInBucket; next != noKeyword {
			ids = append(ids, next)
		}
	}
	d.sortIDs(ids, workerCount)
	err := use(ids)
	// In the order of their IDs, the cells are read sequentially.
	slices.Sort(ids)
	var chain uint32
	for _, id := range ids {
		d.cells.get(id).nextInBucket, chain = chain, id
	}
	clear(d.buckets.Items[:d.bucketCount])
	for chain != noKeyword {
		id := chain
		chain = d.cells.get(id).nextInBucket
		d.linkToBucket(id)
	}
	return err
}

// sortIDs is a quicksort that prefetches the cells until those of a part fit in the CPU cache.
func (d *dictionary) sortIDs(ids []uint32, workerCount int) {
	const sampleCount = 31
	compare := func(a, b uint32) int {
		if order := cmp.Compare(d.getPrefix(a), d.getPrefix(b)); order != 0 {
			return order
		}
		return d.compareIDs(a, b)
	}
	if len(ids) <= maxCachedKeywords {
		slices.SortFunc(ids, compare)
		return
	}
	var sample [sampleCount]uint32
	for i := range sample {
		sample[i] = ids[i*len(ids)/sampleCount]
	}
	slices.SortFunc(sample[:], compare)
	pivot, split := sample[sampleCount/2], 0
	pivotPrefix := d.getPrefix(pivot)
	for i, id := range ids {
		if i%filterBatchSize == 0 {
			vector.PrefetchRows(d.cells.array.Items, 1, ids[i:min(len(ids), i+filterBatchSize)])
		}
		prefix := d.getPrefix(id)
		isBefore := prefix < pivotPrefix
		if prefix == pivotPrefix {
			isBefore = d.compareIDs(id, pivot) < 0
		}
		ids[i], ids[split] = ids[split], id
		split += convertToInt(isBefore)
	}
	parts := [][]uint32{ids[:split], ids[split:]}
	concurrent.RunParts(len(parts), min(len(parts), max(1, workerCount)), func(_, start, end int) {
		for _, part := range parts[start:end] {
			d.sortIDs(part, workerCount/2)
		}
	})
}

// sortByKeyword runs within withSortedIDs.
func (b *indexBuilder) sortByKeyword(c *column, sortedIDs []uint32) {
	cells, ids, rowMask := c.dictionary.cells, c.keywordIDs.Items, c.index.table.rowMask
	bulkload.RunParts(len(sortedIDs), b.workerCount, func(start, end int) {
		for rank := start; rank < end; rank++ {
			cells.get(sortedIDs[rank]).nextInBucket = uint32(rank)
		}
	})
	b.sorter.Collect(len(b.entries), func(items []bulkload.Item, start, end int) []bulkload.Item {
		for _, entry := range b.entries[start:end] {
			if id := ids[entry&rowMask]; id != noKeyword {
				items = append(items, bulkload.Item{Key: id, Value: entry})
			}
		}
		for i := range items {
			items[i].Key = cells.get(items[i].Key).nextInBucket
		}
		return items
	})
	b.sorter.Sort()
}

// buildListIndex takes the sorted IDs of a list column. A row may have many entries, so it is a counting sort
// into the leaves, with the reference counts as its counters, which needs no scratch memory.
func (c *column) buildListIndex(entries, sortedIDs []uint32) error {
	cells, x, count := c.dictionary.cells, &c.index, 0
	c.lists.assignBitmapsByFrequency(sortedIDs)
	for _, id := range sortedIDs {
		counter := &cells.get(id).referenceCount
		*counter, count = uint32(count), count+int(*counter)
	}
	leafCount := countLoadedLeaves(count)
	if err := x.leaves.reserve(leafCount - 1); err != nil {
		return err
	}
	// This is where storeEntries puts each rank.
	getEntry := func(rank int) *uint32 {
		leafIndex := ((rank+1)*leafCount - 1) / count
		return &x.leaves.get(uint32(leafIndex))[rank-leafIndex*count/leafCount]
	}
	var elements, ids []uint32
	for batch := range slices.Chunk(entries, filterBatchSize) {
		elements, ids = c.lists.appendElementsOfEntries(elements[:0], batch), ids[:0]
		for _, entry := range elements {
			id, _ := x.getKeywordID(entry)
			ids = append(ids, *id)
		}
		vector.PrefetchRows(cells.array.Items, 1, ids)
		for i, id := range ids {
			if id != noKeyword {
				counter := &cells.get(id).referenceCount
				*getEntry(int(*counter)) = elements[i]
				*counter++
			}
		}
	}
	for i := len(sortedIDs) - 1; i > 0; i-- {
		cells.get(sortedIDs[i]).referenceCount -= cells.get(sortedIDs[i-1]).referenceCount
	}
	return x.linkLeaves(count)
}

// appendElementsOfEntries appends the elements of the rows of up to filterBatchSize entries of the key index.
func (s *listStore) appendElementsOfEntries(elements, entries []uint32) []uint32 {
	var rows, blocks [filterBatchSize]uint32
	for i, entry := range entries {
		rows[i] = entry & s.index.table.rowMask
	}
	s.gatherFirstBlocks(rows[:len(entries)], blocks[:])
	for _, row := range rows[:len(entries)] {
		elements = s.appendElements(elements, row)
	}
	return elements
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
	for row := range uint32(s.index.table.GetRowLimit()) {
		for _, id := range s.iterateElements(s.firstBlocks.Items[row]) {
			s.bitmaps.setKeyword(id, row, true)
		}
	}
}
