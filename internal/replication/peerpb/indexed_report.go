package peerpb

// IndexedReport is a NodeReport in which the lookup of a shard takes constant time. Its zero value has no replica.
type IndexedReport struct {
	*NodeReport
	replicasByShardID map[uint64]*ReplicaReport
}

// NewIndexedReport indexes report, which must not change afterward.
func NewIndexedReport(report *NodeReport) IndexedReport {
	indexed := IndexedReport{NodeReport: report, replicasByShardID: make(map[uint64]*ReplicaReport, len(report.Replicas))}
	for _, replica := range report.Replicas {
		indexed.replicasByShardID[replica.GetShard().GetId()] = replica
	}
	return indexed
}

// FindReplica returns the report's replica of a shard, or nil.
func (x *IndexedReport) FindReplica(shardID uint64) *ReplicaReport {
	return x.replicasByShardID[shardID]
}
