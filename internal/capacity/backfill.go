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
