package fieldindex

import (
	"runtime"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// MaxPrefetchCount is the number of writes or lookups whose cache misses overlap.
// What that many writes touch, about 200 KiB with four fields, fits in an L2 cache.
const MaxPrefetchCount = 64

// PlannedWrite describes a coming call of Insert, Update or Delete.
type PlannedWrite struct {
	Key record.Key
	// Row is NoRow for an Insert.
	Row     uint32
	Deleted bool
	Fields  record.Fields
}

// prefetchScratch is the scratch memory of PrefetchWrites.
type prefetchScratch struct {
	// values has an item per write and column.
	values []record.Value
	// An update has two sort keys in each index.
	keys      [maxLocateCount]sortKey
	locations [maxLocateCount]location
	rows      [MaxPrefetchCount]uint32
}

// PrefetchWrites loads what up to MaxPrefetchCount writes will touch into the CPU
// cache. A write by itself has about five dependent cache misses in each index,
// and here those of all writes overlap. It changes nothing that readers
// use, so it may run beside them, but only on the goroutine that writes.
func (t *Table) PrefetchWrites(writes []PlannedWrite) {
	s := &t.prefetch
	values, keys := t.prefetchValues(writes), s.keys[:0]
	for i := range writes {
		if writes[i].Row == NoRow || writes[i].Deleted {
			keys = append(keys, splitKey(writes[i].Key))
		}
	}
	t.keyIndex.prepareWrites(keys, s.locations[:])
	for columnIndex, c := range t.columns {
		keys = keys[:0]
		for i := range writes {
			keys = c.appendChangedKeys(keys, &writes[i], &s.values[i*len(t.columns)+columnIndex])
		}
		c.index.prepareWrites(keys, s.locations[:])
	}
	clear(values)
}

// prefetchValues is PrefetchWrites without the ordered indexes. It returns the result of decodeWrites.
func (t *Table) prefetchValues(writes []PlannedWrite) []record.Value {
	rows := t.prefetch.rows[:0]
	for i := range writes {
		if writes[i].Row != NoRow {
			rows = append(rows, writes[i].Row)
		}
	}
	oldRowCount := len(rows)
	rows = t.rows.AppendNextFree(rows, len(writes)-oldRowCount)
	vector.PrefetchRows(t.rows.array.Items, 1, rows)
	vector.PrefetchRows(t.versions.Items, 1, rows)
	for _, c := range t.columns {
		c.prefetchValues(rows)
	}
	values := t.decodeWrites(writes)
	for columnIndex, c := range t.columns {
		if c.keywordIDs != nil {
			t.prefetchKeywords(columnIndex, rows[:oldRowCount])
		}
	}
	return values
}

// decodeWrites sets and returns the scratch values.
func (t *Table) decodeWrites(writes []PlannedWrite) []record.Value {
	s := &t.prefetch
	s.values = append(s.values[:0], make([]record.Value, len(writes)*len(t.columns))...)
	for i := range writes {
		if !writes[i].Deleted {
			t.decodeValues(writes[i].Fields, s.values[i*len(t.columns):])
		}
	}
	return s.values
}

// PrefetchKeys starts loading what GetKey reads for rows into the CPU cache.
func (t *Table) PrefetchKeys(rows []uint32) { vector.PrefetchRows(t.rows.array.Items, 1, rows) }

func (c *column) prefetchValues(rows []uint32) {
	switch {
	case c.lists != nil:
		var blocks [MaxPrefetchCount]uint32
		c.lists.gatherFirstBlocks(rows, blocks[:])
	case c.dictionary != nil:
		vector.PrefetchRows(c.keywordIDs.Items, 1, rows)
	default:
		vector.PrefetchRows(c.codes.Items, 1, rows)
	}
}

// prefetchKeywords loads the cells of the keywords of rows, and the first cell in
// the bucket of each new keyword of a column.
func (t *Table) prefetchKeywords(columnIndex int, rows []uint32) {
	c, values := t.columns[columnIndex], t.prefetch.values
	var (
		bucketBuffer [MaxPrefetchCount]*uint32
		idBuffer     [2 * MaxPrefetchCount]uint32
	)
	buckets, ids := bucketBuffer[:0], idBuffer[:0]
	for i := columnIndex; i < len(values); i += len(t.columns) {
		if values[i].Type == record.Keyword {
			buckets = append(buckets, c.dictionary.getBucket(values[i].Keyword))
		}
	}
	for _, bucket := range buckets {
		ids = append(ids, *bucket)
	}
	for _, row := range rows {
		ids = append(ids, c.keywordIDs.Items[row])
	}
	vector.PrefetchRows(t.cells.array.Items, 1, ids)
}

// prefetchList loads what acquire reads for the keywords of list, if the dictionary exceeds the CPU cache: the first
// cells in their buckets, and in those that as many new keywords split.
func (d *dictionary) prefetchList(list *record.Value) {
	const chainLength = 2
	if d.keywordCount <= maxCachedKeywords {
		return
	}
	var (
		bucketBuffer [record.MaxListLength]*uint32
		idBuffer     [2 * record.MaxListLength]uint32
	)
	buckets := bucketBuffer[:0]
	for keyword := range list.Keywords() {
		buckets = append(buckets, d.getBucket(keyword))
	}
	nextSplits := d.buckets.Items[d.getNextSplit():d.bucketCount]
	ids := append(idBuffer[:0], nextSplits[:min(len(buckets), len(nextSplits))]...)
	for _, bucket := range buckets {
		ids = append(ids, *bucket)
	}
	for range chainLength {
		for i, id := range ids {
			ids[i] = d.cells.get(id).nextInBucket
		}
	}
	vector.PrefetchRows(d.cells.array.Items, 1, ids)
}

// appendChangedKeys appends the sort keys that write removes from the column's
// index and adds to it. That of a keyword without an ID is approximate.
func (c *column) appendChangedKeys(keys []sortKey, write *PlannedWrite, value *record.Value) []sortKey {
	if c.lists != nil {
		return keys // replaceList overlaps the cache misses of a list's elements.
	}
	key := splitKey(write.Key)
	if write.Row != NoRow {
		if c.hasValue(write.Row, value) {
			return keys
		}
		if old := c.get(write.Row); old.isPresent {
			if key.prefix = old.code; c.dictionary != nil {
				key.keywordID, key.prefix = uint32(old.code), c.dictionary.getPrefix(uint32(old.code))
			}
			keys = append(keys, key)
		}
	}
	switch {
	case value.Type != c.field.Type:
		return keys
	case c.dictionary != nil:
		key.keywordID, key.prefix = c.dictionary.find(value.Keyword), computePrefix(value.Keyword)
	default:
		key.prefix = encodeInt64(value.Int64)
	}
	return append(keys, key)
}

// prepareWrites prefetches the leaves of keys and remembers their locations.
func (x *orderedIndex) prepareWrites(keys []sortKey, locations []location) {
	x.prefetchLeaves(keys, locations)
	for i := range keys {
		x.prefetched.setLocation(&keys[i], locations[i])
	}
}

// prefetchLeaves stores the location of each of up to maxLocateCount keys, and
// starts loading those leaves.
func (x *orderedIndex) prefetchLeaves(keys []sortKey, locations []location) {
	var separators [maxLocateCount]*sortKey
	x.locateAll(keys, locations, separators[:])
	var leaves [maxLocateCount]uint32
	var loaded uint8
	for i, at := range locations[:len(keys)] {
		p := x.getPage(at.pageIndex)
		leaves[i] = p.separators[at.leafIndex].payload
		loaded += p.entryCounts[at.leafIndex]
	}
	runtime.KeepAlive(loaded)
	vector.PrefetchRows(x.leaves.array.Items, 1, leaves[:len(keys)])
}
