package dataservice

import (
	"context"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/shard"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// Write implements peerpb.DataServer.
func (s *Service) Write(ctx context.Context, request *peerpb.WriteRequest) (*peerpb.WriteResponse, error) {
	logicalTypes := record.LogicalTypeTable(request.GetLogicalTypes())
	if err := logicalTypes.Validate(); err != nil {
		return nil, newMalformedError("logical_types", err)
	}
	writes := make([]*statemachine.Write, len(request.GetWrites()))
	for i, write := range request.GetWrites() {
		if err := checkOperationsSize(write.GetOperations()); err != nil {
			return nil, err
		}
		var err error
		writes[i], err = statemachine.NewWrite(write.GetOperations(), write.GetIdempotencyKey(), write.GetOrdinals())
		if err != nil {
			return nil, newMalformedError("operations", err)
		}
		if len(write.GetIdempotencyKey()) > 0 {
			writes[i].EnableFullResults(write.GetHasSuccessors())
		}
	}
	if request.GetIsLookup() {
		return s.lookUpResults(ctx, writes), nil
	}
	s.refreshRecordLimits(ctx, writes)
	response := &peerpb.WriteResponse{Results: make([]*peerpb.ShardWriteResult, len(writes))}
	proposals := make([]*shard.Proposal, len(writes))
	replicas := make([]*shard.Replica, len(writes))
	deadline, isExpired := request.GetDeadline().ToTime()
	for i, write := range writes {
		replica, refusal := s.findReplica(write.GetRange())
		if isExpired {
			refusal = s.refuse(write.GetRange(), shard.ErrDeadlinePassed)
		} else if request.EmbeddingSerial != nil && *request.EmbeddingSerial < s.config.Transport.GetNewestSchema().EmbeddingSerial {
			// Such a write could neither remove nor protect the new embedding.
			refusal = s.refuse(write.GetRange(), apierror.New(apierror.InvalidArgument, apierror.AddedEmbeddingMessage))
		}
		if refusal != nil {
			response.Results[i] = &peerpb.ShardWriteResult{Refusal: refusal}
		} else {
			write.Deadline, write.LogicalTypes = deadline, logicalTypes
			proposals[i] = s.submitWrite(replica, write, request.GetWrites()[i].GetElastic())
			replicas[i] = replica
		}
	}
	for i, replica := range replicas {
		if replica != nil && (i == 0 || replica != replicas[i-1]) {
			replica.ProposeQueued()
		}
	}
	for i, proposal := range proposals {
		if proposal != nil {
			response.Results[i] = encodeWriteResult(s.waitForWrite(ctx, replicas[i], writes[i], proposal))
		}
	}
	if request.GetDeadline() != nil {
		response.StartToken = peerpb.NewStartToken(ctx)
	}
	return response, nil
}

// lookUpResults serves a request with is_lookup.
func (s *Service) lookUpResults(ctx context.Context, writes []*statemachine.Write) *peerpb.WriteResponse {
	response := &peerpb.WriteResponse{}
	for _, write := range writes {
		absence := s.refuse(write.GetRange(), apierror.New(apierror.NotFound, "the operation has no saved result"))
		response.Results = append(response.Results, encodeWriteResult(s.readSavedResults(ctx, write, absence)))
	}
	return response
}

func encodeWriteResult(applied statemachine.Result, refusal *peerpb.Refusal) *peerpb.ShardWriteResult {
	result := &peerpb.ShardWriteResult{
		Refusal: refusal, Versions: applied.Versions, Found: applied.Found, Details: encodeDetails(applied.Details),
	}
	for _, failure := range applied.Errors {
		result.Errors = append(result.Errors, &peerpb.OperationError{Index: uint32(failure.Index), Error: failure.Error.ToProto()})
	}
	return result
}

// encodeDetails allocates the messages together, because every increment of a batch has one.
func encodeDetails(details []statemachine.OperationDetail) []*peerpb.OperationDetail {
	if len(details) == 0 {
		return nil
	}
	messages, encoded := make([]peerpb.OperationDetail, len(details)), make([]*peerpb.OperationDetail, len(details))
	for i, detail := range details {
		message := &messages[i]
		message.Index, message.Skipped, message.Incremented = uint32(detail.Index), detail.IsSkipped, detail.Incremented
		encoded[i] = message
	}
	return encoded
}

func checkOperationsSize(encoded []byte) error {
	if len(encoded) > peerpb.MaxShardWriteBytes {
		return newMalformedError("operations", fmt.Errorf("%d bytes exceed the limit of %d",
			len(encoded), peerpb.MaxShardWriteBytes))
	}
	return nil
}
