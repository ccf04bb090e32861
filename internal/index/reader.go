package index

import (
	"context"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// A slice of a read tests at most this many rows, in about 50 us.
	walkRowsPerSlice = 4096
	scanRowsPerSlice = 32768
	// walkRowNanoseconds converts the cost of a scan to rows of a walk, which are scattered in memory.
	walkRowNanoseconds = 6
	// A read becomes long at this slice. Unlike its duration, the count does not depend on the load.
	longReadSlice = 128
	// maxRetainedRows bounds a pooled row buffer.
	maxRetainedRows = 2 * walkRowsPerSlice
)

// Scope selects the rows whose key hash is in one of Ranges and whose fields match Filter.
type Scope struct {
	Ranges []record.Range
	Filter record.Filter
	// OnLongRead, if not nil, is called between slices once a read has taken some milliseconds, perhaps by
	// several goroutines. Its error ends the read.
	OnLongRead func() error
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
	// reservedBytes is what close releases to Config.ScanBudget.
	reservedBytes              int64
	conditionCount, sliceCount int
	// sieve, if not nil, contains every match that has not been edited since the read began.
	sieve      *rowSieve
	onLongRead func() error
}

// rowConsumer receives matching rows under the lock. It may overwrite them.
type rowConsumer func(rows []uint32)

// openReader returns a reader that holds scratchBytes, and delays Close, until it is closed.
func (x *Index) openReader(ctx context.Context, scratchBytes int) (*reader, error) {
	reservedBytes, err := x.reserveScratch(ctx, scratchBytes)
	if err != nil {
		return nil, err
	}
	x.lifetime.RLock()
	r := x.newUnlockedReader(ctx)
	r.reservedBytes = reservedBytes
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
	r.index.config.ScanBudget.Release(r.reservedBytes)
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
	return x.runShared(func() (err error) {
		r.rowLimit, r.editPosition, r.rowMoves = x.table.GetRowLimit(), x.edits.position, x.rowMoves
		if r.matcher, err = x.table.NewMatcher(scope.Ranges, scope.Filter); err != nil {
			return err
		}
		return plan()
	})
}

// runSlice runs step under the lock, with the matcher up to date.
func (r *reader) runSlice(step func()) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.sliceCount++
	if r.sliceCount == longReadSlice && r.onLongRead != nil {
		if err := r.onLongRead(); err != nil {
			return err
		}
	}
	return r.index.runShared(func() error {
		err := r.matcher.Refresh()
		if err == nil {
			step()
		}
		return err
	})
}

// consumeEdits passes on the matching rows that were edited since the last call.
// It reports false if the edit log no longer has them all.
func (r *reader) consumeEdits(consume rowConsumer) bool {
	return r.consumeLog(&r.index.edits, &r.editPosition, consume)
}

func (r *reader) consumeLog(log *editLog, position *uint64, consume rowConsumer) bool {
	rows, ok := log.appendSince((*r.rows)[:0], *position)
	if !ok {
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
	for moves := r.rowMoves; next < rowLimit; {
		err := r.runSlice(func() {
			rows := r.filterLiveRows(moves.appendMovedBelow((*r.rows)[:0], uint32(next), uint32(rowLimit)))
			moves = r.index.rowMoves
			for end := min(rowLimit, next+scanRowsPerSlice); next < end && len(rows) < r.maxMatchesPerSlice; next += fieldindex.ScanBatchSize {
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
	for length, hasAllEdits := 0, true; err == nil && hasAllEdits && length < maxLength && !complete; {
		err = r.runSlice(func() {
			hasAllEdits = r.consumeEdits(consume)
			rows := (*r.rows)[:0]
			for end := length + walkRowsPerSlice; length < end && len(rows) < matchesPerCall && !walk.IsDone(); {
				first, readCount := len(rows), 0
				rows, readCount = walk.AppendLeaf(rows)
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
