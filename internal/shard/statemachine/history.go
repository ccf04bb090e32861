package statemachine

import (
	"cmp"
	"encoding/binary"
	"fmt"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// fullValueBytes bounds the work of a write, since any number of requests may share
// a key. It is part of the format: all replicas must store results alike.
const fullValueBytes = 32 << 10

type resultKey struct {
	generation store.Generation
	key        record.Key
}

// history holds the results that a write's idempotency key has already had. Once a key's value
// in a generation has fullValueBytes, each further result is a value of its own.
type history struct {
	write *Write
	saved savedResults
	// encoded is the value in the open generation, which ends at lastVersion.
	encoded     []byte
	lastVersion uint64
	isChanged   bool
	isFull      bool
	// failures holds the first failure of each id in the write.
	failures map[record.Key]idFailure
}

type idFailure struct {
	cause       *apierror.Error
	isReusedKey bool
}

func (t *transaction) loadHistory(write *Write) (*history, error) {
	h := &history{write: write}
	if len(write.idempotencyKey) == 0 {
		return h, nil
	}
	h.saved.seed, h.saved.idempotencyKey = getSeed(getOpenGeneration(t.state)), write.idempotencyKey
	var value []byte
	for _, generation := range t.state.Generations {
		var err error
		if value, err = h.loadValue(t, resultKey{generation, record.Key(write.idempotencyKey)}); err != nil {
			return nil, err
		}
		h.isFull = len(value) >= fullValueBytes
		for i := 0; h.isFull && i < len(write.operations); i++ {
			if err := h.loadOverflow(t, generation, write.getOperationID(i)); err != nil {
				return nil, err
			}
		}
	}
	if !h.isFull {
		h.encoded = append(make([]byte, 0, len(value)+compactResultBytes*len(write.operations)+8), value...)
	}
	return h, nil
}

// loadValue adds the results under key to saved. The value is valid until the next call.
func (h *history) loadValue(t *transaction, key resultKey) (value []byte, err error) {
	if value = t.results[key]; value == nil {
		if value, err = t.getView().GetResults(key.generation, key.key); err != nil {
			return nil, err
		}
	}
	decodeValue := (*savedResults).decodeValue
	if getSeed(key.generation) != 0 {
		decodeValue = (*savedResults).decodeCompactValue
	}
	if h.lastVersion, err = decodeValue(&h.saved, value, key.generation == getOpenGeneration(t.state)); err != nil {
		return nil, fmt.Errorf("%w: saved results %x: %w", store.ErrCorrupt, key.key, err)
	}
	return value, nil
}

// loadOverflow adds the results of id and its predecessor in a full generation.
func (h *history) loadOverflow(t *transaction, generation store.Generation, id operationID) error {
	keys := append(make([]record.Key, 0, 3), h.getOverflowKey(id, false), h.getOverflowKey(id, true))
	if id.ordinal > 0 {
		keys = append(keys, h.getOverflowKey(operationID{id.key, id.ordinal - 1}, true))
	}
	for _, key := range keys {
		if _, err := h.loadValue(t, resultKey{generation, key}); err != nil {
			return err
		}
	}
	return nil
}

// getOverflowKey returns the key of an operation's result in a full generation.
func (h *history) getOverflowKey(id operationID, isFullForm bool) record.Key {
	key := record.Key(h.write.idempotencyKey)
	binary.BigEndian.PutUint64(key[8:], binary.BigEndian.Uint64(key[8:])^id.getShortID())
	if isFullForm {
		binary.BigEndian.PutUint64(key[:], key.Hash()^binary.BigEndian.Uint64(id.key[8:]))
	}
	return key
}

// applyOnce applies operation i of the write, unless its result is saved.
func (h *history) applyOnce(t *transaction, i int) (outcome, *apierror.Error) {
	write, operation := h.write, &h.write.operations[i]
	earlier := h.failures[operation.Key]
	if len(write.idempotencyKey) == 0 || earlier.isReusedKey {
		return h.applyInOrder(t, operation)
	}
	id := write.getOperationID(i)
	result, isSaved := h.saved.findResult(id)
	if isSaved && earlier.cause != nil {
		return h.applyInOrder(t, operation)
	}
	if failure := h.checkReuse(i); failure != nil {
		h.recordFailure(operation.Key, idFailure{cause: failure, isReusedKey: true})
		return outcome{}, failure
	}
	if result.hasSucceeded() {
		// Every abandoned attempt was sent before this one succeeded, so the retention starts again.
		if write.savesFullResults && !result.isInOpenGeneration {
			h.addResult(t, id, result)
		}
		return result.outcome, nil
	}
	if !isSaved {
		result = savedResult{fingerprint: write.computeFingerprint(i), hasSuccessor: write.hasSuccessor(i)}
	}
	var failure *apierror.Error
	result.outcome, failure = h.applyInOrder(t, operation)
	// The coordinator encodes these operations again with a newer schema, which changes their fingerprints.
	if h.failures[operation.Key].cause == errDroppedEmbedding {
		return result.outcome, failure
	}
	// A retry evaluates a failed operation again. It is saved only so that no other can take its position.
	if failure == nil || write.savesFullResults && !result.isInOpenGeneration && !t.header.DiskFull {
		h.addResult(t, id, result)
	}
	return result.outcome, failure
}

// checkReuse returns an error if the key's first request did not have operation i at its position.
func (h *history) checkReuse(i int) *apierror.Error {
	id, message := h.write.getOperationID(i), ""
	var reason apierror.Reason
	saved, isSaved := h.saved.findResult(id)
	switch {
	case isSaved && saved.fingerprint == h.write.computeFingerprint(i):
	case isSaved && saved.hasSucceeded():
		message = "the idempotency key was already used for a different operation"
		reason = lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED
	case isSaved:
		message = "the idempotency key was already used for a different, failed operation"
		reason = lagboundv1.ErrorReason_ERROR_REASON_KEY_REUSED_AFTER_FAILURE
	case id.ordinal > 0:
		if previous, exists := h.saved.findResult(operationID{id.key, id.ordinal - 1}); exists && !previous.hasSuccessor {
			message = "the idempotency key was already used for fewer operations"
		}
	}
	if message == "" {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "%s on id %q", message, h.write.operations[i].ID).WithReason(reason)
}

// applyInOrder applies operation, unless an earlier one on its id has failed.
func (h *history) applyInOrder(t *transaction, operation *record.Operation) (outcome, *apierror.Error) {
	if cause := h.failures[operation.Key].cause; cause != nil {
		return outcome{}, newEarlierFailureError(operation, cause)
	}
	applied, failure := t.applyOperation(operation)
	if failure != nil {
		h.recordFailure(operation.Key, idFailure{cause: failure})
	}
	return applied, failure
}

func newEarlierFailureError(operation *record.Operation, cause *apierror.Error) *apierror.Error {
	return apierror.New(cause.Code, "an earlier operation on id %q in this batch failed: %s", operation.ID, cause.Message)
}

func (h *history) recordFailure(key record.Key, failure idFailure) {
	if h.failures == nil {
		h.failures = map[record.Key]idFailure{}
	}
	h.failures[key] = failure
}

func (h *history) addResult(t *transaction, id operationID, result savedResult) {
	if h.isFull {
		value, _ := h.appendResult(nil, id, result, 0)
		t.setResults(h.getOverflowKey(id, h.write.savesFullResults), value)
	} else {
		h.encoded, h.lastVersion = h.appendResult(h.encoded, id, result, h.lastVersion)
		h.isChanged = true
	}
}

// appendResult also returns the previousVersion of the next result in value.
func (h *history) appendResult(value []byte, id operationID, result savedResult, previousVersion uint64) ([]byte, uint64) {
	switch {
	case h.saved.seed != 0:
		result.hasSuccessor = result.hasSuccessor || !h.write.savesFullResults
		return result.appendCompactForm(value, h.saved.getHash(id), previousVersion), cmp.Or(result.version, previousVersion)
	// Only the compact form holds a detail. A leader that may log such an operation has logged a seed.
	case h.write.savesFullResults:
		return result.appendFullForm(value, id, previousVersion), result.version
	default:
		return result.appendShortForm(value, id, previousVersion), result.version
	}
}

func (h *history) save(t *transaction) {
	if h.isChanged {
		t.setResults(record.Key(h.write.idempotencyKey), h.encoded)
	}
}

// setResults buffers the value of key in the open generation.
func (t *transaction) setResults(key record.Key, value []byte) {
	t.bufferResults(resultKey{getOpenGeneration(t.state), key}, value)
}

func (t *transaction) bufferResults(key resultKey, value []byte) {
	const entryBytes = 96
	previous, exists := t.results[key]
	if t.resultBytes += cap(value) - cap(previous); !exists {
		t.resultBytes += entryBytes
	}
	t.results[key] = value
}
