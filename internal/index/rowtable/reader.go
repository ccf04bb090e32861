package rowtable

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// WalkRowsPerSlice is the most rows that a slice of a walk tests, in about 50 us.
	WalkRowsPerSlice = 4096
	// ScanRowsPerSlice is the same for a scan.
	ScanRowsPerSlice = 32768
	// A read is costly if a row takes more than maxCheapRowNanoseconds, or if its filter takes as long to compile
	// as more than maxCheapFilterValues. Its slices are shortened to about costlySliceNanoseconds.
	maxCheapRowNanoseconds, maxCheapFilterValues, costlySliceNanoseconds = 12, 512, 500_000
	// A scan whose slices have fewer than minBatchedSliceRows tests single rows instead of batches.
	minBatchedSliceRows = fieldindex.ScanBatchSize / 4
	// MaxSlicesPerStep bounds a step that cannot be divided. If it would take longer, the read uses another plan.
	MaxSlicesPerStep = 64
	// WalkRowNanoseconds converts the cost of a scan to rows of a walk, which are scattered in memory.
	WalkRowNanoseconds = 6
	// LongReadSlice is the slice at which a read becomes long. Unlike a duration, it does not depend on the load.
	LongReadSlice = 128
	// The slices of a costly read vary too much for that, so it also becomes long once they total longReadDuration.
	longReadDuration = 10 * time.Millisecond
	// maxRetainedRows bounds a pooled row buffer.
	maxRetainedRows = 2 * WalkRowsPerSlice
)

// Scope selects the rows whose key hash is in one of Ranges and whose fields match Filter.
type Scope struct {
	Ranges []record.Range
	Filter record.Filter
	// Restrictions are further conditions, which components evaluate.
	Restrictions []Restriction
	// Sample, unless it is 0, is a further condition, for a count or facets.
	Sample fieldindex.Sample
	// Boosts multiply the scores of a search, and select nothing.
	Boosts boost.List
	// Profile may be nil.
	Profile *Profile
	// OnLongRead, if not nil, is called between slices once a read has taken some milliseconds, perhaps by
	// several goroutines. Its error ends the read. A read that has it never waits for the scratch memory of
	// long reads, and returns ErrRepeatAsLong instead.
	OnLongRead func() error
	// IsLong makes a read without OnLongRead reserve the scratch memory of long reads from its start.
	IsLong bool
	// Progress, if not nil, makes the consecutive reads of one request become long together.
	Progress *Progress
}

// Progress sums the slices after the first of each closed Reader, and the duration of the costly ones.
type Progress struct{ sliceCount, costlyNanoseconds atomic.Int64 }

var rowBuffers = sync.Pool{New: func() any { return new([]uint32) }}

// Reader enumerates the rows of a scope in slices, between which the writer runs.
type Reader struct {
	// Matcher is the compiled scope, from Begin on. It is valid only within a slice.
	Matcher *fieldindex.Matcher
	// Booster is nil for a scope without Boosts, and otherwise valid like Matcher.
	Booster *Booster
	// Rows is a pooled buffer, which the reader's methods overwrite.
	Rows *[]uint32

	table        *Table
	ctx          context.Context
	restrictions []RestrictionReader
	sample       fieldindex.Sample
	profile      *Profile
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
	// scratch is what Close releases.
	scratch                    ScratchReservation
	conditionCount, sliceCount int
	// sieve, if not nil, contains every match that has not been edited since the read began.
	sieve      *rowSieve
	onLongRead func() error
	// rowNanoseconds is the estimated cost of testing and consuming one row.
	rowNanoseconds int
	isCostly       bool
	// costlyDuration sums the slices of a costly read.
	costlyDuration time.Duration
	// progress may be nil.
	progress *Progress
}

// RowConsumer receives matching rows under the lock. It may overwrite them.
type RowConsumer func(rows []uint32)

// OpenReader returns a reader that holds scratchBytes, and delays Close, until it is closed.
func (t *Table) OpenReader(ctx context.Context, scope *Scope, scratchBytes int) (*Reader, error) {
	scratch, err := t.ReserveScratch(ctx, scope, scratchBytes)
	if err != nil {
		return nil, err
	}
	r := t.OpenUnchargedReader(ctx)
	r.scratch = scratch
	return r, nil
}

// OpenUnchargedReader is OpenReader for a caller that has called ReserveScratch itself.
func (t *Table) OpenUnchargedReader(ctx context.Context) *Reader {
	t.lifetime.RLock()
	return t.newUnlockedReader(ctx)
}

// newUnlockedReader returns a reader for use while another is open. Taking lifetime
// again could deadlock with Close. Call releaseRows instead of Close.
func (t *Table) newUnlockedReader(ctx context.Context) *Reader {
	return &Reader{table: t, ctx: ctx, maxMatchesPerSlice: WalkRowsPerSlice / 2, Rows: rowBuffers.Get().(*[]uint32)}
}

// Close ends the read, and releases its scratch memory.
func (r *Reader) Close() {
	if r.skippedRows != nil {
		r.table.skippedRows.closeSet(r.skippedRows)
	}
	if r.progress != nil {
		r.progress.sliceCount.Add(int64(max(0, r.sliceCount-1)))
		r.progress.costlyNanoseconds.Add(int64(r.costlyDuration))
	}
	r.table.lifetime.RUnlock()
	r.table.ReleaseScratch(r.scratch)
	r.releaseRows()
}

func (r *Reader) releaseRows() {
	r.closeRestrictions()
	if cap(*r.Rows) <= maxRetainedRows {
		rowBuffers.Put(r.Rows)
	}
}

// Begin runs the first slice, which compiles scope and calls plan.
func (r *Reader) Begin(scope Scope, plan func() error) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	t := r.table
	r.onLongRead, r.progress, r.conditionCount = scope.OnLongRead, scope.Progress, len(scope.Filter)
	r.isCostly, r.sample, r.profile = scope.hasLargeFilter(), scope.Sample, scope.Profile
	return r.runShared(func() (err error) {
		r.rowLimit, r.editPosition, r.rowMoves = t.Columns.GetRowLimit(), t.Edits.position, t.rowMoves
		if r.Matcher, err = t.Columns.NewMatcher(scope.Ranges, scope.Filter); err != nil {
			return err
		}
		r.Matcher.SetSample(scope.Sample)
		if err := r.openRestrictions(scope.Restrictions); err != nil {
			return err
		}
		if err := r.openBooster(scope.Boosts); err != nil {
			return err
		}
		r.AddRowCost(r.Matcher.EstimateRowNanoseconds())
		return plan()
	})
}

func (s *Scope) hasLargeFilter() bool {
	// A condition is also tested on a sample of the rows.
	const valuesPerCondition = 64
	valueCount := 0
	countValues := func(condition *record.Condition) { valueCount += valuesPerCondition + condition.CountValues() }
	s.Filter.VisitConditions(countValues)
	s.Boosts.ListConditions().VisitConditions(countValues)
	return valueCount > maxCheapFilterValues
}

// AddRowCost shortens the following slices. It must not be called during a scan.
func (r *Reader) AddRowCost(nanoseconds int) {
	r.rowNanoseconds += nanoseconds
	r.isCostly = r.isCostly || r.rowNanoseconds > maxCheapRowNanoseconds
}

// LimitMatchesPerSlice makes a slice end once it has about matchCount rows for its consumer.
func (r *Reader) LimitMatchesPerSlice(matchCount int) {
	r.maxMatchesPerSlice = min(r.maxMatchesPerSlice, matchCount)
}

// LimitSliceRows lowers rowCount to the rows that fit one slice, which is at least 1.
func (r *Reader) LimitSliceRows(rowCount int) int {
	return min(rowCount, costlySliceNanoseconds/max(r.rowNanoseconds, 1)+1)
}

// LimitStepRows lowers rowCount to the rows that a step may test without releasing the lock.
func (r *Reader) LimitStepRows(rowCount int) int {
	return min(rowCount, MaxSlicesPerStep*r.LimitSliceRows(rowCount))
}

func (r *Reader) runShared(read func() error) error {
	if !r.isCostly {
		return r.table.RunShared(read)
	}
	duration, err := r.table.runCostlySlice(r.ctx, read)
	r.costlyDuration += duration
	return err
}

// MarkLong charges the read's scratch memory to the long reads, and calls Scope.OnLongRead once.
func (r *Reader) MarkLong() error {
	onLongRead := r.onLongRead
	if onLongRead == nil {
		return nil
	}
	if err := r.table.tryReserveLongScratch(&r.scratch); err != nil {
		return err
	}
	r.onLongRead = nil
	return onLongRead()
}

func (r *Reader) isLong() bool {
	sliceCount, duration := r.sliceCount, r.costlyDuration
	if r.progress != nil {
		sliceCount += int(r.progress.sliceCount.Load())
		duration += time.Duration(r.progress.costlyNanoseconds.Load())
	}
	return sliceCount >= LongReadSlice || duration >= longReadDuration
}

// RunSlice runs step under the lock, with the matcher up to date.
func (r *Reader) RunSlice(step func()) error {
	if err := r.ctx.Err(); err != nil {
		return err
	}
	r.sliceCount++
	if r.isLong() {
		if err := r.MarkLong(); err != nil {
			return err
		}
	}
	return r.runShared(func() error {
		err := cmp.Or(r.Matcher.Refresh(), r.Booster.refreshMatchers())
		if err == nil {
			step()
		}
		return err
	})
}

// ConsumeEdits passes on the matching rows that were edited since the last call.
// It reports false if the edit log no longer has them all, or if they are too many for one step.
func (r *Reader) ConsumeEdits(consume RowConsumer) bool {
	return r.ConsumeLog(&r.table.Edits, &r.editPosition, consume)
}

// ConsumeLog is ConsumeEdits for the rows of log from position on. It advances position.
func (r *Reader) ConsumeLog(log *EditLog, position *uint64, consume RowConsumer) bool {
	rows, ok := log.appendSince((*r.Rows)[:0], *position)
	if !ok || len(rows) > r.LimitStepRows(len(rows)) {
		return false
	}
	*r.Rows, *position = rows, log.position
	rows = r.filterLiveRows(rows)
	if len(rows) > 0 {
		consume(rows)
	}
	return true
}

// filterLiveRows compacts rows to those that exist and match.
func (r *Reader) filterLiveRows(rows []uint32) []uint32 {
	return r.Matcher.Filter(slices.DeleteFunc(rows, func(row uint32) bool { return !r.table.Columns.IsLive(row) }))
}

// ScanRows passes on every match exactly once. No edit changes the order of rows, and it follows a compaction's moves.
// A key that is deleted and created again has another row, and may be passed on again.
func (r *Reader) ScanRows(consume RowConsumer) error { return r.ScanRowRange(0, r.rowLimit, consume) }

// ScanRowRange is ScanRows from row next up to rowLimit. Both are multiples of
// fieldindex.ScanBatchSize, unless rowLimit is the reader's. Scans of two ranges may both pass on a moved row.
func (r *Reader) ScanRowRange(next, rowLimit int, consume RowConsumer) error {
	return r.scanRowRange(next, rowLimit, consume, nil)
}

// SelectionConsumer receives matching rows under the lock. It returns how many of them it has handled one by one.
type SelectionConsumer func(*fieldindex.Selection) (handledCount int)

// scanRowRange passes the batches that need no test of single rows to consumeSelection, unless that is nil.
func (r *Reader) scanRowRange(next, rowLimit int, consume RowConsumer, consumeSelection SelectionConsumer) error {
	var selection *fieldindex.Selection
	if consumeSelection != nil {
		selection = &fieldindex.Selection{}
	}
	r.profile.AddPlan("column scan")
	r.profile.AddWork("rows_scanned", rowLimit-next)
	sliceRowCount := r.LimitSliceRows(ScanRowsPerSlice)
	for moves := r.rowMoves; next < rowLimit; {
		err := r.RunSlice(func() {
			rows := r.filterLiveRows(moves.appendMovedBelow((*r.Rows)[:0], uint32(next), uint32(rowLimit)))
			moves = r.table.rowMoves
			end := min(rowLimit, next+sliceRowCount)
			if first := len(rows); sliceRowCount < minBatchedSliceRows {
				rows = r.table.Columns.AppendLiveRows(rows, next, end)
				rows, next = rows[:first+len(r.Matcher.Filter(rows[first:]))], end
			}
			for handledCount := 0; next < end && len(rows)+handledCount < r.maxMatchesPerSlice; next += fieldindex.ScanBatchSize {
				if selection != nil && next+fieldindex.ScanBatchSize <= rowLimit && r.Matcher.SelectMatches(selection, next) {
					handledCount += consumeSelection(selection)
				} else {
					rows = r.Matcher.AppendMatches(rows, next)
				}
			}
			*r.Rows = rows
			consume(rows)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// WalkRows passes on every match of walk at least once. It calls consume after at
// most matchesPerCall matches, so that the consumer can end the walk early. It
// gives up, with complete false, after maxLength rows or if it misses edits.
func (r *Reader) WalkRows(
	walk *fieldindex.Walk, maxLength, matchesPerCall int, consume RowConsumer,
) (complete bool, err error) {
	r.profile.AddPlan("index walk")
	matchesPerCall = min(matchesPerCall, r.maxMatchesPerSlice)
	sliceRowCount := r.LimitSliceRows(WalkRowsPerSlice)
	for length, hasAllEdits := 0, true; err == nil && hasAllEdits && length < maxLength && !complete; {
		err = r.RunSlice(func() {
			hasAllEdits = r.ConsumeEdits(consume)
			rows, start := (*r.Rows)[:0], length
			for end := length + sliceRowCount; length < end && len(rows) < matchesPerCall && !walk.IsDone(); {
				first, readCount := len(rows), 0
				rows, readCount = walk.AppendLeaf(rows, sliceRowCount)
				rows = rows[:first+len(r.Matcher.FilterLeaf(walk, r.sieve.filterRows(rows[first:])))]
				length += readCount
			}
			*r.Rows = rows
			r.profile.AddWork("rows_tested", length-start)
			consume(rows)
			complete = hasAllEdits && walk.IsDone()
		})
	}
	return complete, err
}
