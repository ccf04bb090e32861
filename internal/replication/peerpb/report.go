package peerpb

import "github.com/lagbound/lagbound/internal/capacity"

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
	if x.GetRecordCapacity() == 0 || sample.GetIndexedRecordCount() == 0 {
		return x.GetRecordCapacity()
	}
	limits := capacity.Limits{RecordCapacity: int(x.GetRecordCapacity()), RowBytes: int64(x.GetRowBytes())}
	meanKeywordBytes := float64(sample.GetUsedKeywordBytes()) / float64(sample.GetIndexedRecordCount())
	return uint64(limits.EstimateRecordCapacity(int(x.GetIndexedRecordCount()), meanKeywordBytes))
}
