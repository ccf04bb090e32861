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

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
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
	// updates has one element for each valid row.
	updates    []*update
	rejections []Rejection
	rowCount   int64
	end        inputMark
	fraction   float64
	// mayBeTruncated is that of the batch's only row.
	mayBeTruncated bool
	// round is the number of the current round. See selectRound.
	round int
	// sentAt precedes every attempt, of any run, whose outcome is unknown.
	sentAt time.Time

	// done is closed once the round has ended, with err set if it is incomplete.
	done chan struct{}
	err  error
}

// inputMark identifies a prefix of the input.
type inputMark struct {
	RowCount int64  `json:"row_count"`
	Position int64  `json:"position"`
	Digest   []byte `json:"digest"`
}

// batchReader validates rows as a node does.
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
	result := &batch{}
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
		r.queuedRows = slices.Delete(r.queuedRows, 0, 1)
		result.mayBeTruncated = row.mayBeTruncated
		result.rowCount++
		result.end.Position = row.Position
		r.encoded = binary.AppendVarint(r.encoded[:0], row.Position)
		var corrected *lagboundv1.Operation
		if row.Err == nil {
			corrected, row.Err = r.encodeRow(row.Row)
		}
		r.digest.Write(r.encoded)
		if row.Err != nil {
			result.rejections = append(result.rejections, Rejection{
				row.Position, apierror.From(row.Err, apierror.InvalidArgument).Message,
			})
			continue
		}
		added := &update{operation: corrected, position: row.Position, outcome: outcomeNotApplied}
		if corrected != row.Operation {
			added.uncorrected = row.Operation
		}
		if r.input.mergesPayload {
			added.payloadMembers = row.Operation.Payload
		}
		result.updates = append(result.updates, added)
	}
	r.rowCount += result.rowCount
	result.end.RowCount, result.end.Digest, result.fraction = r.rowCount, r.digest.Sum(nil), r.input.getFraction(r.rowCount)
	return result
}

// encodeRow validates row, appends it to r.encoded, and returns the operation to send. The digest in checkpoints and
// idempotency keys is the same in every release, so it covers the uncorrected operation if that is valid.
func (r *batchReader) encodeRow(row rowformat.Row) (corrected *lagboundv1.Operation, err error) {
	corrected = request.CorrectEmbeddings(r.schema, row.Operation, row.Corrections)
	if r.encoded, err = r.encoder.Append(r.encoded, r.schema, record.Key{}, row.Operation); err != nil && corrected != row.Operation {
		r.encoded, err = r.encoder.Append(r.encoded, r.schema, record.Key{}, corrected)
	}
	return corrected, err
}

// countSkippedRows returns the number of rows that their source version has kept from applying.
func (b *batch) countSkippedRows() (count int64) {
	for _, finished := range b.updates {
		if finished.outcome == outcomeSkipped {
			count++
		}
	}
	return count
}

// selectRound marks the updates that are sent under the next idempotency key, and reports whether there are any.
//
// A node applies the operations on one id in order, and refuses those after one that fails. So a round has the next
// rows of each id, and the rows after a rejected one wait for another round. The checkpoint is saved between rounds,
// because a repeat of the rejected row could succeed after them. Updates with an unknown outcome repeat their round.
func (b *batch) selectRound() (hasUpdate bool) {
	isRepeat := slices.ContainsFunc(b.updates, (*update).isUnknown)
	previousByID := make(map[string]*update, len(b.updates))
	for _, pending := range b.updates {
		if pending.isInRound = false; pending.isFinished() || isRepeat && !pending.isUnknown() {
			continue
		}
		previous := previousByID[pending.operation.Id]
		pending.isInRound = previous == nil || previous.isInRound && canShareRound(previous, pending)
		previousByID[pending.operation.Id], hasUpdate = pending, true
	}
	return hasUpdate
}

// canShareRound is false for a merge that combineMerges cannot take. With source versions, the result of a combined
// update would not tell which rows were skipped. It also separates rows with and without a source version, whose
// unknown outcomes resolveUnknown settles differently.
func canShareRound(earlier, later *update) bool {
	isVersioned := earlier.operation.SourceVersion != nil
	canCombine := !isVersioned && !earlier.needsSeparateRounds && !later.needsSeparateRounds
	return isVersioned == (later.operation.SourceVersion != nil) && (canCombine || !earlier.isMerge() && !later.isMerge())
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
