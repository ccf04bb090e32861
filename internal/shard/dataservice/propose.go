package dataservice

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
	"github.com/lagbound/lagbound/internal/storage/store"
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

// submitWrite submits the first operations of write that fit. The others are deferred, so that the
// coordinator sends them again, and no call waits for a series of reports.
func (s *Service) submitWrite(replica *shard.Replica, write *statemachine.Write, isElastic bool) *shard.Proposal {
	s.refreshPolicy(replica)
	return replica.Submit(replica.TakeFittingOperations(write), isElastic)
}

// waitForWrite returns a result for each operation of write, including those that proposal omits.
func (s *Service) waitForWrite(
	ctx context.Context, replica *shard.Replica, write *statemachine.Write, proposal *shard.Proposal,
) (statemachine.Result, *peerpb.Refusal) {
	result, refusal := s.waitForResult(ctx, write.GetRange(), proposal)
	switch code := refusal.GetError().GetCode(); {
	case refusal == nil:
		replica.DeferRemaining(write, &result)
	case !write.HasIdempotencyKey():
	case code == apierror.CapacityExceeded:
		return s.readSavedResults(ctx, write, refusal)
	case code == apierror.Overloaded && s.isRepeat(write):
		result, refusal = s.readSavedResults(ctx, write, refusal)
		result.KeepSuccessesAfterRefusals()
	}
	return result, refusal
}

// isRepeat reports whether this node has a saved result for write. It spares most refused writes a barrier.
func (s *Service) isRepeat(write *statemachine.Write) (hasSavedResult bool) {
	replica, moved := s.findReplica(write.GetRange())
	if moved != nil {
		return false
	}
	state := replica.GetState()
	err := s.config.Store.WithView(func(view *store.View) (err error) {
		_, hasSavedResult, err = write.ReadSavedResults(view, state, nil)
		return err
	})
	return err == nil && hasSavedResult
}

// readSavedResults answers the repeat of an applied write without the log, which a shard may have no space or time for.
// It returns refusal if no operation has been applied.
func (s *Service) readSavedResults(
	ctx context.Context, write *statemachine.Write, refusal *peerpb.Refusal,
) (result statemachine.Result, _ *peerpb.Refusal) {
	keyRange := write.GetRange()
	replica, moved := s.findReplica(keyRange)
	if moved != nil {
		return result, moved
	}
	if _, err := replica.ReadBarrier(ctx); err != nil {
		return result, s.refuse(keyRange, err)
	}
	state, hasSavedResult := replica.GetState(), false
	if !state.Range.Covers(keyRange) {
		return result, s.refuseRange(keyRange)
	}
	if err := s.config.Store.WithView(func(view *store.View) (err error) {
		result, hasSavedResult, err = write.ReadSavedResults(view, state, apierror.FromProto(refusal.GetError()))
		return err
	}); err != nil {
		return statemachine.Result{}, s.refuse(keyRange, err)
	}
	if !hasSavedResult {
		return statemachine.Result{}, refusal
	}
	return result, nil
}
