package shard

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/host"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// ExtractShards creates replicas from one that has missed their splits, in one durable commit and
// outside Raft. Only a recovery may call it. See peerpb.ExtractShardsRequest.
func (s *Set) ExtractShards(request *peerpb.ExtractShardsRequest) error {
	parent := s.Get(request.GetParent().GetId())
	group := s.config.Host.GetGroup(membership.GroupID(request.GetParent().GetId()))
	if parent == nil || group == nil {
		return fmt.Errorf("the node has no replica of shard %d", request.GetParent().GetId())
	}
	var replicas []*Replica
	err := group.Detach(func() error {
		states, err := s.computeExtractedStates(parent.GetState(), request)
		if err == nil {
			failpoint.Reach("recover/before-extraction")
			replicas, err = s.replaceReplica(parent, states)
		}
		return err
	})
	if err != nil {
		return err
	}
	failpoint.Reach("recover/after-extraction")
	for _, replica := range replicas {
		s.config.Logger.Warn("divided a replica that had missed a split",
			"parent", parent.id, "shard", replica.id, "range", replica.GetState().Range)
		if startErr := replica.startGroup(); !errors.Is(startErr, host.ErrGroupExists) {
			err = errors.Join(err, startErr)
		}
	}
	return err
}

// computeExtractedStates returns the states of the parent and of the requested shards that current covers.
func (s *Set) computeExtractedStates(
	current *store.ShardState, request *peerpb.ExtractShardsRequest,
) ([]*store.ShardState, error) {
	applied, err := decodeRaftState(current)
	if err != nil {
		return nil, err
	}
	if request.DiscardsParent {
		// A replica that is not a member of its own group is destroyed at its start, also after a crash.
		applied.Members = []membership.Member{{ReplicaID: 1, Node: transport.NodeID(request.LostNode)}}
	}
	parent := statemachine.NarrowParent(current, min(current.Range.Last, request.GetParent().GetRange().GetLast()))
	if parent.Raft, err = applied.MarshalBinary(); err != nil {
		return nil, err
	}
	voters := []transport.NodeID{s.config.NodeID, transport.NodeID(request.LostNode)}
	childRaft, err := membership.NewInitialState(voters).MarshalBinary()
	if err != nil {
		return nil, err
	}
	states := []*store.ShardState{parent}
	for _, child := range request.Children {
		if keyRange := child.GetRange().ToRange(); current.Range.Covers(keyRange) {
			states = append(states, statemachine.NewChild(current, child.Id, keyRange, childRaft))
		}
	}
	return states, s.config.Store.WithView(func(view *store.View) (err error) {
		for i := 0; i < len(states) && err == nil; i++ {
			states[i].RecordCount, err = view.CountRecords(states[i].Range)
		}
		return err
	})
}
