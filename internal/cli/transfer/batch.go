package transfer

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
	"github.com/lagbound/lagbound/internal/coordinator/request"
)

// maxBatchBytes keeps several batches within a small node's request memory.
const maxBatchBytes = 1 << 20

// Rejection is a row that was not imported.
type Rejection struct {
	// Position is a rowformat.Row's.
	Position int64
	Cause    string
}

// batch is a run of consecutive rows. A resumed import builds the batches that its checkpoint lists again.
type batch struct {
	// updates has one element for each id.
	updates    []*update
	rejections []Rejection
	rowCount   int64
	// skippedCount counts the rows whose source version is not above that of an earlier row in the batch.
	skippedCount int64
	end          inputMark
	fraction     float64
	// mayBeTruncated is that of the batch's only row.
	mayBeTruncated bool
	// firstDigest and firstID are those of the input's first row. Only the first batch has them. An invalid row has no id.
	firstDigest []byte
	firstID     string
	// firstSourceDigest is Input.hashFirstRowSource.
	firstSourceDigest []byte
	// sentAt precedes every attempt, of any run, whose outcome is unknown.
	sentAt time.Time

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
	// boundaries holds the row counts at which a batch must end.
	boundaries map[int64]bool
	queuedRows []inputRow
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
	updatesByID := make(map[string]*update, record.MaxBatchSize)
	for byteCount := 0; result.rowCount < record.MaxBatchSize && byteCount < maxBatchBytes; byteCount += len(r.encoded) {
		if result.rowCount > 0 && r.boundaries[r.rowCount+result.rowCount] {
			break
		}
		row := r.peekRow()
		if errors.Is(row.Err, rowformat.ErrUnconfirmedSchema) {
			row.readError = row.Err
		}
		if r.err = row.readError; r.err != nil || row.mayBeTruncated && result.rowCount > 0 {
			break
		}
		earlier := updatesByID[row.Operation.GetId()]
		if earlier != nil && row.Err == nil && !canCombine(earlier.operation, row.Operation, r.input.mergesPayload) {
			break
		}
		r.queuedRows = slices.Delete(r.queuedRows, 0, 1)
		result.mayBeTruncated = row.mayBeTruncated
		result.rowCount++
		result.end.Position = row.Position
		r.encoded = binary.AppendVarint(r.encoded[:0], row.Position)
		if row.Err == nil {
			r.encoded, row.Err = r.encoder.Append(r.encoded, r.schema, record.Key{}, row.Operation)
		}
		r.digest.Write(r.encoded)
		if r.rowCount+result.rowCount == 1 {
			result.firstDigest, result.firstSourceDigest = r.digest.Sum(nil), r.input.hashFirstRowSource(row.Position)
			if row.Err == nil {
				result.firstID = row.Operation.Id
			}
		}
		switch {
		case row.Err != nil:
			result.rejections = append(result.rejections, Rejection{
				row.Position, apierror.From(row.Err, apierror.InvalidArgument).Message,
			})
		case earlier != nil && isOutdated(earlier.operation, row.Operation):
			result.skippedCount++
		case earlier != nil:
			earlier.operation = combineOperations(earlier.operation, row.Operation, r.input.mergesPayload)
			earlier.positions = append(earlier.positions, row.Position)
		default:
			added := &update{operation: row.Operation, positions: []int64{row.Position}, outcome: outcomeNotApplied}
			updatesByID[row.Operation.Id], result.updates = added, append(result.updates, added)
		}
	}
	if r.input.mergesPayload {
		for _, combined := range result.updates {
			combined.payloadMembers = combined.operation.Payload
		}
	}
	r.rowCount += result.rowCount
	result.end.RowCount, result.end.Digest, result.fraction = r.rowCount, r.digest.Sum(nil), r.input.getFraction(r.rowCount)
	return result
}

// countSkippedRows returns the number of rows that their source version has kept from applying.
func (b *batch) countSkippedRows() int64 {
	count := b.skippedCount
	for _, finished := range b.updates {
		if finished.isSkipped {
			count += int64(len(finished.positions))
		}
	}
	return count
}

func (b *batch) countEarlierRows() int64 { return b.end.RowCount - b.rowCount }

func (b *batch) isFailed() bool {
	select {
	case <-b.done:
		return b.err != nil
	default:
		return false
	}
}
