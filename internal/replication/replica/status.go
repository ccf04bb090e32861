package replica

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Status is a replica's view of its group.
type Status struct {
	// Leader is zero while it is unknown.
	Leader                          transport.NodeID
	IsLeader                        bool
	Term, CommitIndex, AppliedIndex uint64
	// Members is the applied membership. It must not be modified.
	Members       []membership.Member
	NextReplicaID uint64
	// IsFenced reports that a leader contradicted this replica's committed log.
	// The replica keeps its data and takes no further part.
	IsFenced bool
	// HasCommittedWithPeers reports that CommitIndex is a commit of the followers, without their leader.
	HasCommittedWithPeers bool
}

// ToShardInfo describes the replica to other nodes. The metadata group has a nil keyRange.
func (s Status) ToShardInfo(id uint64, keyRange *peerpb.Range) *peerpb.ShardInfo {
	info := &peerpb.ShardInfo{
		Id: id, Range: keyRange, Leader: uint64(s.Leader), Term: s.Term,
		AppliedIndex: s.AppliedIndex, NextReplicaId: s.NextReplicaID,
	}
	members := make([]peerpb.Member, len(s.Members))
	info.Members = slices.Grow(info.Members, len(members))
	for i, member := range s.Members {
		members[i].Node, members[i].ReplicaId, members[i].Learner = uint64(member.Node), member.ReplicaID, member.Learner
		members[i].Transition = uint32(member.Transition)
		info.Members = append(info.Members, &members[i])
	}
	return info
}

// GetStatus changes only in a Step with Effects.HasNewStatus.
func (r *Replica) GetStatus() Status {
	return Status{
		Leader:        r.findRoute(r.softState.Lead),
		IsLeader:      r.isLeader(),
		Term:          r.hardState.Term,
		CommitIndex:   r.hardState.Commit,
		AppliedIndex:  r.applied.Index,
		Members:       r.applied.Members,
		NextReplicaID: r.applied.NextReplicaID,
		IsFenced:      errors.Is(r.stopErr, ErrFenced),

		HasCommittedWithPeers: r.quorum.commitIndex != 0 && r.quorum.commitIndex == r.hardState.Commit,
	}
}

// IsIdle reports whether the replica has a leader and no recent write, or does not run.
func (r *Replica) IsIdle() bool {
	return r.node == nil ||
		(r.softState.Lead != 0 && !r.outbox.isWriting() && r.countTicksSince(r.outbox.progressTick) > ResponsiveTicks)
}
