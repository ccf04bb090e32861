package peerpb

import "github.com/lagbound/lagbound/internal/base/memory"

// IndexedReport is a NodeReport in which the lookup of a shard takes constant time. Its zero value has no replica.
type IndexedReport struct {
	*NodeReport
	replicasByShardID map[uint64]*ReplicaReport
	// totalFraction is the part of the key space that the node's replicas cover.
	totalFraction float64
}

// NewIndexedReport indexes report, which must not change afterward.
func NewIndexedReport(report *NodeReport) IndexedReport {
	indexed := IndexedReport{NodeReport: report, replicasByShardID: make(map[uint64]*ReplicaReport, len(report.Replicas))}
	for _, replica := range report.Replicas {
		indexed.replicasByShardID[replica.GetShard().GetId()] = replica
		indexed.totalFraction += replica.GetShard().GetRange().ToRange().Fraction()
	}
	return indexed
}

// FindReplica returns the report's replica of a shard, or nil.
func (x *IndexedReport) FindReplica(shardID uint64) *ReplicaReport {
	return x.replicasByShardID[shardID]
}

// EstimateRecordLimit returns the RecordLimit that the silent node of x would now report for a shard.
// current is the report of a live replica, which shows the memory that deletes have freed since x.
func (x *IndexedReport) EstimateRecordLimit(shardID uint64, current *IndexedReport) uint64 {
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
func (x *IndexedReport) computeShare(shardID uint64) float64 {
	return x.FindReplica(shardID).GetShard().GetRange().ToRange().Fraction() / x.totalFraction
}

func (x *IndexedReport) computeIndexBytes() float64 {
	return float64(memory.ComputeRecordBytes(int64(x.GetMemoryLimitBytes())))
}
