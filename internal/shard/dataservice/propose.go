package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func (s *Service) propose(replica *shard.Replica, command statemachine.Command, elastic bool) *shard.Proposal {
	if !replica.HasServingReport() && replica.GetIndexStatus().Serving {
		// The reports are older than the replica's recovery, so the write would be refused.
		s.exchange.updatePolicies(skipPoll)
	}
	return replica.Propose(command, elastic)
}

func (s *Service) waitForResult(
	ctx context.Context, keyRange record.Range, proposal *shard.Proposal,
) (statemachine.Result, *peerpb.Refusal) {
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
func (s *Service) execute(
	ctx context.Context, replica *shard.Replica, keyRange record.Range, command statemachine.Command, elastic bool,
) *peerpb.Refusal {
	_, refusal := s.waitForResult(ctx, keyRange, s.propose(replica, command, elastic))
	return refusal
}
