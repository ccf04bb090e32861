package peerpb

import (
	"cmp"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// FindReplica returns the report's replica of a shard, or nil. The report may be nil.
func (x *NodeReport) FindReplica(shardID uint64) *ReplicaReport {
	for _, replica := range x.GetReplicas() {
		if replica.GetShard().GetId() == shardID {
			return replica
		}
	}
	return nil
}

// EstimateCapacity returns the number of records that fit in the node's index, if each further one has the mean
// keyword bytes of the records that sample reports. Either report may be nil.
func (x *NodeReport) EstimateCapacity(sample *NodeReport) uint64 {
	recordCount := x.GetIndexedRecordCount()
	if x.GetRowBytes() == 0 {
		for _, replica := range x.GetReplicas() {
			if replica.GetServing() {
				recordCount += replica.GetRecordCount()
			}
		}
	}
	if x.GetRecordCapacity() == 0 || sample.GetIndexedRecordCount() == 0 {
		return x.GetRecordCapacity()
	}
	rowBytes := float64(cmp.Or(x.GetRowBytes(), sample.GetRowBytes()))
	// freeBytes is negative if the records exceed the capacity.
	freeBytes := (float64(x.GetRecordCapacity()) - float64(recordCount)) * rowBytes
	meanKeywordBytes := float64(sample.GetUsedKeywordBytes()) / float64(sample.GetIndexedRecordCount())
	return uint64(float64(recordCount) + freeBytes/(rowBytes+meanKeywordBytes))
}

// EstimateRecordLimit returns the RecordLimit that the silent node of x would now report for a shard.
// current is the report of a live replica, which shows the memory that deletes have freed since x.
func (x *NodeReport) EstimateRecordLimit(shardID uint64, current *NodeReport) uint64 {
	const roundingTolerance = 1e-9
	limit, currentLimit := x.FindReplica(shardID).GetRecordLimit(), current.FindReplica(shardID).GetRecordLimit()
	if limit == 0 || currentLimit == 0 {
		return limit
	}
	share, currentShare := x.computeShare(shardID), current.computeShare(shardID)
	if share*x.computeIndexBytes() >= currentShare*current.computeIndexBytes()*(1-roundingTolerance) {
		// The same records leave at least as much room in as much memory.
		limit = max(limit, currentLimit)
	} else if x.GetRowBytes() > 0 {
		freedBytes := share*float64(x.GetUsedKeywordBytes()) - currentShare*float64(current.GetUsedKeywordBytes())
		limit += uint64(max(freedBytes, 0)) / x.GetRowBytes()
	}
	return limit
}

// computeShare returns the part of the node's key space that belongs to a shard.
func (x *NodeReport) computeShare(shardID uint64) float64 {
	totalFraction := 0.0
	for _, replica := range x.GetReplicas() {
		totalFraction += replica.GetShard().GetRange().ToRange().Fraction()
	}
	return x.FindReplica(shardID).GetShard().GetRange().ToRange().Fraction() / totalFraction
}

func (x *NodeReport) computeIndexBytes() float64 {
	return float64(memory.ComputeRecordBytes(int64(x.GetMemoryLimitBytes())))
}
