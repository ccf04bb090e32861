package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/apierror"
	"github.com/lagbound/lagbound/internal/record"
	"github.com/lagbound/lagbound/internal/request"
)

// maxBatchBytes keeps several batches within a small node's request memory.
const maxBatchBytes = 1 << 20

// Rejection is a row that was not imported.
type Rejection struct {
	// Position is a rowformat.Row's.
	Position int64
	Cause    string
}

// batch is a run of consecutive rows. Its boundaries depend only on the input, so
// a resumed import builds the same batches.
type batch struct {
	// operations holds the last valid row of each id, since a put replaces the whole
	// record, and positions holds the position of each.
	operations []*lagboundv1.Operation
	positions  []int64
	rejections []Rejection
	rowCount   int64
	end        inputMark
	fraction   float64

	// done is closed once the write has ended, with err set if it is incomplete.
	done chan struct{}
	err  error
}

// inputMark identifies a prefix of the input.
type inputMark struct {
	RowCount int64  `json:"row_count"`
	Position int64  `json:"position"`
	Digest   []byte `json:"digest"`
}

// batchReader validates rows as a node does, so that an invalid row never displaces a valid one.
type batchReader struct {
	input    *Input
	schema   *record.Schema
	encoder  request.OperationEncoder
	encoded  []byte
	digest   hash.Hash
	rowCount int64
	// err is set once the input has ended, and is io.EOF after its last row.
	err error
}

// streamBatches reads in the background until the input or ctx ends. r.err is
// final once the channel is closed.
func (r *batchReader) streamBatches(ctx context.Context) <-chan *batch {
	batches := make(chan *batch, 1)
	r.digest = sha256.New()
	go func() {
		defer close(batches)
		for r.err == nil {
			// The rows before a read error form no batch: a retry must see the same boundaries.
			if next := r.readBatch(); next.rowCount > 0 && (r.err == nil || errors.Is(r.err, io.EOF)) {
				select {
				case batches <- next:
				case <-ctx.Done():
					r.err = ctx.Err()
				}
			}
		}
	}()
	return batches
}

func (r *batchReader) readBatch() *batch {
	result := &batch{done: make(chan struct{})}
	indexByID := make(map[string]int, record.MaxBatchSize)
	for byteCount := 0; result.rowCount < record.MaxBatchSize && byteCount < maxBatchBytes; byteCount += len(r.encoded) {
		row, err := r.input.rows.ReadRow()
		if r.err = err; err != nil {
			break
		}
		result.rowCount++
		result.end.Position = row.Position
		r.encoded = binary.AppendVarint(r.encoded[:0], row.Position)
		if row.Err == nil {
			r.encoded, row.Err = r.encoder.Append(r.encoded, r.schema, record.Key{}, row.Operation)
		}
		r.digest.Write(r.encoded)
		if row.Err != nil {
			result.rejections = append(result.rejections, Rejection{row.Position, apierror.From(row.Err, apierror.InvalidArgument).Message})
		} else if index, exists := indexByID[row.Operation.Id]; exists {
			result.operations[index], result.positions[index] = row.Operation, row.Position
		} else {
			indexByID[row.Operation.Id] = len(result.operations)
			result.operations, result.positions = append(result.operations, row.Operation), append(result.positions, row.Position)
		}
	}
	r.rowCount += result.rowCount
	result.end.RowCount, result.end.Digest, result.fraction = r.rowCount, r.digest.Sum(nil), r.input.getFraction(r.rowCount)
	return result
}

// writeOperations repeats the write while the cluster makes progress or is merely
// overloaded. Each call to Write already backs off as the cluster requests.
func (b *batch) writeOperations(ctx context.Context, cluster Cluster, idempotencyKey string) error {
	operations, positions := b.operations, b.positions
	for len(operations) > 0 {
		response, err := cluster.Write(ctx, &lagboundv1.WriteRequest{Operations: operations, IdempotencyKey: idempotencyKey, Elastic: true})
		if err != nil {
			return err
		}
		var retriedOperations []*lagboundv1.Operation
		var retriedPositions []int64
		var lastFailure error
		for index, result := range response.GetResults() {
			switch failure := result.GetError(); {
			case failure == nil:
				continue
			case failure.GetCode() == client.InvalidArgument:
				b.rejections = append(b.rejections, Rejection{positions[index], failure.GetMessage()})
				continue
			case failure.GetCode() == client.Unavailable || failure.GetCode() == client.OutcomeUnknown:
				lastFailure = client.GetResultError(result)
			case failure.GetCode() != client.Overloaded:
				return client.GetResultError(result)
			}
			retriedOperations, retriedPositions = append(retriedOperations, operations[index]), append(retriedPositions, positions[index])
		}
		if len(retriedOperations) > 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if len(retriedOperations) == len(operations) && lastFailure != nil {
			return lastFailure
		}
		operations, positions = retriedOperations, retriedPositions
	}
	return nil
}

func (b *batch) isFailed() bool {
	select {
	case <-b.done:
		return b.err != nil
	default:
		return false
	}
}
