package fieldindex

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/bulkload"
)

// loadedLeafCount is the number of entries that a bulk load puts in a leaf.
const loadedLeafCount = 108

// indexBuilder builds the ordered indexes of a loaded table, with 20 bytes of scratch memory per row.
type indexBuilder struct {
	workerCount int
	// entries are those of the key index. A stable sort by a column's values gives that column's.
	entries []uint32
	// mutex guards sorter, and the fields below it.
	mutex         sync.Mutex
	sorter        *bulkload.Sorter
	duplicateRows []uint32
}

func (t *Table) buildIndexes(workerCount int, reportDuplicate func(row uint32)) error {
	scratch, err := memory.NewScratchArray[uint32](t.GetRowLimit())
	if err != nil {
		return err
	}
	defer scratch.Close()
	b := &indexBuilder{workerCount: workerCount, entries: scratch.Items}
	if b.sorter, err = bulkload.NewSorter(t.GetRowLimit(), workerCount); err != nil {
		return err
	}
	defer b.sorter.Close()
	b.sortKeys(t)
	for _, row := range b.duplicateRows {
		t.deleteUnindexed(row)
		reportDuplicate(row)
	}
	var group loadGroup
	group.SetLimit(max(1, workerCount))
	group.startTask(func() error {
		err := t.keyIndex.storeEntries(len(b.entries), workerCount, func(leaf []uint32, rank int) {
			copy(leaf, b.entries[rank:])
		})
		if err != nil {
			return err
		}
		return t.keyIndex.linkLeaves(len(b.entries))
	})
	for _, c := range t.columns {
		group.startTask(func() error {
			if c.dictionary == nil {
				return b.buildIndex(c, b.sortByInteger)
			}
			return c.dictionary.withSortedIDs(workerCount, func(ids []uint32) error {
				if c.lists != nil {
					return c.buildListIndex(b.entries, ids)
				}
				return b.buildIndex(c, func(c *column) { b.sortByKeyword(c, ids) })
			})
		})
	}
	return group.Wait()
}

// loadGroup is a group of goroutines whose panics become errors.
type loadGroup struct{ errgroup.Group }

func (g *loadGroup) startTask(task func() error) {
	g.Go(func() error { return concurrent.CatchPanic(task) })
}

// sortKeys sets entries and duplicateRows.
func (b *indexBuilder) sortKeys(t *Table) {
	headers := t.rows.array.Items
	b.sorter.Collect(t.GetRowLimit(), func(items []bulkload.Item, start, end int) []bulkload.Item {
		for row := uint32(start); row < uint32(end); row++ {
			if header := &headers[row]; t.liveRows.contains(row) {
				items = append(items, bulkload.Item{Key: uint32(header.keyHigh >> 32), Value: row | t.getFingerprint(header.keyLow)})
			}
		}
		return items
	})
	b.sorter.Sort()
	compareKeys := func(x, y bulkload.Item) int {
		first, second := &headers[x.Value&t.rowMask], &headers[y.Value&t.rowMask]
		return cmp.Or(cmp.Compare(first.keyHigh, second.keyHigh), cmp.Compare(first.keyLow, second.keyLow))
	}
	b.sorter.VisitTies(func(run []bulkload.Item) {
		slices.SortStableFunc(run, compareKeys)
		for i := 1; i < len(run); i++ {
			if compareKeys(run[i-1], run[i]) == 0 {
				b.mutex.Lock()
				b.duplicateRows = append(b.duplicateRows, run[i].Value&t.rowMask)
				b.mutex.Unlock()
			}
		}
	})
	for _, row := range b.duplicateRows {
		t.liveRows.set(row, false)
	}
	if sorted := b.sorter.Items; len(b.duplicateRows) > 0 {
		b.sorter.Collect(len(sorted), func(items []bulkload.Item, start, end int) []bulkload.Item {
			return slices.DeleteFunc(append(items, sorted[start:end]...), func(item bulkload.Item) bool {
				return !t.liveRows.contains(item.Value & t.rowMask)
			})
		})
	}
	b.entries = b.entries[:len(b.sorter.Items)]
	bulkload.RunParts(len(b.entries), b.workerCount, func(start, end int) { b.copySorted(b.entries[start:end], start) })
}

func (b *indexBuilder) copySorted(entries []uint32, firstRank int) {
	for i, item := range b.sorter.Items[firstRank:][:len(entries)] {
		entries[i] = item.Value
	}
}

// buildIndex takes a function that leaves the entries of c in the sorter.
func (b *indexBuilder) buildIndex(c *column, sortEntries func(*column)) error {
	count, err := func() (int, error) {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		sortEntries(c)
		return len(b.sorter.Items), c.index.storeEntries(len(b.sorter.Items), b.workerCount, b.copySorted)
	}()
	if err != nil {
		return err
	}
	return c.index.linkLeaves(count)
}

// sortByInteger sorts by the low halves of the values' offsets from the lowest, and then by any high halves.
func (b *indexBuilder) sortByInteger(c *column) {
	codes, rowMask := c.codes.Items, c.index.table.rowMask
	lowest, highest := c.findCodeRange(b.workerCount)
	b.sorter.Collect(len(b.entries), func(items []bulkload.Item, start, end int) []bulkload.Item {
		for _, entry := range b.entries[start:end] {
			if code := codes[entry&rowMask]; code != 0 || c.usesMinimumRows && c.minimumRows.contains(entry&rowMask) {
				items = append(items, bulkload.Item{Key: uint32(code - lowest), Value: entry})
			}
		}
		return items
	})
	b.sorter.Sort()
	if items := b.sorter.Items; highest-lowest > math.MaxUint32 {
		bulkload.RunParts(len(items), b.workerCount, func(start, end int) {
			for i := start; i < end; i++ {
				items[i].Key = uint32((codes[items[i].Value&rowMask] - lowest) >> 32)
			}
		})
		b.sorter.Sort()
	}
}

// findCodeRange returns bounds on the codes of the present values of an Int64 column.
func (c *column) findCodeRange(workerCount int) (lowest, highest uint64) {
	var mutex sync.Mutex
	if !c.usesMinimumRows {
		lowest = math.MaxUint64
	}
	bulkload.RunParts(c.index.table.GetRowLimit(), workerCount, func(start, end int) {
		// The code of an absent value is 0, and wraps around.
		belowLowest, partHighest := uint64(math.MaxUint64-1), uint64(0)
		for _, code := range c.codes.Items[start:end] {
			belowLowest, partHighest = min(belowLowest, code-1), max(partHighest, code)
		}
		mutex.Lock()
		defer mutex.Unlock()
		lowest, highest = min(lowest, belowLowest+1), max(highest, partHighest)
	})
	return lowest, highest
}

func countLoadedLeaves(entryCount int) int {
	return max(1, entryCount/loadedLeafCount, (entryCount+maxRebalancedCount-1)/maxRebalancedCount)
}

// storeEntries puts count sorted entries in the leaves of an empty index, in parallel.
// fillLeaf stores those from firstRank on.
func (x *orderedIndex) storeEntries(count, workerCount int, fillLeaf func(leaf []uint32, firstRank int)) error {
	leafCount := countLoadedLeaves(count)
	if err := x.leaves.reserve(leafCount - 1); err != nil {
		return err
	}
	bulkload.RunParts(leafCount, workerCount, func(firstLeaf, endLeaf int) {
		for leafIndex := firstLeaf; leafIndex < endLeaf; leafIndex++ {
			start, end := leafIndex*count/leafCount, (leafIndex+1)*count/leafCount
			fillLeaf(x.leaves.get(uint32(leafIndex))[:end-start], start)
		}
	})
	return nil
}

// linkLeaves builds the pages above the leaves that hold count entries, as storeEntries distributes them.
func (x *orderedIndex) linkLeaves(count int) error {
	leafCount := countLoadedLeaves(count)
	pageCount := (leafCount + maxMergedPageCount - 1) / maxMergedPageCount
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
				leafID := x.leaves.Allocate()
				separator = x.getSortKey(x.leaves.get(leafID)[0] & x.itemMask)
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
	t.rows.Release(row)
}
