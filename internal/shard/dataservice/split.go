package dataservice

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// Split implements peerpb.DataServer.
func (s *Service) Split(ctx context.Context, request *peerpb.SplitRequest) (*peerpb.SplitResponse, error) {
	keyRange := request.GetRange().ToRange()
	replica, refusal := s.findExactReplica(keyRange)
	if refusal != nil {
		return &peerpb.SplitResponse{Refusal: refusal}, nil
	}
	status := replica.GetRaftStatus()
	raftState, err := membership.AppliedState{
		Members: status.Members, NextReplicaID: status.NextReplicaID,
	}.NewSplitState().MarshalBinary()
	if err != nil {
		return nil, err
	}
	if len(status.Members) == 0 || request.GetNewShardId() == 0 || s.data.Load().Replicas.Get(request.GetNewShardId()) != nil {
		return &peerpb.SplitResponse{
			Refusal: s.refuse(keyRange, fmt.Errorf("shard %d cannot be created from this replica", request.GetNewShardId())),
		}, nil
	}
	failpoint.Reach("split/before-propose")
	split := &statemachine.Split{Range: keyRange, NewShardID: request.GetNewShardId(), Raft: raftState}
	return &peerpb.SplitResponse{Refusal: s.execute(ctx, replica, keyRange, split, false)}, nil
}
