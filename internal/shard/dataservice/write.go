package dataservice

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

const (
	// maxKeywordWait spans a few reports, and bounds the memory that waiting writes hold.
	maxKeywordWait      = 500 * time.Millisecond
	keywordPollInterval = 10 * time.Millisecond
)

// Write implements peerpb.DataServer.
func (s *Service) Write(ctx context.Context, request *peerpb.WriteRequest) (*peerpb.WriteResponse, error) {
	writes := make([]*statemachine.Write, len(request.GetWrites()))
	for i, write := range request.GetWrites() {
		if err := checkOperationsSize(write.GetOperations()); err != nil {
			return nil, err
		}
		var err error
		if writes[i], err = statemachine.NewWrite(write.GetOperations(), write.GetIdempotencyKey(), write.GetOrdinals()); err != nil {
			return nil, newMalformedError("operations", err)
		}
	}
	deadline := time.Now().Add(maxKeywordWait)
	s.delayBulkDeletes(ctx, writes)
	s.waitForKeywordMemory(ctx, writes, deadline)
	response := &peerpb.WriteResponse{Results: make([]*peerpb.ShardWriteResult, len(writes))}
	proposals := make([]*shard.Proposal, len(writes))
	for i, write := range writes {
		result := &peerpb.ShardWriteResult{}
		response.Results[i] = result
		var replica *shard.Replica
		if replica, result.Refusal = s.findReplica(write.GetRange()); replica != nil {
			proposals[i], result.Refusal = s.propose(replica, write.GetRange(), write, request.GetWrites()[i].GetElastic())
		}
	}
	for i, proposal := range proposals {
		if proposal == nil {
			continue
		}
		result := response.Results[i]
		var applied statemachine.Result
		applied, result.Refusal = s.waitForResult(ctx, writes[i].GetRange(), proposal)
		result.Versions, result.Found = applied.Versions, applied.Found
		for _, failure := range applied.Errors {
			result.Errors = append(result.Errors, &peerpb.OperationError{Index: uint32(failure.Index), Error: failure.Error.ToProto()})
		}
	}
	return response, nil
}

func checkOperationsSize(encoded []byte) error {
	if len(encoded) > peerpb.MaxShardWriteBytes {
		return newMalformedError("operations", fmt.Errorf("%d bytes exceed the limit of %d", len(encoded), peerpb.MaxShardWriteBytes))
	}
	return nil
}

// delayBulkDeletes waits until every one of writes is due. If ctx ends first, they are
// still proposed, like any write whose request was canceled.
func (s *Service) delayBulkDeletes(ctx context.Context, writes []*statemachine.Write) {
	if slices.ContainsFunc(writes, func(write *statemachine.Write) bool { return !statemachine.IsDeleteOnly(write) }) {
		return
	}
	var delay time.Duration
	for _, write := range writes {
		if replica, _ := s.findReplica(write.GetRange()); replica != nil {
			delay = max(delay, replica.ScheduleDeletes(write.GetWeight(), *s.lastRead.Load()))
		}
	}
	concurrent.Sleep(ctx, delay)
}

// waitForKeywordMemory returns once none of writes should wait for a nearly full index,
// or at deadline.
func (s *Service) waitForKeywordMemory(ctx context.Context, writes []*statemachine.Write, deadline time.Time) {
	shouldWait := func(write *statemachine.Write) bool {
		replica, _ := s.findReplica(write.GetRange())
		return replica != nil && replica.GetRaftStatus().IsLeader && replica.ShouldWaitForKeywordMemory(write)
	}
	for slices.ContainsFunc(writes, shouldWait) && time.Now().Before(deadline) {
		if !concurrent.Sleep(ctx, keywordPollInterval) {
			return
		}
	}
}
