package dataservice

import (
	"context"
	"time"

	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/peerpb"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/statemachine"
)

const (
	purgeStepDuration = 700 * time.Millisecond
	// A foreground write waits behind at most one purge batch.
	purgeBatchSize = 256
	purgePageSize  = 8 * purgeBatchSize
	// After each batch, a node's purges pause purgePauseFactor times as long as it
	// took. They slow down by themselves when the node is busy.
	purgePauseFactor = 2
	maxPurgePause    = 100 * time.Millisecond
)

// StepPurge implements peerpb.DataServer.
func (s *Service) StepPurge(ctx context.Context, request *peerpb.StepPurgeRequest) (*peerpb.StepPurgeResponse, error) {
	filter, err := record.DecodeFilter(request.GetFilter())
	if err != nil {
		return nil, newMalformedError("filter", err)
	}
	keyRange := request.GetRange().ToRange()
	replica, refusal := s.findExactReplica(keyRange)
	if refusal != nil {
		return &peerpb.StepPurgeResponse{Refusal: refusal}, nil
	}
	step := &purgeStep{service: s, request: request, replica: replica, filter: filter, deadline: time.Now().Add(purgeStepDuration)}
	refusal = step.run(ctx)
	// After a split, the result would not hold for all of the requested range.
	state := replica.GetState()
	if refusal == nil && state.Range != keyRange {
		refusal = s.refuseRange(keyRange)
	}
	progress := state.GetPurge(request.GetPurgeId())
	return &peerpb.StepPurgeResponse{Refusal: refusal, Done: refusal == nil && progress.Done, DeletedCount: progress.DeletedCount}, nil
}

// purgeStep deletes matches in key order, from the shard's replicated cursor.
type purgeStep struct {
	service  *Service
	request  *peerpb.StepPurgeRequest
	replica  *shard.Replica
	filter   record.Filter
	deadline time.Time
}

func (p *purgeStep) run(ctx context.Context) *peerpb.Refusal {
	// The first page of each step is strong, so that no match is missed after a
	// change of leader.
	for strong := true; time.Now().Before(p.deadline); strong = false {
		progress := p.replica.GetState().GetPurge(p.request.GetPurgeId())
		if progress.Done {
			return nil
		}
		var keys []record.Key
		var refusal *peerpb.Refusal
		if !p.request.GetCancel() {
			keys, refusal = p.listMatches(ctx, progress.Cursor, strong)
		}
		if refusal == nil {
			refusal = p.deleteKeys(ctx, keys)
		}
		if refusal != nil {
			return refusal
		}
	}
	return nil
}

func (p *purgeStep) listMatches(ctx context.Context, after record.Key, strong bool) (keys []record.Key, refusal *peerpb.Refusal) {
	request := &peerpb.Scope{Ranges: []*peerpb.Range{p.request.GetRange()}, Filter: p.request.GetFilter()}
	outcome, err := p.service.scanIndex(ctx, request, strong, func(current *index.Index, scope index.Scope) error {
		positions, err := current.Query(ctx, index.QueryRequest{Scope: scope, After: &record.Position{Key: after}, Limit: purgePageSize})
		for _, position := range positions {
			keys = append(keys, position.Key)
		}
		return err
	})
	if err != nil {
		return nil, p.service.refuse(p.request.GetRange().ToRange(), err)
	}
	if len(outcome.refusals) > 0 {
		return nil, outcome.refusals[0]
	}
	return keys, nil
}

// deleteKeys proposes one page in batches, until the step's deadline. A page
// that is not full ends the purge.
func (p *purgeStep) deleteKeys(ctx context.Context, keys []record.Key) *peerpb.Refusal {
	isLastPage := len(keys) < purgePageSize
	for {
		count := min(len(keys), purgeBatchSize)
		command := &statemachine.Purge{ID: p.request.GetPurgeId(), Filter: p.filter, Keys: keys[:count], Done: isLastPage && count == len(keys)}
		refusal := p.executeThrottled(ctx, command)
		if refusal == nil {
			if keys = keys[count:]; len(keys) == 0 {
				return nil
			}
		} else if failure := apierror.FromProto(refusal.GetError()); failure.Code == apierror.Overloaded {
			time.Sleep(min(failure.RetryAfter, time.Until(p.deadline)))
		} else {
			return refusal
		}
		if time.Now().After(p.deadline) {
			return nil
		}
	}
}

func (p *purgeStep) executeThrottled(ctx context.Context, command *statemachine.Purge) *peerpb.Refusal {
	p.service.purgeMutex.Lock()
	defer p.service.purgeMutex.Unlock()
	start := time.Now()
	refusal := p.service.execute(ctx, p.replica, p.request.GetRange().ToRange(), command, true)
	time.Sleep(min(purgePauseFactor*time.Since(start), maxPurgePause))
	return refusal
}
