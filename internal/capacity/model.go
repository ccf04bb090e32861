// Package capacity decides what fits in an index's memory. It performs no I/O and reads no clock: each structure of
// the index describes itself as a Footprint, and every limit follows from a Model that lists those.
package capacity

import "sort"

const (
	// TombstonePercent is the share of entries, beyond one per record, that deleted ones may occupy until a sweep.
	TombstonePercent = 7
	// maxValueReserveBytes stays free for new values at full capacity.
	maxValueReserveBytes = 4 << 20
	// MinRowBytes is below the size of a row that has no field and no embedding.
	MinRowBytes = 40
)

// Footprint describes the memory of one structure, in three parts: arrays, whose size follows from the number of
// records; values, such as keywords and postings, whose size depends on the data; and a cache.
type Footprint struct {
	// EstimateArrayBytes returns an upper bound for rowLimit rows and entryLimit entries. It never decreases with
	// either. An entry is what holds one record's value and outlasts it as a tombstone, such as a slot of a graph.
	EstimateArrayBytes func(rowLimit, entryLimit int) int64
	// EntryLimit entries are allocated, including the free ones.
	EntryLimit int
	// MaxEntryCount bounds EntryLimit. It is 0 if only the budget does.
	MaxEntryCount int
	// ValueBytes are charged for values. FreeValueBytes of those are available to new ones, and LiveValueBytes is the
	// part that grows in proportion to the records.
	ValueBytes, FreeValueBytes, LiveValueBytes int64
	// RebuildBytes is what the values would take beyond their present size, had they arrived in another order. The
	// limits of writes set it aside, so that a rebuild, a snapshot and a restore of the accepted records fit.
	RebuildBytes int64
	Cache        Cache
}

// Cache describes data that only speeds up reads, and that a structure can drop and compute again.
// Its zero value stands for none.
type Cache struct {
	EstimateBytes func(rowCount int) int64
	// IsPresent says that the cache holds memory. IsDropped says that it holds none although reads would use it.
	IsPresent, IsDropped bool
}

// CacheSet selects the caches whose memory an estimate includes.
type CacheSet uint8

// The sets of caches. The record capacity includes all, and only a restore may take their memory.
const (
	NoCaches CacheSet = iota
	AllCaches
)

func (s CacheSet) contains(cache *Cache) bool { return cache.EstimateBytes != nil && s == AllCaches }

// Model is an index's memory at one moment.
type Model struct {
	BudgetBytes int64
	// RowLimit exceeds RowCount by the deleted rows that no record has reused and no compaction has removed.
	RowCount, RowLimit int
	// At least one of Footprints has a MaxEntryCount.
	Footprints []Footprint
}

// AddTombstoneSlack returns the number of entries that a structure may allocate for recordCount records.
func AddTombstoneSlack(recordCount int) int {
	return recordCount + (recordCount*TombstonePercent+99)/100
}

// ComputeValueReserveBytes returns the part of a budget that the record capacity leaves for new values.
func ComputeValueReserveBytes(budgetBytes int64) int64 {
	return min(maxValueReserveBytes, budgetBytes/32)
}

func (m *Model) getMaxEntryCount() (count int) {
	for i := range m.Footprints {
		if limit := m.Footprints[i].MaxEntryCount; limit > 0 && (count == 0 || limit < count) {
			count = limit
		}
	}
	return count
}

func (m *Model) sumValueBytes() (chargedBytes, freeBytes int64) {
	for i := range m.Footprints {
		chargedBytes += m.Footprints[i].ValueBytes
		freeBytes += m.Footprints[i].FreeValueBytes
	}
	return chargedBytes, freeBytes
}

// estimateArrayBytes returns the size of the arrays for recordCount records, without a compaction.
func (m *Model) estimateArrayBytes(recordCount int) (size int64) {
	rowLimit, entryLimit := max(recordCount, m.RowLimit), AddTombstoneSlack(recordCount)
	for i := range m.Footprints {
		size += m.Footprints[i].EstimateArrayBytes(rowLimit, max(entryLimit, m.Footprints[i].EntryLimit))
	}
	return size
}

// estimateCompactBytes is estimateArrayBytes after a compaction.
func (m *Model) estimateCompactBytes(recordCount int) int64 {
	return m.sumArrayBytes(recordCount, AddTombstoneSlack(recordCount))
}

func (m *Model) sumArrayBytes(rowLimit, entryLimit int) (size int64) {
	for i := range m.Footprints {
		size += m.Footprints[i].EstimateArrayBytes(rowLimit, entryLimit)
	}
	return size
}

func (m *Model) estimateCacheBytes(rowCount int, caches CacheSet) (size int64) {
	for i := range m.Footprints {
		if cache := &m.Footprints[i].Cache; caches.contains(cache) {
			size += cache.EstimateBytes(rowCount)
		}
	}
	return size
}

// ComputeUnassignedBytes returns the memory that neither the values nor the present rows may need. A dropped cache
// leaves its memory to values. The result may be negative.
func (m *Model) ComputeUnassignedBytes(caches CacheSet) int64 {
	size, _ := m.sumValueBytes()
	for i := range m.Footprints {
		if cache := &m.Footprints[i].Cache; caches.contains(cache) && !cache.IsDropped {
			size += cache.EstimateBytes(m.RowLimit)
		}
	}
	return m.BudgetBytes - size - m.estimateArrayBytes(m.RowCount)
}

// ComputeRecordCapacity returns the number of records, each with an entry in every structure, that fit beside the
// present values and reserveBytes.
func (m *Model) ComputeRecordCapacity(caches CacheSet, reserveBytes int64) int {
	valueBytes, freeValueBytes := m.sumValueBytes()
	return sort.Search(m.getMaxEntryCount()*100/(100+TombstonePercent), func(count int) bool {
		available := m.BudgetBytes - valueBytes - reserveBytes - m.estimateCacheBytes(count+1, caches)
		// A deleted row is reused at once, so for it the memory of deleted values need not be returned first.
		if count < m.RowLimit {
			available += freeValueBytes
		}
		// Further records must fit without waiting for a compaction.
		if count >= m.RowCount {
			return m.estimateArrayBytes(count+1) > available
		}
		return m.estimateCompactBytes(count+1) > available
	})
}

// CountSpareEntries returns the number of inserts that a structure can make before a sweep must finish. It keeps the
// structure from growing into the memory of caches, and of rows that do not exist yet. Existing rows always get their
// entries: a rebuild has more rows than the record capacity if values use the reserve.
func (m *Model) CountSpareEntries(entryLimit, freeEntryCount int, caches CacheSet) int {
	recordCount := max(m.ComputeRecordCapacity(caches, ComputeValueReserveBytes(m.BudgetBytes)), m.RowCount)
	return freeEntryCount + max(0, AddTombstoneSlack(recordCount)-entryLimit)
}

// HasRoomForCaches reports whether rowCount records, the present values, and the caches leave
// reserveBytes of the budget.
func (m *Model) HasRoomForCaches(rowCount int, reserveBytes int64) bool {
	size, _ := m.sumValueBytes()
	size += m.estimateArrayBytes(rowCount) + m.estimateCacheBytes(rowCount, AllCaches)
	return size+reserveBytes <= m.BudgetBytes
}

// EstimateCompactionGain returns the bytes that a compaction would return to the budget.
func (m *Model) EstimateCompactionGain() int64 {
	_, freeBytes := m.sumValueBytes()
	return freeBytes + m.estimateArrayBytes(m.RowCount) - m.estimateCompactBytes(m.RowCount)
}
