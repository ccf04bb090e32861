package fieldindex

import (
	"cmp"
	"math"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
)

const (
	// loadedLeafCount is the number of entries that a bulk load puts in a leaf.
	loadedLeafCount = 108
	// maxConcurrentSorts bounds a bulk load's scratch memory at 20 bytes per row.
	maxConcurrentSorts = 2
)

func (t *Table) buildIndexes(workerCount int, reportDuplicate func(row uint32)) error {
	scratch, err := memory.NewScratchArray[uint32](t.GetRowLimit())
	if err != nil {
		return err
	}
	defer scratch.Close()
	entries, err := t.buildKeyIndex(scratch.Items[:0], workerCount, reportDuplicate)
	if err != nil {
		return err
	}
	var group loadGroup
	group.SetLimit(max(1, workerCount))
	sorts := make(chan struct{}, maxConcurrentSorts)
	for _, c := range t.columns {
		group.startTask(func() error {
			if c.dictionary != nil {
				return c.dictionary.withSortedIDs(workerCount, func(ids []uint32) error {
					return c.buildKeywordIndex(entries, ids)
				})
			}
			sorts <- struct{}{}
			defer func() { <-sorts }()
			return c.buildIndex(entries, workerCount)
		})
	}
	return group.Wait()
}

// loadGroup is a group of goroutines whose panics become errors.
type loadGroup struct{ errgroup.Group }

func (g *loadGroup) startTask(task func() error) {
	g.Go(func() error { return concurrent.CatchPanic(task) })
}

// buildKeyIndex appends the index's entries, in key order, to entries.
func (t *Table) buildKeyIndex(entries []uint32, workerCount int, reportDuplicate func(row uint32)) ([]uint32, error) {
	scratch, err := memory.NewScratchArray[uint64](t.GetRowLimit())
	if err != nil {
		return nil, err
	}
	defer scratch.Close()
	items, headers, rowMask := scratch.Items[:0], t.rows.array.Items, uint64(t.rowMask)
	for row := range uint32(t.GetRowLimit()) {
		if t.liveRows.contains(row) {
			items = append(items, headers[row].keyHigh&^rowMask|uint64(row))
		}
	}
	sortItems(items, rowMask, workerCount, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(headers[a].keyHigh, headers[b].keyHigh), cmp.Compare(headers[a].keyLow, headers[b].keyLow))
	})
	for i, item := range items {
		row := uint32(item & rowMask)
		if i > 0 && item^items[i-1] <= rowMask && headers[row] == headers[entries[len(entries)-1]] {
			t.deleteUnindexed(row)
			reportDuplicate(row)
		} else {
			entries = append(entries, row)
		}
	}
	runLoadParts(len(entries), workerCount, func(_, start, end int) {
		for i := start; i < end; i++ {
			entries[i] |= t.getFingerprint(headers[entries[i]].keyLow)
		}
	})
	return entries, t.keyIndex.fillLeaves(len(entries), func(leaf []uint32, rank int) { copy(leaf, entries[rank:]) })
}

// buildIndex sorts the key index's entries by an Int64 column, and keeps their order within a value.
func (c *column) buildIndex(entries []uint32, workerCount int) error {
	scratch, err := memory.NewScratchArray[uint64](len(entries))
	if err != nil {
		return err
	}
	defer scratch.Close()
	items, rowMask := scratch.Items[:len(entries)], c.index.table.rowMask
	runLoadParts(len(entries), workerCount, func(_, start, end int) {
		for i := start; i < end; i++ {
			items[i] = c.codes.Items[entries[i]&rowMask]
		}
	})
	isPresent := func(i int) bool { return items[i] != 0 || c.get(entries[i]&rowMask).isPresent }
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for i, code := range items {
		if isPresent(i) {
			lowest, highest = min(lowest, code), max(highest, code)
		}
	}
	// An item is the leading bits of a value, and an index of entries.
	shift, indexMask, count := bits.LeadingZeros64(highest-lowest), uint64(rowMask), 0
	for i, code := range items {
		if isPresent(i) {
			items[count] = (code-lowest)<<shift&^indexMask | uint64(i)
			count++
		}
	}
	var compareValues func(a, b uint64) int
	if shift < bits.Len64(indexMask) {
		compareValues = func(a, b uint64) int {
			return cmp.Compare(c.codes.Items[entries[a]&rowMask], c.codes.Items[entries[b]&rowMask])
		}
	}
	sortItems(items[:count], indexMask, workerCount, compareValues)
	runLoadParts(count, workerCount, func(_, start, end int) {
		for i := start; i < end; i++ {
			items[i] = uint64(entries[items[i]&indexMask])
		}
	})
	return c.index.fillLeaves(count, func(leaf []uint32, rank int) {
		for i := range leaf {
			leaf[i] = uint32(items[rank+i])
		}
	})
}

func runLoadParts(length, workerCount int, task func(part, start, end int)) {
	concurrent.RunParts(length, concurrent.CountParts(length, minParallelLength, workerCount), task)
}

func countLoadedLeaves(entryCount int) int {
	return max(1, entryCount/loadedLeafCount, (entryCount+maxRebalancedCount-1)/maxRebalancedCount)
}

// fillLeaves puts count sorted entries in an empty index. fillLeaf stores those from firstRank on.
func (x *orderedIndex) fillLeaves(count int, fillLeaf func(leaf []uint32, firstRank int)) error {
	leafCount := countLoadedLeaves(count)
	pageCount := (leafCount + maxMergedPageCount - 1) / maxMergedPageCount
	if err := x.leaves.reserve(leafCount - 1); err != nil {
		return err
	}
	if err := x.pages.reserve(pageCount - 1); err != nil {
		return err
	}
	for pageIndex := range pageCount {
		var (
			separators  []sortKey
			entryCounts []uint8
		)
		for leafIndex := pageIndex * leafCount / pageCount; leafIndex < (pageIndex+1)*leafCount/pageCount; leafIndex++ {
			start, end := leafIndex*count/leafCount, (leafIndex+1)*count/leafCount
			separator := *x.getSeparator(location{})
			if leafIndex > 0 {
				separator.payload = x.leaves.Allocate()
			}
			leafID := separator.payload
			entries := x.leaves.get(leafID)[:end-start]
			fillLeaf(entries, start)
			if leafIndex > 0 {
				separator = x.getSortKey(entries[0] & x.itemMask)
				separator.payload = leafID
				x.dictionary.retain(separator.keywordID)
			}
			separators, entryCounts = append(separators, separator), append(entryCounts, uint8(end-start))
		}
		if pageIndex > 0 {
			x.root = append(x.root, pageSummary{first: sortKey{payload: x.pages.Allocate()}})
		}
		x.fillPage(pageIndex, separators, entryCounts)
	}
	x.entryCount = count
	return nil
}

func (t *Table) deleteUnindexed(row uint32) {
	for _, c := range t.columns {
		value := c.get(row)
		c.store(row, storedValue{})
		c.releaseValue(value)
	}
	t.liveRows.set(row, false)
	t.rows.Release(row)
}
