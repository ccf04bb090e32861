package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// MaxBatchSize is the number of operations that the cluster accepts in one request.
	MaxBatchSize = record.MaxBatchSize
	// maxBatchBytes is well below the cluster's limit on a request, so that several
	// requests fit in a small node's memory at once.
	maxBatchBytes = record.MaxRequestBytes / 4
	// operationFramingBytes bounds the tag and length that precede an encoded operation.
	operationFramingBytes = 6
	// These bound what a node counts toward record.MaxDecodedRequestBytes, beyond the encoded size.
	decodedOperationBytes, decodedFieldBytes, decodedElementBytes = 1024, 224, 16
)

// Write applies any number of operations, each atomic by itself. Those on one id
// apply in order, and once one of them fails, so do the later ones.
//
// The response has one result per operation, and every failure to apply an
// operation, network failures included, is in its result: check the results, for
// example with GetFirstError. The error is non-nil only if the idempotency key is
// invalid, or if the request has parts.
//
// Write generates an idempotency key unless the request has one. To settle an
// OutcomeUnknown later, set the key and repeat the request within 10 minutes.
func (c *Client) Write(ctx context.Context, request *lagboundv1.WriteRequest) (*lagboundv1.WriteResponse, error) {
	if len(request.GetParts()) > 0 {
		return nil, newError(InvalidArgument,
			"parts is set, but the client combines writes by itself; call Write for each part, with its idempotency_key")
	}
	key := request.GetIdempotencyKey()
	if len(key) > record.MaxIdempotencyKeyBytes || !utf8.ValidString(key) {
		return nil, newError(InvalidArgument, "idempotency_key has %d bytes, expected at most %d bytes of UTF-8",
			len(key), record.MaxIdempotencyKeyBytes)
	}
	write := &writeCall{client: c, isElastic: request.GetElastic()}
	write.run(ctx, request.GetOperations(), key)
	return write.buildResponse(), nil
}

// run returns when each operation has succeeded or finally failed.
func (w *writeCall) run(ctx context.Context, operations []*lagboundv1.Operation, key string) {
	if key == "" {
		key = rand.Text()
	}
	ctx, cancelDefault := w.client.applyDefaultTimeout(ctx)
	defer cancelDefault()
	ctx, cancel := context.WithTimeout(ctx, MaxWriteTimeout)
	defer cancel()
	ctx = context.WithValue(ctx, callStartKey{}, time.Now())
	if !w.isBulk() {
		w.client.callCount.Add(1)
		defer w.client.callCount.Add(-1)
	}

	w.operations, w.startedAt = make([]operationState, len(operations)), time.Now().Round(0)
	for stageIndex, stage := range w.planStages(operations) {
		w.runStage(ctx, deriveStageKey(key, stageIndex), stage)
	}
}

// deriveStageKey returns the idempotency key of a stage. The cluster identifies an
// operation by its position among a request's operations on one id, so requests
// that continue the same id need distinct keys.
func deriveStageKey(key string, stageIndex int) string {
	if stageIndex == 0 {
		return key
	}
	return fmt.Sprintf("%x/%d", sha256.Sum256([]byte(key)), stageIndex)
}

// operationState is what the attempts so far say about one operation.
type operationState struct {
	operation *lagboundv1.Operation
	// result is set once an attempt has succeeded, and is final.
	result  *lagboundv1.OperationResult
	failure *Error
	// mayBeApplied is set once an attempt has had an unknown outcome.
	mayBeApplied bool
	// index is the position in writeCall.operations.
	index int
}

// idGroup is a sequence of operations on one id, which every attempt sends together.
type idGroup struct {
	operations []*operationState
	// byteCount counts toward maxBatchBytes, and encodedBytes is at least the size in a request.
	byteCount, encodedBytes int
	stageIndex              int
	// previous holds the preceding operations on the id, if they need another request.
	previous *idGroup
	// gate is that of the id's shard. It is nil without routes, and in a Batcher, whose retrySlots take its role.
	gate *shardGate
}

// findFailure returns the failure of the group's first unsuccessful operation, or nil.
func (g *idGroup) findFailure() *Error {
	for _, state := range g.operations {
		if state.result == nil {
			return state.failure
		}
	}
	return nil
}

func (g *idGroup) hasPutOrPatch() bool {
	return slices.ContainsFunc(g.operations, func(state *operationState) bool {
		return state.operation.GetOp() != lagboundv1.OperationKind_OPERATION_KIND_DELETE
	})
}

// writeCall is the state of one call to Write.
type writeCall struct {
	client    *Client
	isElastic bool
	// startedAt is on the wall clock, which unlike a context's deadline counts a suspend of the machine.
	startedAt  time.Time
	operations []operationState
	// onAttempt, unless nil, receives the groups that an attempt has made final, and which the call does not
	// read again in their stage. isThrottled means that the cluster was too busy for the others. Calls are concurrent.
	onAttempt func(finished []*idGroup, isThrottled bool)
	// options apply to each request.
	options []grpc.CallOption
	// retrySlots is nil if onAttempt is.
	retrySlots *retrySlots
}

// isBulk reports whether the call is elastic or a Batcher's. For those, a refusal is only backpressure.
func (w *writeCall) isBulk() bool { return w.isElastic || w.retrySlots != nil }

// planStages groups operations by id. Stages run in order, and an id continues in
// a later stage only if its operations exceed one request or cannot be encoded.
// The plan depends on nothing but operations, so a repeated call repeats it.
func (w *writeCall) planStages(operations []*lagboundv1.Operation) [][]*idGroup {
	stages := [][]*idGroup{make([]*idGroup, 0, len(operations))}
	lastGroups := make(map[string]*idGroup, len(operations))
	// Most groups have one operation, and take no allocation of their own.
	groups, firstStates := make([]idGroup, len(operations)), make([]*operationState, len(operations))
	for index, operation := range operations {
		state := &w.operations[index]
		state.index = index
		encodedBytes := measureOperation(operation) + operationFramingBytes
		state.operation, state.failure = operation, checkEncodable(operation, encodedBytes)
		byteCount := computeBatchBytes(operation, encodedBytes)
		group := lastGroups[operation.GetId()]
		if group == nil || state.failure != nil || len(group.operations) == MaxBatchSize ||
			group.byteCount+byteCount > maxBatchBytes {
			groups[index] = idGroup{previous: group, operations: firstStates[index : index : index+1]}
			group = &groups[index]
			if group.previous != nil {
				group.stageIndex = group.previous.stageIndex + 1
			}
			if group.stageIndex == len(stages) {
				stages = append(stages, nil)
			}
			stages[group.stageIndex] = append(stages[group.stageIndex], group)
			lastGroups[operation.GetId()] = group
		}
		group.operations = append(group.operations, state)
		group.byteCount, group.encodedBytes = group.byteCount+byteCount, group.encodedBytes+encodedBytes
	}
	return stages
}

// computeBatchBytes returns what operation counts toward maxBatchBytes. That exceeds encodedBytes
// if its values are so short that a request would reach the limit on its decoded size first.
func computeBatchBytes(operation *lagboundv1.Operation, encodedBytes int) int {
	decodedBytes := encodedBytes + decodedOperationBytes
	for _, value := range operation.GetFields() {
		decodedBytes += decodedFieldBytes + decodedElementBytes*len(value.GetKeywordList().GetKeywords())
	}
	decodedBytes += decodedFieldBytes * len(operation.GetIncrement())
	return max(encodedBytes, decodedBytes/(record.MaxDecodedRequestBytes/maxBatchBytes))
}

// checkEncodable rejects an operation that would make its whole request fail.
func checkEncodable(operation *lagboundv1.Operation, byteCount int) *Error {
	if byteCount > record.MaxGRPCFieldBytes {
		return newError(InvalidArgument, "operation has %d bytes, the limit is %d, of which %d for payload",
			byteCount, record.MaxGRPCFieldBytes, record.MaxPayloadBytes)
	}
	if !utf8.ValidString(operation.GetId()) {
		return newError(InvalidArgument, "id %.256q is not valid UTF-8", operation.GetId())
	}
	if !utf8.ValidString(operation.GetPayload()) {
		return newError(InvalidArgument, "payload is not valid UTF-8")
	}
	for name, value := range operation.GetFields() {
		keywords := value.GetKeywordList().GetKeywords()
		if isInvalidText(name) || isInvalidText(value.GetKeyword()) || isInvalidText(value.GetText()) ||
			isInvalidText(value.GetJsonNumber()) || slices.ContainsFunc(keywords, isInvalidText) {
			return newError(InvalidArgument, "the name or value of field %.64q is not valid UTF-8", name)
		}
	}
	return cmp.Or(checkNames("field", operation.GetIncrement()), checkNames("embedding", operation.GetEmbeddings()),
		checkNames("embedding", operation.GetFloat16Embeddings()))
}

func checkNames[V any](kind string, values map[string]V) *Error {
	for name := range values {
		if isInvalidText(name) {
			return newError(InvalidArgument, "the name of %s %.64q is not valid UTF-8", kind, name)
		}
	}
	return nil
}

func isInvalidText(text string) bool { return !utf8.ValidString(text) }

// runStage sends the groups whose preceding operations succeeded, and fails the rest.
func (w *writeCall) runStage(ctx context.Context, key string, groups []*idGroup) {
	sendable := groups[:0]
	for _, group := range groups {
		blocker := group.operations[0].failure
		if blocker == nil && group.previous != nil {
			blocker = group.previous.findFailure()
		}
		if blocker == nil {
			sendable = append(sendable, group)
			continue
		}
		skipped := newError(blocker.Code, "not sent, because an earlier operation on the same id failed")
		if skipped.Code == OutcomeUnknown {
			skipped.Code = Unavailable
		}
		for _, state := range group.operations {
			if state.failure == nil {
				state.failure = skipped
			}
		}
	}
	w.dispatchGroups(ctx, key, sendable)
}

func (s *operationState) buildResult() *lagboundv1.OperationResult {
	if s.result != nil {
		// A node of release 0.5.0 does not set Applied, and skips no operation.
		s.result.Applied = s.result.Applied || s.operation.GetSourceVersion() == 0
		return s.result
	}
	failure := s.failure
	if s.mayBeApplied {
		failure = failure.markUnknown()
	}
	return &lagboundv1.OperationResult{Error: failure.encode()}
}

func (w *writeCall) buildResponse() *lagboundv1.WriteResponse {
	results := make([]*lagboundv1.OperationResult, len(w.operations))
	for index := range w.operations {
		results[index] = w.operations[index].buildResult()
	}
	return &lagboundv1.WriteResponse{Results: results}
}

// writeOne applies one operation, and returns its failure as the error.
func (c *Client) writeOne(
	ctx context.Context, operation *lagboundv1.Operation, key string,
) (*lagboundv1.OperationResult, error) {
	response, err := c.Write(ctx, &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{operation}, IdempotencyKey: key})
	if err != nil {
		return nil, err
	}
	result := response.GetResults()[0]
	if result.GetError() != nil {
		failure := decodeError(result.GetError())
		failure.cause = ctx.Err()
		return nil, failure
	}
	return result, nil
}

// Put creates or replaces a whole record. It is retried like a Write. If Embedding or
// Payload comes from a record that was read without it, the stored value is kept.
// So it is for a put in Write or a Batcher. An empty Embedding is InvalidArgument
// if the record has one, unless ClearEmbedding is set.
func (c *Client) Put(ctx context.Context, request *lagboundv1.PutRequest) (*lagboundv1.PutResponse, error) {
	result, err := c.writeOne(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: request.Id, IfVersion: request.IfVersion,
		Fields: request.Fields, Embedding: request.Embedding, Embeddings: request.Embeddings, Payload: request.Payload,
		ClearEmbedding: request.ClearEmbedding, SourceVersion: request.SourceVersion,
	}, request.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PutResponse{Version: result.GetVersion(), Applied: result.GetApplied()}, nil
}

// Patch changes the named parts of a record, which must exist unless Upsert is set.
// It is retried like a Write.
func (c *Client) Patch(ctx context.Context, request *lagboundv1.PatchRequest) (*lagboundv1.PatchResponse, error) {
	return c.writePatch(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_PATCH, Id: request.Id, IfVersion: request.IfVersion,
		Fields: request.Fields, Embedding: request.Embedding, Embeddings: request.Embeddings, Payload: request.Payload,
		ClearEmbedding: request.ClearEmbedding, ClearPayload: request.ClearPayload,
		Upsert: request.Upsert, ReplaceFields: request.ReplaceFields,
		SourceVersion: request.SourceVersion, Increment: request.Increment,
	}, request.IdempotencyKey)
}

func (c *Client) writePatch(ctx context.Context, patch *lagboundv1.Operation, key string) (*lagboundv1.PatchResponse, error) {
	result, err := c.writeOne(ctx, patch, key)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.PatchResponse{Version: result.GetVersion(), Applied: result.GetApplied(), Fields: result.GetFields()}, nil
}

// Delete removes a record, and succeeds if it is absent. It is retried like a Write.
func (c *Client) Delete(ctx context.Context, request *lagboundv1.DeleteRequest) (*lagboundv1.DeleteResponse, error) {
	result, err := c.writeOne(ctx, &lagboundv1.Operation{
		Op: lagboundv1.OperationKind_OPERATION_KIND_DELETE, Id: request.Id, IfVersion: request.IfVersion,
		SourceVersion: request.SourceVersion,
	}, request.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	return &lagboundv1.DeleteResponse{Version: result.GetVersion(), Found: result.GetFound(), Applied: result.GetApplied()}, nil
}
