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
