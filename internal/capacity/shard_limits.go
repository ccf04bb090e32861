package capacity

import "math"

const (
	// keywordMarginBytes of free memory are not offered for keywords, since arrays grow in steps.
	keywordMarginBytes = 256 << 10
	// BytesPerWeight is the memory for values that a write may take for each unit of its admission weight.
	// A create with an embedding and a new 256-byte keyword takes about 40 bytes per unit.
	BytesPerWeight = 128
	// memoryPerTextByte covers a text of new terms of three bytes, each with a dictionary entry and a posting list.
	// It is part of the replicated weight, and so cannot change.
	memoryPerTextByte = 16
)

// EstimateTextBytes returns the index memory that byteCount bytes of text take if all their terms are new.
func EstimateTextBytes(byteCount int) uint64 { return memoryPerTextByte * uint64(byteCount) }

// ShardLimits is the room that an index offers to the writes of one shard. The terms of a text count as keywords.
type ShardLimits struct {
	// RecordLimit is 0 while the index is not loaded.
	RecordLimit uint64
	// KeywordWindow is the weight that fits even if all its keywords are new.
	KeywordWindow uint64
	// KeywordBytes of new keywords fit beside RecordLimit records.
	KeywordBytes uint64
}

// UnlimitedShard is the identity of Lower.
var UnlimitedShard = ShardLimits{math.MaxUint64, math.MaxUint64, math.MaxUint64}

// Lower makes each limit the minimum of l and other.
func (l *ShardLimits) Lower(other ShardLimits) {
	l.RecordLimit = min(l.RecordLimit, other.RecordLimit)
	l.KeywordWindow = min(l.KeywordWindow, other.KeywordWindow)
	l.KeywordBytes = min(l.KeywordBytes, other.KeywordBytes)
}

// AllowsKeywords reports whether a write of weight may set keywords that take memoryBytes if all are new.
// Weight overstates short keywords many times, so a write beyond KeywordWindow is judged by memoryBytes.
func (l ShardLimits) AllowsKeywords(weight, memoryBytes uint64) bool {
	return weight <= l.KeywordWindow || memoryBytes > 0 && memoryBytes <= l.KeywordBytes
}

// AllowsPart reports whether a part of a write takes at most half of the keyword memory,
// so that it is still allowed after a report that includes its predecessor, or other shards' writes.
func (l ShardLimits) AllowsPart(weight, memoryBytes uint64) bool {
	return 2*weight <= l.KeywordWindow || 2*memoryBytes <= l.KeywordBytes
}

// IsKeywordMemoryPending reports whether unindexedWeight may take the memory that an allowed write needs.
func (l ShardLimits) IsKeywordMemoryPending(unindexedWeight, weight, memoryBytes uint64) bool {
	if weight <= l.KeywordWindow {
		return unindexedWeight+weight > l.KeywordWindow
	}
	return l.AllowsKeywords(weight, memoryBytes) && unindexedWeight > (l.KeywordBytes-memoryBytes)/BytesPerWeight
}

// ComputeShardLimits gives a shard its share of l. maxRestoredCount is the maxCount of computeRestoreLimit.
func (l Limits) ComputeShardLimits(share float64, isRestoring bool, maxRestoredCount int) ShardLimits {
	recordLimit, freeBytes := share*float64(l.RecordCapacity), l.KeywordBytesAvailable
	if isRestoring {
		recordLimit = computeRestoreLimit(recordLimit, maxRestoredCount)
		freeBytes += keywordMarginBytes / 2 // The source's keywords may have ended at the margin.
	}
	if l.RecordCapacity > 0 {
		recordLimit = max(recordLimit, 1) // A limit of 0 stands for an index that is not loaded.
	}
	return ShardLimits{
		RecordLimit:   uint64(recordLimit),
		KeywordWindow: uint64(share*float64(max(freeBytes-keywordMarginBytes, 0))) / BytesPerWeight,
		KeywordBytes:  uint64(share * float64(max(min(freeBytes, l.KeywordReserveBytes)-keywordMarginBytes, 0))),
	}
}

// computeRestoreLimit lets a shard exceed shareCount by the deviation of hashed keys, up to the maxCount that
// the node has room for. Edits may have lowered the source's capacity below the size of its larger shards.
func computeRestoreLimit(shareCount float64, maxCount int) float64 {
	const deviationCount = 5
	return min(shareCount+deviationCount*math.Sqrt(shareCount), float64(max(maxCount, 0)))
}

// AreKeywordsFull reports whether so little is left above the margin that only small writes can add keywords.
func (l Limits) AreKeywordsFull() bool {
	return l.RecordCapacity > 0 && l.KeywordBytesAvailable < 2*keywordMarginBytes
}
