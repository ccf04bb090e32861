package statemachine

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/base/wire"
)

var errTermChanged = apierror.New(apierror.Unavailable, "the leader changed while the write was on its way to the log")

// Write is a client's operations on one shard.
type Write struct {
	// Deadline, unless zero, is the last time at which the leader may propose the write. It is not logged.
	Deadline time.Time
	// LogicalTypes is that of the schema which encoded the operations. The leader logs it in the Header if it is new.
	LogicalTypes record.LogicalTypeTable

	encoded        []byte
	idempotencyKey []byte
	ordinals       []uint32
	operations     []record.Operation
	// ends[i] is the offset in encoded at which operation i ends.
	ends          []int
	weight        uint64
	needsVersion5 bool
	// EnableFullResults sets these.
	savesFullResults bool
	hasSuccessors    []bool
	// hasDeferredDelete means that TakeFirstOperations has omitted a delete. It is not logged.
	hasDeferredDelete bool
}

// NewWrite decodes concatenated operations, and retains its arguments. See
// peerpb.ShardWrite for their meaning.
func NewWrite(encoded, idempotencyKey []byte, ordinals []uint32) (*Write, error) {
	write := &Write{encoded: encoded, idempotencyKey: idempotencyKey, ordinals: ordinals}
	count := 0
	decoder := wire.NewDecoder(encoded)
	for ; decoder.HasMore(); count++ {
		new(record.Operation).Decode(&decoder)
	}
	if decoder.Err() != nil || count == 0 || count > record.MaxBatchSize ||
		len(ordinals) != 0 && len(ordinals) != count || len(idempotencyKey) != 0 && len(idempotencyKey) != record.KeySize {
		return nil, fmt.Errorf("%w: a write has %d operations, %d ordinals and an idempotency key of %d bytes",
			wire.ErrMalformed, count, len(ordinals), len(idempotencyKey))
	}
	write.operations, write.ends = make([]record.Operation, count), make([]int, count)
	decoder = wire.NewDecoder(encoded)
	for i := range write.operations {
		write.operations[i].Decode(&decoder)
		write.ends[i] = len(encoded) - len(decoder.Remaining())
		write.weight += computeWeight(&write.operations[i])
		write.needsVersion5 = write.needsVersion5 || write.operations[i].NeedsVersion5()
	}
	return write, nil
}

// EnableFullResults makes a write with an idempotency key save the full form of results, failures included,
// which requires Version4. See peerpb.ShardWrite for hasSuccessors.
func (w *Write) EnableFullResults(hasSuccessors []bool) {
	w.savesFullResults, w.hasSuccessors = true, hasSuccessors
}

func (w *Write) hasSuccessor(i int) bool { return i < len(w.hasSuccessors) && w.hasSuccessors[i] }

func (w *Write) getOperationID(i int) operationID {
	id := operationID{key: w.operations[i].Key}
	if len(w.ordinals) > 0 {
		id.ordinal = w.ordinals[i]
	}
	return id
}

func (w *Write) computeFingerprint(i int) uint32 {
	return record.ComputeFingerprint(w.sliceEncoded(i, i+1))
}

// sliceEncoded returns the encoding of the operations from start to before end.
func (w *Write) sliceEncoded(start, end int) []byte {
	offset := 0
	if start > 0 {
		offset = w.ends[start-1]
	}
	return w.encoded[offset:w.ends[end-1]]
}

// GetRange returns the smallest range that contains all the keys.
func (w *Write) GetRange() record.Range {
	first := w.operations[0].Key.Hash()
	keyRange := record.Range{First: first, Last: first}
	for i := range w.operations {
		hash := w.operations[i].Key.Hash()
		keyRange.First, keyRange.Last = min(keyRange.First, hash), max(keyRange.Last, hash)
	}
	return keyRange
}

// GetWeight implements Command.
func (w *Write) GetWeight() uint64 { return w.weight }

// GetSize implements Command.
func (w *Write) GetSize() int { return len(w.encoded) + 2*len(w.ordinals) + len(w.hasSuccessors) + 32 }

func (w *Write) getRequiredVersion() uint8 {
	if w.needsVersion5 {
		return Version5
	}
	if w.savesFullResults {
		return Version4
	}
	return 1
}

func (w *Write) appendTo(buffer []byte) []byte {
	if !w.savesFullResults {
		return w.appendOperations(append(buffer, writeKind))
	}
	buffer = binary.AppendUvarint(w.appendOperations(append(buffer, fullResultsWriteKind)), uint64(len(w.hasSuccessors)))
	for _, hasSuccessor := range w.hasSuccessors {
		buffer = wire.AppendBool(buffer, hasSuccessor)
	}
	return buffer
}

func (w *Write) appendOperations(buffer []byte) []byte {
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, w.encoded), w.idempotencyKey)
	buffer = binary.AppendUvarint(buffer, uint64(len(w.ordinals)))
	for _, ordinal := range w.ordinals {
		buffer = binary.AppendUvarint(buffer, uint64(ordinal))
	}
	return buffer
}

func readWrite(decoder *wire.Decoder) *Write {
	encoded, idempotencyKey := decoder.ReadBytes(), decoder.ReadBytes()
	ordinals := make([]uint32, decoder.ReadCount())
	for i := range ordinals {
		ordinals[i] = uint32(decoder.ReadUvarint())
	}
	write, err := NewWrite(encoded, idempotencyKey, ordinals)
	if err != nil {
		decoder.Fail()
	}
	return write
}

func readFullResultsWrite(decoder *wire.Decoder) *Write {
	write := readWrite(decoder)
	hasSuccessors := make([]bool, decoder.ReadCount())
	for i := range hasSuccessors {
		hasSuccessors[i] = decoder.ReadBool()
	}
	if write != nil {
		write.EnableFullResults(hasSuccessors)
	}
	return write
}

func (w *Write) applyTo(t *transaction) (Result, error) {
	if !t.state.Range.Covers(w.GetRange()) {
		return Result{OutOfRange: true}, nil
	}
	history, err := t.loadHistory(w)
	if err != nil {
		return Result{}, err
	}
	result := Result{Versions: make([]uint64, len(w.operations)), Found: make([]bool, len(w.operations))}
	// Another leader may have expired the saved results since this one checked Deadline.
	isOutdated := w.savesFullResults && t.entryTerm > t.header.Term+1
	for i := range w.operations {
		operation := &w.operations[i]
		if t.isEntryFull() {
			result.Errors = append(result.Errors, OperationError{Index: i, Error: errDeferred})
			continue
		}
		if isOutdated {
			result.Errors = append(result.Errors, OperationError{Index: i, Error: errTermChanged})
			continue
		}
		if err := t.prepareOperation(operation); err != nil {
			return Result{}, err
		}
		applied, failure := history.applyOnce(t, i)
		// Stamps reveal this when the store opens, unless 0.3.0 wrote its files.
		if applied.version > t.state.Version {
			return Result{}, fmt.Errorf("%w: a saved result has version %d, and shard %d is at version %d",
				safefile.ErrMixedFiles, applied.version, t.state.ID, t.state.Version)
		}
		if failure != nil {
			result.Errors = append(result.Errors, OperationError{Index: i, Error: failure})
		}
		result.Versions[i], result.Found[i] = applied.version, applied.found
		if applied.hasDetail() {
			result.Details = slices.Grow(result.Details, len(w.operations)-i)
			result.Details = append(result.Details, OperationDetail{i, applied.isSkipped, applied.incremented})
		}
	}
	history.save(t)
	return result, nil
}

func computeWeight(operation *record.Operation) uint64 {
	weight := admission.ComputeWeight(operation.Kind == record.Delete, len(operation.Embedding) > 0,
		len(operation.Fields)+len(operation.Increments))
	weight += admission.ComputePartsWeight(operation.Parts)
	for _, value := range operation.Fields.All() {
		if value.Type == record.KeywordList {
			weight += admission.ComputeListWeight(value.CountElements())
		}
	}
	return weight
}
