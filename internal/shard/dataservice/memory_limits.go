package dataservice

import (
	"math"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/index"
)

// memoryLimits holds the fields of a ReplicaReport that follow from the index's memory.
type memoryLimits struct{ recordLimit, keywordWindow, keywordBytes uint64 }

var unlimitedMemory = memoryLimits{math.MaxUint64, math.MaxUint64, math.MaxUint64}

func (l *memoryLimits) lower(other memoryLimits) {
	l.recordLimit = min(l.recordLimit, other.recordLimit)
	l.keywordWindow = min(l.keywordWindow, other.keywordWindow)
	l.keywordBytes = min(l.keywordBytes, other.keywordBytes)
}

func (l *memoryLimits) restrictReport(report *admission.Report) {
	report.RecordLimit = min(report.RecordLimit, l.recordLimit)
	report.KeywordWindow = min(report.KeywordWindow, l.keywordWindow)
	report.KeywordBytes = min(report.KeywordBytes, l.keywordBytes)
}

// computeMemoryLimits gives a shard its share of stats. maxRestoredCount is the maxCount of computeRestoreLimit.
func computeMemoryLimits(stats index.Stats, share float64, isRestoring bool, maxRestoredCount int) memoryLimits {
	recordLimit, freeBytes := share*float64(stats.RecordCapacity), stats.KeywordBytesAvailable
	if isRestoring {
		recordLimit = computeRestoreLimit(recordLimit, maxRestoredCount)
		freeBytes += keywordMarginBytes / 2 // The source's keywords may have ended at the margin.
	}
	if stats.RecordCapacity > 0 {
		recordLimit = max(recordLimit, 1) // A limit of 0 stands for an index that is not loaded.
	}
	return memoryLimits{
		recordLimit:   uint64(recordLimit),
		keywordWindow: admission.ComputeKeywordWindow(int64(share * float64(freeBytes-keywordMarginBytes))),
		keywordBytes:  uint64(share * float64(max(min(freeBytes, stats.KeywordReserveBytes)-keywordMarginBytes, 0))),
	}
}

// computeRestoreLimit lets a shard exceed shareCount by the deviation of hashed keys, up to the maxCount that
// the node has room for. Edits may have lowered the source's capacity below the size of its larger shards.
func computeRestoreLimit(shareCount float64, maxCount int) float64 {
	const deviationCount = 5
	return min(shareCount+deviationCount*math.Sqrt(shareCount), float64(max(maxCount, 0)))
}
