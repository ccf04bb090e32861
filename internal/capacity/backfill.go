package capacity

const (
	maxBackfillReserveBytes = 2 << 20
	// A backfill starts again with a part in retryGrowthDivisor more memory than its values take, so that few
	// attempts fail.
	retryGrowthDivisor = 16
)

// getBackfillReserveBytes returns the memory that a new field must leave for the keywords of writes.
// It is within the reserve of the record capacity, so that a field fits if its records are within that capacity.
func (l Limits) getBackfillReserveBytes() int64 {
	return min(maxBackfillReserveBytes, l.KeywordReserveBytes)
}

// GetBackfillRoom returns the memory that a new field may take.
func (l Limits) GetBackfillRoom() int64 {
	return max(l.KeywordBytesAvailable-l.getBackfillReserveBytes(), 0)
}

// MustSuspendBackfill keeps half of the backfill's reserve for writes. isInUse says that the cluster already uses what
// is being filled, so that admission has let writes take the reserve. Such a backfill may instead exceed the budget's
// estimate by as much, because arrays grow in steps.
func (l Limits) MustSuspendBackfill(isInUse bool) bool {
	if isInUse {
		return l.ExcessBytes > l.getBackfillReserveBytes()/2
	}
	return l.KeywordBytesAvailable < l.getBackfillReserveBytes()/2
}

// ComputeRetryBytes returns the KeywordBytesAvailable at which a suspended backfill of valueBytes starts again.
func (l Limits) ComputeRetryBytes(valueBytes int64, isInUse bool) int64 {
	if isInUse {
		return valueBytes
	}
	return valueBytes + valueBytes/retryGrowthDivisor + l.getBackfillReserveBytes()
}

// ComputeUnmeasuredRetryBytes is ComputeRetryBytes for a backfill of unknown size that did not fit within l.
func (l Limits) ComputeUnmeasuredRetryBytes() int64 {
	return l.KeywordBytesAvailable + l.getBackfillReserveBytes()/2
}

// GetReplacementRoom returns the memory that an index may take while the one that it replaces answers reads.
// Such a build is never urgent, so it leaves more to writes than a new field does.
func (l Limits) GetReplacementRoom() int64 {
	return max(l.KeywordBytesAvailable-l.ComputeReplacementRetryBytes(0), 0)
}

// ComputeReplacementRetryBytes is ComputeRetryBytes for the index of GetReplacementRoom.
func (l Limits) ComputeReplacementRetryBytes(indexBytes int64) int64 {
	return indexBytes + l.ReplacementReserveBytes*3/2
}

// MustSuspendReplacement is MustSuspendBackfill for the index of GetReplacementRoom. One that is complete may be about
// to answer reads, so it stays until the node is full.
func (l Limits) MustSuspendReplacement(isComplete bool) bool {
	if isComplete {
		return l.KeywordBytesAvailable < l.KeywordReserveBytes
	}
	return l.KeywordBytesAvailable < l.ReplacementReserveBytes
}
