package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// refreshPolicy replaces reports that are older than the replica's recovery, by which a write would be refused.
func (s *Service) refreshPolicy(replica *shard.Replica) {
	if !replica.HasServingReport() && replica.GetIndexStatus().Serving {
		s.exchange.updatePolicies(skipPoll)
	}
}

func (s *Service) propose(replica *shard.Replica, command statemachine.Command, elastic bool) *shard.Proposal {
	s.refreshPolicy(replica)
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

// writeProposal is a write that its replica may divide into parts.
type writeProposal struct {
	replica   *shard.Replica
	isElastic bool
	// fitting holds the first operations of the write. The others are deferred, so that the
	// coordinator sends them again, and no call waits for a series of reports.
	fitting   *statemachine.Write
	firstPart *shard.Proposal
}

func (s *Service) proposeWrite(replica *shard.Replica, write *statemachine.Write, isElastic bool) *writeProposal {
	s.refreshPolicy(replica)
	if statemachine.SupportsDeferral(s.data.Load().GetEntryVersionLimit()) {
		write = replica.TakeFittingOperations(write)
	}
	part := write.TakeNextPart(&statemachine.Result{}, replica.GetOperationLimit())
	return &writeProposal{replica, isElastic, write, replica.Propose(part, isElastic)}
}

// waitForWrite proposes each later part once its predecessor is applied, so that a refusal cannot reorder operations.
func (s *Service) waitForWrite(
	ctx context.Context, write *statemachine.Write, proposal *writeProposal,
) (statemachine.Result, *peerpb.Refusal) {
	keyRange := write.GetRange()
	result, refusal := s.waitForResult(ctx, keyRange, proposal.firstPart)
	if refusal != nil {
		return result, refusal
	}
	operationCount := statemachine.CountOperations(proposal.fitting)
	for len(result.Versions) < operationCount && !result.IsTruncated() && ctx.Err() == nil {
		part := proposal.fitting.TakeNextPart(&result, proposal.replica.GetOperationLimit())
		if part == nil {
			break
		}
		next, refusal := s.waitForResult(ctx, keyRange, s.propose(proposal.replica, part, proposal.isElastic))
		if refusal.GetError().GetCode() == apierror.OutcomeUnknown {
			return statemachine.Result{}, refusal
		} else if refusal != nil {
			break // Any other refusal would say that the earlier parts had no effect.
		}
		result.Append(next)
	}
	result.DeferRemaining(statemachine.CountOperations(write))
	return result, nil
}
