package coordinator

import (
	"context"
	"math"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

const (
	// encodedCopies counts an operation's encoding and its copy in a shard's message.
	encodedCopies = 2
	// operationBytes estimates an operation's state and result.
	operationBytes = 256
)

var errUnverifiedResults = apierror.New(apierror.Unavailable,
	"the write may repeat one whose result the cluster's data from release 0.3.0 lacks; for 11 minutes after the node's "+
		"start, a write with an idempotency key needs a Lagbound-Call-Start that follows that start",
).WithReason(lagboundv1.ErrorReason_ERROR_REASON_UNVERIFIED_RESULTS)

// applyOperations returns one finished operation for each of write.
func (c *Coordinator) applyOperations(ctx context.Context, write *lagboundv1.WriteRequest) ([]operation, error) {
	messages, isElastic := write.Operations, write.Elastic
	table, err := c.getTable()
	if err != nil {
		return nil, err
	}
	if err := table.State.CheckWritable(); err != nil {
		return nil, err
	}
	if isElastic {
		if err := inflight.MarkElastic(ctx); err != nil {
			return nil, err
		}
	}
	size, err := request.MeasureOperations(messages)
	if err != nil {
		return nil, err
	}
	dispatcher := dispatcher{
		router: c.router, retryTimeout: c.retryTimeout, isElastic: isElastic,
		logDeadline: time.Now().Add(writeLifetime), leaderClocks: &c.leaderClocks, callSize: &c.callSize,
		combiner: &c.writeCombiner, self: c.self,
	}
	if table.State.IsActive(version.NearestFloat16) {
		dispatcher.corrections = request.GetCorrections(ctx)
	}
	// logDeadline covers any later pause, and this check any since the server's own.
	if err := inflight.CheckSocket(ctx); err != nil {
		return nil, err
	}
	if dispatcher.parts, err = parseParts(write); err != nil {
		return nil, err
	}
	if dispatcher.hasIdempotencyKey() && c.mayLackResult != nil && c.mayLackResult(ctx) {
		return nil, errUnverifiedResults
	}
	ctx, stop, err := c.router.GuardIsolation(ctx)
	if err != nil {
		return nil, err
	}
	defer stop()
	memory := reservation{budget: c.budget, class: getMemoryClass(messages, isElastic)}
	defer memory.release()
	// The charge is capped, so that it fits beside the largest request.
	charge := encodedCopies*size + operationBytes*len(messages) +
		shardBytes*min(len(messages), len(table.Shards)*len(dispatcher.parts))
	if err := memory.reserveHeadroom(min(charge, int(c.budget.Limit()/6))); err != nil {
		return nil, err
	}
	operations := c.encodeWithCurrentSchema(ctx, &dispatcher, messages, size)
	pending := make([]*operation, 0, len(operations))
	for i := range operations {
		if operations[i].err == nil {
			pending = append(pending, &operations[i])
		}
	}
	now := time.Now()
	if !isElastic {
		c.lastForegroundWrite.Store(now.UnixNano())
	} else if now.Sub(time.Unix(0, c.lastForegroundWrite.Load())) < admission.IdleInterval {
		dispatcher.smallChunkDeadline = now.Add(maxSmallChunkDuration)
	}
	canCombine := !isElastic && c.callSize.getBytes() == math.MaxInt
	dispatcher.dispatch(ctx, pending, attempt{deadline: now.Add(c.retryTimeout), canCombine: canCombine})
	operations = c.repeatWithCurrentSchema(ctx, &dispatcher, operations, messages, size)
	operations = c.lookUpFormerEncodings(ctx, &dispatcher, operations, messages, size)
	reportAbsentRecordsAsConflicts(operations, messages)
	// Leaders refuse elastic writes first, so those refusals must not start the shedding of others.
	if !isElastic {
		c.recordAdmission(operations)
	}
	return operations, nil
}

// reportAbsentRecordsAsConflicts corrects the error of a conditional put that KeepUnreadParts has converted to a patch
// without upsert. Another encoding would change the fingerprint by which every release recognizes a repeated write.
func reportAbsentRecordsAsConflicts(operations []operation, messages []*lagboundv1.Operation) {
	for i := range operations {
		failed, message := &operations[i], messages[i]
		if failed.err == nil || failed.err.Code != apierror.NotFound {
			continue
		}
		if !failed.failIfPreviousFailed() && message.GetOp() == lagboundv1.OperationKind_OPERATION_KIND_PUT {
			failed.err = apierror.New(apierror.VersionConflict, "if_version is %d, but record %q does not exist",
				message.GetIfVersion(), message.Id)
		}
	}
}

// setResult describes an operation that has succeeded.
func (c *Coordinator) setResult(result *lagboundv1.OperationResult, finished *operation, isEncoded bool) {
	result.Version, result.Found, result.Applied = finished.version, finished.found, !finished.detail.GetSkipped()
	if incremented := finished.detail.GetIncremented(); len(incremented) > 0 {
		request.SetIncrementedFields(result, c.cluster.GetState().Schema, incremented, isEncoded)
	}
}

func getMemoryClass(messages []*lagboundv1.Operation, isElastic bool) memory.Class {
	if slices.ContainsFunc(messages, func(message *lagboundv1.Operation) bool {
		return message.GetOp() != lagboundv1.OperationKind_OPERATION_KIND_DELETE
	}) {
		if isElastic {
			return memory.ElasticWrites
		}
		return memory.Writes
	}
	return memory.Deletes
}

func (c *Coordinator) applyOperation(
	ctx context.Context, message *lagboundv1.Operation, idempotencyKey string,
) (*lagboundv1.OperationResult, error) {
	operations, err := c.applyOperations(ctx,
		&lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{message}, IdempotencyKey: idempotencyKey})
	if err != nil {
		return nil, err
	}
	if operations[0].err != nil {
		return nil, operations[0].err
	}
	result := &lagboundv1.OperationResult{}
	c.setResult(result, &operations[0], false)
	return result, nil
}

// Write applies a batch of operations, each atomic by itself.
func (c *Coordinator) Write(ctx context.Context, message *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	operations, err := c.applyOperations(ctx, message)
	if err != nil {
		return nil, err
	}
	results := make([]lagboundv1.OperationResult, len(operations))
	response := &lagboundv1.WriteResponse{Results: make([]*lagboundv1.OperationResult, len(operations))}
	// Consecutive operations that were refused together share a message, so that refusal is cheap.
	var lastError *apierror.Error
	var lastMessage *lagboundv1.Error
	isEncoded := request.AcceptsEncodedRecords(ctx)
	for i := range operations {
		finished, result := &operations[i], &results[i]
		response.Results[i] = result
		if finished.err == nil {
			c.setResult(result, finished, isEncoded)
			continue
		}
		if finished.err != lastError {
			lastError, lastMessage = finished.err, finished.err.ToProto()
		}
		result.Error = lastMessage
	}
	return response, nil
}

// Put creates or replaces a record.
func (c *Coordinator) Put(ctx context.Context, message *lagboundv1.PutRequest) (*lagboundv1.PutResponse, error) {
	result, err := c.applyOperation(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: message.Id, IfVersion: message.IfVersion,
		Fields: message.Fields, Embedding: message.Embedding, Embeddings: message.Embeddings, Payload: message.Payload,
		ClearEmbedding: message.ClearEmbedding, SourceVersion: message.SourceVersion,
	}, message.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PutResponse{Version: result.Version, Applied: result.Applied}, nil
}

// Patch changes the named parts of an existing record.
func (c *Coordinator) Patch(ctx context.Context, message *lagboundv1.PatchRequest) (*lagboundv1.PatchResponse, error) {
	result, err := c.applyOperation(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: message.Id, IfVersion: message.IfVersion,
		Fields: message.Fields, Embedding: message.Embedding, Embeddings: message.Embeddings, Payload: message.Payload,
		ClearEmbedding: message.ClearEmbedding, ClearPayload: message.ClearPayload,
		Upsert: message.Upsert, ReplaceFields: message.ReplaceFields,
		SourceVersion: message.SourceVersion, Increment: message.Increment,
	}, message.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PatchResponse{Version: result.Version, Applied: result.Applied, Fields: result.Fields}, nil
}

// Delete removes a record, and succeeds if it is absent.
func (c *Coordinator) Delete(ctx context.Context, message *lagboundv1.DeleteRequest) (*lagboundv1.DeleteResponse, error) {
	result, err := c.applyOperation(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: message.Id, IfVersion: message.IfVersion,
		SourceVersion: message.SourceVersion,
	}, message.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.DeleteResponse{Version: result.Version, Found: result.Found, Applied: result.Applied}, nil
}
