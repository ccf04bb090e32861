package capacity

import (
	"math"

	"github.com/lagbound/lagbound/internal/admission"
)

// keywordMarginBytes of free memory are not offered for keywords, since arrays grow in steps.
const keywordMarginBytes = 256 << 10

// ShardLimits holds the fields of an admission.Report that follow from the index's memory.
type ShardLimits struct{ RecordLimit, KeywordWindow, KeywordBytes uint64 }

// UnlimitedShard is the identity of Lower.
var UnlimitedShard = ShardLimits{math.MaxUint64, math.MaxUint64, math.MaxUint64}

// Lower makes each limit the minimum of l and other.
func (l *ShardLimits) Lower(other ShardLimits) {
	l.RecordLimit = min(l.RecordLimit, other.RecordLimit)
	l.KeywordWindow = min(l.KeywordWindow, other.KeywordWindow)
	l.KeywordBytes = min(l.KeywordBytes, other.KeywordBytes)
}

// RestrictReport lowers the limits in report to l.
func (l *ShardLimits) RestrictReport(report *admission.Report) {
	report.RecordLimit = min(report.RecordLimit, l.RecordLimit)
	report.KeywordWindow = min(report.KeywordWindow, l.KeywordWindow)
	report.KeywordBytes = min(report.KeywordBytes, l.KeywordBytes)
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
		KeywordWindow: admission.ComputeKeywordWindow(int64(share * float64(freeBytes-keywordMarginBytes))),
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
