package multiraft

import "github.com/lagbound/lagbound/internal/replication/peerpb"

// ToShardInfo describes the replica to other nodes. The metadata group has a nil keyRange.
func (s Status) ToShardInfo(id uint64, keyRange *peerpb.Range) *peerpb.ShardInfo {
	info := &peerpb.ShardInfo{
		Id: id, Range: keyRange, Leader: uint64(s.Leader), Term: s.Term,
		AppliedIndex: s.AppliedIndex, NextReplicaId: s.NextReplicaID,
	}
	for _, member := range s.Members {
		info.Members = append(info.Members, &peerpb.Member{Node: uint64(member.Node), ReplicaId: member.ReplicaID, Learner: member.Learner})
	}
	return info
}
