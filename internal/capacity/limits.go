package capacity

// restoreLoanPercent of the budget covers the records that release 0.3.0 held beyond the capacity without caches.
const restoreLoanPercent = 1

// The fullest shard reaches its limit while less than one part in shardDeviationDivisor of the budget is free.
const shardDeviationDivisor = 64

// Limits is the room that an index offers to writes.
type Limits struct {
	// RecordCapacity is the number of records that fit in the budget with the slack for tombstones, the present
	// values, a reserve for new ones, and the required caches.
	// It is at least 1, because 0 stands for an index that is not loaded.
	RecordCapacity int
	// KeywordBytesAvailable is the room for new values beside the present rows and their required caches.
	KeywordBytesAvailable int64
	// ExcessBytes is the memory that the present rows and values may need beyond the budget, even without caches.
	ExcessBytes int64
	// IsOvercommitted says that the present rows and values would exceed the budget in another order, as they may after
	// an upgrade or with a lowered limit. A change that only rewrites a value may then need memory.
	IsOvercommitted bool
	// KeywordReserveBytes is the reserve that RecordCapacity leaves for new values.
	KeywordReserveBytes int64
	// ReplacementReserveBytes is what the second copy of an index must leave for writes. It exceeds
	// KeywordReserveBytes by the deviation of a shard's size from its share.
	ReplacementReserveBytes int64
	// UsedKeywordBytes is the size of the present values. RowBytes is what RecordCapacity allows for each
	// further row, apart from those.
	UsedKeywordBytes, RowBytes int64
}

// ComputeLimits returns limits that leave withheldBytes of the budget unused, and the memory that a rebuild needs.
func (m *Model) ComputeLimits(withheldBytes int64) Limits {
	var rebuildBytes int64
	for i := range m.Footprints {
		rebuildBytes += m.Footprints[i].RebuildBytes
	}
	limits := m.computePresentLimits(withheldBytes + rebuildBytes)
	limits.UsedKeywordBytes += rebuildBytes
	_, freeBytes := m.sumValueBytes()
	limits.IsOvercommitted = freeBytes+m.ComputeUnassignedBytes(NoCaches) < rebuildBytes
	return limits
}

// computePresentLimits is ComputeLimits for the present size of the values.
func (m *Model) computePresentLimits(withheldBytes int64) Limits {
	_, freeBytes := m.sumValueBytes()
	reserveBytes := ComputeValueReserveBytes(m.BudgetBytes)
	limits := Limits{
		RecordCapacity:        max(1, m.ComputeRecordCapacity(AllCaches, reserveBytes+withheldBytes)),
		KeywordBytesAvailable: freeBytes + max(0, m.ComputeUnassignedBytes(AllCaches)-withheldBytes),
		ExcessBytes:           max(0, -freeBytes-m.ComputeUnassignedBytes(NoCaches)),
		KeywordReserveBytes:   reserveBytes,
		RowBytes:              m.estimateRowBytes(),

		ReplacementReserveBytes: reserveBytes + m.BudgetBytes/shardDeviationDivisor,
	}
	for i := range m.Footprints {
		limits.UsedKeywordBytes += m.Footprints[i].LiveValueBytes
	}
	if freeCount := int64(limits.RecordCapacity - m.RowCount); freeCount > 0 {
		// Arrays grow in steps, so the remaining rows may take much less than their mean size.
		limits.RowBytes = max(1, min(limits.RowBytes, (limits.KeywordBytesAvailable-reserveBytes)/freeCount))
	}
	return limits
}

// ComputeRestoreLimits returns higher limits than ComputeLimits, so that the backup of a full node fits on a node of
// the same size. They reserve no memory for caches, and none for a rebuild, because a backup is in key order.
// A restore creates no tombstones, so it may also use the size of the value reserve, or restoreLoanPercent of the
// budget, of their memory, up to half of it. They too leave withheldBytes unused.
func (m *Model) ComputeRestoreLimits(withheldBytes int64) Limits {
	limits := m.computePresentLimits(withheldBytes)
	count := max(m.RowCount, limits.RecordCapacity)
	slackBytes := m.estimateCompactBytes(count) - m.sumArrayBytes(count, count)
	loanBytes := min(max(limits.KeywordReserveBytes, m.BudgetBytes*restoreLoanPercent/100), slackBytes/2)
	_, freeBytes := m.sumValueBytes()
	limits.RecordCapacity = max(1, m.ComputeRecordCapacity(NoCaches, withheldBytes+min(0, limits.KeywordReserveBytes-loanBytes)))
	limits.KeywordBytesAvailable = freeBytes + max(0, m.ComputeUnassignedBytes(NoCaches)+loanBytes-withheldBytes)
	return limits
}

// estimateRowBytes returns the mean size of many rows, because arrays grow in steps.
func (m *Model) estimateRowBytes() int64 {
	count := m.getMaxEntryCount()/2 + 1
	size := m.estimateCompactBytes(2*count) - m.estimateCompactBytes(count) +
		m.estimateCacheBytes(2*count, AllCaches) - m.estimateCacheBytes(count, AllCaches)
	return max(size/int64(count), MinRowBytes)
}

// EstimateRecordCapacity returns the number of records that fit in an index with rowCount rows, if each further one
// brings meanValueBytes. RecordCapacity assumes that they bring none.
func (l Limits) EstimateRecordCapacity(rowCount int, meanValueBytes float64) int {
	// freeBytes is negative if the records exceed the capacity.
	freeBytes := float64(l.RecordCapacity-rowCount) * float64(l.RowBytes)
	return int(float64(rowCount) + freeBytes/(float64(l.RowBytes)+meanValueBytes))
}

// NodeCapacity is the number of records that fit on a node, or 0 if that is unknown.
type NodeCapacity struct {
	MemoryLimit int64
	RecordCount uint64
}

// InferRecordCapacity returns the capacity of a node with memoryLimit that has not reported one. It scales that of the
// node with the nearest memory limit. If no node has a capacity, it returns memoryLimit, which keeps their ratios.
func InferRecordCapacity(memoryLimit int64, nodes []NodeCapacity) uint64 {
	estimate, smallestDistance := float64(memoryLimit), int64(-1)
	for _, other := range nodes {
		distance := max(other.MemoryLimit-memoryLimit, memoryLimit-other.MemoryLimit)
		if other.RecordCount > 0 && other.MemoryLimit > 0 && (smallestDistance < 0 || distance < smallestDistance) {
			estimate = float64(other.RecordCount) * (float64(memoryLimit) / float64(other.MemoryLimit))
			smallestDistance = distance
		}
	}
	return uint64(max(1, estimate))
}
