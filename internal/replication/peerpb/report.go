package peerpb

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
	if x.GetRecordCapacity() == 0 || sample.GetIndexedRecordCount() == 0 {
		return x.GetRecordCapacity()
	}
	rowBytes := float64(x.GetRowBytes())
	// freeBytes is negative if the records exceed the capacity.
	freeBytes := (float64(x.GetRecordCapacity()) - float64(recordCount)) * rowBytes
	meanKeywordBytes := float64(sample.GetUsedKeywordBytes()) / float64(sample.GetIndexedRecordCount())
	return uint64(float64(recordCount) + freeBytes/(rowBytes+meanKeywordBytes))
}
