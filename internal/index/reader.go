package index

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// A slice of a read tests at most this many rows, in about 50 us.
	walkRowsPerSlice = 4096
	scanRowsPerSlice = 32768
	// A read is costly if a row takes more than maxCheapRowNanoseconds, or if its filter takes as long to compile
	// as more than maxCheapFilterValues. Its slices are shortened to about costlySliceNanoseconds.
	maxCheapRowNanoseconds, maxCheapFilterValues, costlySliceNanoseconds = 12, 512, 500_000
	// A scan whose slices have fewer than minBatchedSliceRows tests single rows instead of batches.
	minBatchedSliceRows = fieldindex.ScanBatchSize / 4
	// A step that cannot be divided may take as long as this many slices. Otherwise the read uses another plan.
	maxSlicesPerStep = 64
	// walkRowNanoseconds converts the cost of a scan to rows of a walk, which are scattered in memory.
	walkRowNanoseconds = 6
	// A read becomes long at this slice. Unlike its duration, the count does not depend on the load.
	longReadSlice = 128
	// The slices of a costly read vary too much for that, so it also becomes long once they total longReadDuration.
	longReadDuration = 10 * time.Millisecond
	// maxRetainedRows bounds a pooled row buffer.
	maxRetainedRows = 2 * walkRowsPerSlice
)

// Scope selects the rows whose key hash is in one of Ranges and whose fields match Filter.
type Scope struct {
	Ranges []record.Range
	Filter record.Filter
	// OnLongRead, if not nil, is called between slices once a read has taken some milliseconds, perhaps by
	// several goroutines. Its error ends the read. A read that has it never waits for the scratch memory of
	// long reads, and returns ErrRepeatAsLong instead.
	OnLongRead func() error
	// IsLong makes a read without OnLongRead reserve the scratch memory of long reads from its start.
	IsLong bool
}

var rowBuffers = sync.Pool{New: func() any { return new([]uint32) }}

// reader enumerates the rows of a scope in slices, between which the writer runs.
type reader struct {
	index   *Index
	ctx     context.Context
	matcher *fieldindex.Matcher
	// rowLimit is the table's row limit when the read began.
	rowLimit int
	// editPosition is the first edit that the reader has not examined.
	editPosition uint64
	// rowMoves starts with the first move after the read began.
	rowMoves *moveLog
	// skippedRows, if not nil, holds the rows created since the read began, and those that a walk has passed on.
	skippedRows *rowSet
	// maxMatchesPerSlice bounds the work of a consumer in one slice.
	maxMatchesPerSlice int
	rows               *[]uint32
	// scratch is what close releases.
	scratch                    scratchReservation
	conditionCount, sliceCount int
	// sieve, if not nil, contains every match that has not been edited since the read began.
	sieve      *rowSieve
	onLongRead func() error
	// rowNanoseconds is the estimated cost of testing and consuming one row.
	rowNanoseconds int
	isCostly       bool
	// costlyDuration sums the slices of a costly read.
	costlyDuration time.Duration
}

// rowConsumer receives matching rows under the lock. It may overwrite them.
type rowConsumer func(rows []uint32)

// openReader returns a reader that holds scratchBytes, and delays Close, until it is closed.
func (x *Index) openReader(ctx context.Context, scope *Scope, scratchBytes int) (*reader, error) {
	scratch, err := x.reserveScratch(ctx, scope, scratchBytes)
	if err != nil {
		return nil, err
	}
	x.lifetime.RLock()
	r := x.newUnlockedReader(ctx)
	r.scratch = scratch
	return r, nil
}

// newUnlockedReader returns a reader for use while another is open. Taking lifetime
// again could deadlock with Close. Call releaseRows instead of close.
func (x *Index) newUnlockedReader(ctx context.Context) *reader {
	return &reader{index: x, ctx: ctx, maxMatchesPerSlice: walkRowsPerSlice / 2, rows: rowBuffers.Get().(*[]uint32)}
}

func (r *reader) close() {
	if r.skippedRows != nil {
		r.index.skippedRows.closeSet(r.skippedRows)
	}
	r.index.lifetime.RUnlock()
	r.index.releaseScratch(r.scratch)
	r.releaseRows()
}

func (r *reader) releaseRows() {
	if cap(*r.rows) <= maxRetainedRows {
		rowBuffers.Put(r.rows)
	}
}

// begin runs the first slice, which compiles scope and calls plan.
func (r *reader) begin(scope Scope, plan func() error) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	x := r.index
	r.onLongRead, r.conditionCount = scope.OnLongRead, len(scope.Filter)
	r.isCostly = scope.hasLargeFilter()
	return r.runShared(func() (err error) {
		r.rowLimit, r.editPosition, r.rowMoves = x.table.GetRowLimit(), x.edits.position, x.rowMoves
		if r.matcher, err = x.table.NewMatcher(scope.Ranges, scope.Filter); err != nil {
			return err
		}
		r.addRowCost(r.matcher.EstimateRowNanoseconds())
		return plan()
	})
}

func (s *Scope) hasLargeFilter() bool {
	// A condition is also tested on a sample of the rows.
	const valuesPerCondition = 64
	valueCount := 0
	s.Filter.VisitConditions(func(condition *record.Condition) { valueCount += valuesPerCondition + condition.CountValues() })
	return valueCount > maxCheapFilterValues
}

// addRowCost shortens the following slices. It must not be called during a scan.
func (r *reader) addRowCost(nanoseconds int) {
	r.rowNanoseconds += nanoseconds
	r.isCostly = r.isCostly || r.rowNanoseconds > maxCheapRowNanoseconds
}

// limitSliceRows lowers rowCount to the rows that fit one slice, which is at least 1.
func (r *reader) limitSliceRows(rowCount int) int {
	return min(rowCount, costlySliceNanoseconds/max(r.rowNanoseconds, 1)+1)
}

// limitStepRows lowers rowCount to the rows that a step may test without releasing the lock.
func (r *reader) limitStepRows(rowCount int) int {
	return min(rowCount, maxSlicesPerStep*r.limitSliceRows(rowCount))
}

func (r *reader) runShared(read func() error) error {
	if !r.isCostly {
		return r.index.runShared(read)
	}
	duration, err := r.index.runCostlySlice(r.ctx, read)
	r.costlyDuration += duration
	return err
}

// markLong charges the read's scratch memory to the long reads, and calls Scope.OnLongRead once.
func (r *reader) markLong() error {
	onLongRead := r.onLongRead
	if onLongRead == nil {
		return nil
	}
	if err := r.index.tryReserveLongScratch(&r.scratch); err != nil {
		return err
	}
	r.onLongRead = nil
	return onLongRead()
}

// runSlice runs step under the lock, with the matcher up to date.
func (r *reader) runSlice(step func()) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.sliceCount++
	if r.sliceCount >= longReadSlice || r.costlyDuration >= longReadDuration {
		if err := r.markLong(); err != nil {
			return err
		}
	}
	return r.runShared(func() error {
		err := r.matcher.Refresh()
		if err == nil {
			step()
		}
		return err
	})
}

// consumeEdits passes on the matching rows that were edited since the last call.
// It reports false if the edit log no longer has them all, or if they are too many for one step.
func (r *reader) consumeEdits(consume rowConsumer) bool {
	return r.consumeLog(&r.index.edits, &r.editPosition, consume)
}

func (r *reader) consumeLog(log *editLog, position *uint64, consume rowConsumer) bool {
	rows, ok := log.appendSince((*r.rows)[:0], *position)
	if !ok || len(rows) > r.limitStepRows(len(rows)) {
		return false
	}
	*r.rows, *position = rows, log.position
	rows = r.filterLiveRows(rows)
	if len(rows) > 0 {
		consume(rows)
	}
	return true
}

// filterLiveRows compacts rows to those that exist and match.
func (r *reader) filterLiveRows(rows []uint32) []uint32 {
	return r.matcher.Filter(slices.DeleteFunc(rows, func(row uint32) bool { return !r.index.table.IsLive(row) }))
}

// scanRows passes on every match exactly once. No edit changes the order of rows, and it follows a compaction's moves.
// A key that is deleted and created again has another row, and may be passed on again.
func (r *reader) scanRows(consume rowConsumer) error { return r.scanRowRange(0, r.rowLimit, consume) }

// scanRowRange is scanRows from row next up to rowLimit. Both are multiples of
// fieldindex.ScanBatchSize, unless rowLimit is the reader's. Scans of two ranges may both pass on a moved row.
func (r *reader) scanRowRange(next, rowLimit int, consume rowConsumer) error {
	sliceRowCount := r.limitSliceRows(scanRowsPerSlice)
	for moves := r.rowMoves; next < rowLimit; {
		err := r.runSlice(func() {
			rows := r.filterLiveRows(moves.appendMovedBelow((*r.rows)[:0], uint32(next), uint32(rowLimit)))
			moves = r.index.rowMoves
			end := min(rowLimit, next+sliceRowCount)
			if first := len(rows); sliceRowCount < minBatchedSliceRows {
				rows = r.index.table.AppendLiveRows(rows, next, end)
				rows, next = rows[:first+len(r.matcher.Filter(rows[first:]))], end
			}
			for ; next < end && len(rows) < r.maxMatchesPerSlice; next += fieldindex.ScanBatchSize {
				rows = r.matcher.AppendMatches(rows, next)
			}
			*r.rows = rows
			consume(rows)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// walkRows passes on every match of walk at least once. It calls consume after at
// most matchesPerCall matches, so that the consumer can end the walk early. It
// gives up, with complete false, after maxLength rows or if it misses edits.
func (r *reader) walkRows(walk *fieldindex.Walk, maxLength, matchesPerCall int, consume rowConsumer) (complete bool, err error) {
	matchesPerCall = min(matchesPerCall, r.maxMatchesPerSlice)
	sliceRowCount := r.limitSliceRows(walkRowsPerSlice)
	for length, hasAllEdits := 0, true; err == nil && hasAllEdits && length < maxLength && !complete; {
		err = r.runSlice(func() {
			hasAllEdits = r.consumeEdits(consume)
			rows := (*r.rows)[:0]
			for end := length + sliceRowCount; length < end && len(rows) < matchesPerCall && !walk.IsDone(); {
				first, readCount := len(rows), 0
				rows, readCount = walk.AppendLeaf(rows, sliceRowCount)
				rows = rows[:first+len(r.matcher.FilterLeaf(walk, r.sieve.filterRows(rows[first:])))]
				length += readCount
			}
			*r.rows = rows
			consume(rows)
			complete = hasAllEdits && walk.IsDone()
		})
	}
	return complete, err
}
