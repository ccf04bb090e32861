package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func (s *Service) propose(replica *shard.Replica, keyRange record.Range, command statemachine.Command, elastic bool) (*shard.Proposal, *peerpb.Refusal) {
	if !replica.HasServingPolicy() && replica.GetIndexStatus().Serving {
		// The policy is older than the replica's recovery, and would refuse the write.
		s.exchange.updatePolicies(skipPoll)
	}
	proposal, failure := replica.Propose(command, elastic)
	if failure != nil {
		return nil, s.refuse(keyRange, failure)
	}
	return proposal, nil
}

func (s *Service) waitForResult(ctx context.Context, keyRange record.Range, proposal *shard.Proposal) (statemachine.Result, *peerpb.Refusal) {
	result, failure := proposal.Wait(ctx)
	switch {
	case failure != nil:
		return result, s.refuse(keyRange, failure)
	case result.OutOfRange:
		return result, s.refuseRange(keyRange)
	default:
		return result, nil
	}
}

// execute proposes command and waits until it is applied.
func (s *Service) execute(ctx context.Context, replica *shard.Replica, keyRange record.Range, command statemachine.Command, elastic bool) *peerpb.Refusal {
	proposal, refusal := s.propose(replica, keyRange, command, elastic)
	if refusal == nil {
		_, refusal = s.waitForResult(ctx, keyRange, proposal)
	}
	return refusal
}
