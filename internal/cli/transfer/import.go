package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
)

// stopTimeout is how long an import that stops early waits for the outcomes of its writes.
const stopTimeout = 2 * time.Second

// ImportConfig configures Import. The callbacks, of which only OnComplete may be nil, run on the caller's goroutine.
type ImportConfig struct {
	Cluster  Cluster
	Schema   *record.Schema
	Identity SchemaIdentity
	Input    *Input
	// CheckpointPath is empty for an import that cannot be resumed.
	CheckpointPath string
	// Resume continues from the checkpoint if there is one.
	Resume bool
	// DryRun validates the rows and writes none.
	DryRun bool
	// Concurrency is the most batches in flight, at least 1.
	Concurrency int
	// MaxRejections stops the run after the batch that exceeds it. 0 applies no limit.
	MaxRejections   int64
	UncertainPolicy UncertainPolicy
	// Timeout is how long a batch may make no progress. The call that is running then ends first.
	Timeout time.Duration
	// OnRejection receives rejected rows in input order.
	OnRejection func(Rejection)
	// OnProgress receives the rows finished so far, and their share of the input or 0.
	OnProgress func(rowCount int64, fraction float64)
	// OnComplete reports the summary after the last row. Unless it succeeds, no row was rejected
	// and the input is no stream, the checkpoint stays, so that a resumed run repeats no row.
	OnComplete func(ImportSummary) error
}

// ImportSummary accounts for every row up to LastPosition, including those of resumed runs.
type ImportSummary struct {
	ImportedCount int64 `json:"imported_count"`
	RejectedCount int64 `json:"rejected_count"`
	// SkippedCount is the part of ImportedCount whose source version was not above the id's.
	SkippedCount int64 `json:"skipped_count,omitempty"`
	// ResumedCount is the number of rows that earlier runs finished.
	ResumedCount int64 `json:"resumed_count"`
	// UncertainCount is the number of rows after LastPosition that were sent and may be applied.
	UncertainCount int64 `json:"uncertain_count"`
	LastPosition   int64 `json:"last_position"`
	// IsComplete says that no row follows LastPosition.
	IsComplete bool `json:"complete"`
}

// An import starts with one batch in flight, and adds one for each that finishes within quickBatchDuration.
// On a slow link, concurrent batches would each arrive below the rate at which a node times them out.
const quickBatchDuration = 2 * time.Second

// importer maintains one invariant: the rows of an id that were sent, and whose outcome the saved checkpoint lacks,
// are in one round of one batch. So concurrent batches cannot reorder the rows of an id, and a resumed run never
// repeats a row that a later one replaced.
type importer struct {
	ImportConfig
	checkpoint checkpointFile
	state      importState
	// resumed is the state at the start of this run.
	resumed  importState
	inFlight []*batch
	// quickBatchCount counts the batches that have finished within quickBatchDuration.
	quickBatchCount atomic.Int64
	// unsavedIDs maps the ids of those rows to their batch's end.RowCount.
	unsavedIDs map[string]int64
	writer     batchWriter
	// invalidCount counts the rows that this run has rejected, except by RejectUncertain and verifySkipped.
	// Those may be valid rows whose records another client has changed.
	invalidCount int64
	// truncated is the batch whose rejected row may be truncated, or nil. The checkpoint
	// does not cover it, so that a resumed run can import the whole row.
	truncated *batch
}

// Import applies every valid row of the input, as elastic writes. Rows with one id
// apply in input order. The summary is meaningful with an error too.
func Import(ctx context.Context, config ImportConfig) (ImportSummary, error) {
	if config.DryRun {
		config.CheckpointPath = ""
	}
	i := &importer{ImportConfig: config, unsavedIDs: map[string]int64{}}
	i.checkpoint = checkpointFile{path: config.CheckpointPath, format: importCheckpointFormat}
	i.writer = batchWriter{
		cluster: config.Cluster, schema: config.Schema, policy: config.UncertainPolicy, timeout: config.Timeout,
	}
	unlock, err := i.checkpoint.acquireLock()
	if err != nil {
		return ImportSummary{}, err
	}
	defer unlock()
	if err := i.loadState(ctx); err != nil {
		return ImportSummary{}, err
	}
	if err = i.importRows(ctx); err == nil {
		err = i.confirmEmbeddings(ctx)
	}
	summary := ImportSummary{
		ImportedCount: i.state.Finished.RowCount - i.state.RejectedCount, RejectedCount: i.state.RejectedCount,
		ResumedCount: i.resumed.Finished.RowCount, LastPosition: i.state.Finished.Position, IsComplete: err == nil,
		SkippedCount: i.state.SkippedCount,
	}
	if last := i.truncated; last != nil {
		summary.RejectedCount += int64(len(last.rejections))
		summary.LastPosition = last.end.Position
	}
	for _, unfinished := range i.inFlight {
		i.state.recordOutcomes(unfinished, false)
		summary.UncertainCount += unfinished.rowCount
	}
	for _, sent := range i.state.Sent {
		summary.UncertainCount = max(summary.UncertainCount, sent.End.RowCount-summary.ImportedCount-summary.RejectedCount)
	}
	i.state.IsComplete = i.state.IsComplete || err == nil
	if err = errors.Join(err, i.saveState()); err == nil && config.OnComplete != nil {
		err = config.OnComplete(summary)
	}
	// A stream also ends if its producer fails.
	if err != nil || summary.RejectedCount > 0 || i.Input.isStream {
		return summary, err
	}
	return summary, i.checkpoint.removeState()
}

// importRows returns once no write is in progress. The batches that did not finish stay in i.inFlight.
func (i *importer) importRows(ctx context.Context) error {
	writeContext, cancelWrites := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelWrites()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(ctx, func() {
		i.writer.isStopping.Store(true)
		concurrent.Sleep(writeContext, stopTimeout)
		cancelWrites()
	})
	err := i.importBatches(ctx, writeContext)
	if err != nil && len(i.inFlight) > 0 && i.inFlight[0].isFailed() {
		stop()
	}
	if finishErr := i.finishBatches(writeContext, 0); err == nil {
		err = finishErr
	}
	stop()
	for _, unfinished := range i.inFlight {
		<-unfinished.done
	}
	return err
}

// importBatches returns nil once it has started the last batch.
func (i *importer) importBatches(ctx, writeContext context.Context) error {
	reader := &batchReader{input: i.Input, schema: i.Schema, boundaries: i.state.listBoundaries()}
	batches := reader.streamBatches(ctx)
	skipped := i.resumed.Finished
	for isSkipping := skipped.RowCount > 0; ; {
		next, err := i.receiveBatch(ctx, writeContext, batches)
		if err != nil {
			return err
		}
		switch {
		case next == nil && !errors.Is(reader.err, io.EOF):
			return reader.err
		case next == nil && isSkipping:
			return fmt.Errorf("%w: the input ended before row %d, which an earlier run reached", ErrNotResumable, skipped.RowCount)
		case next == nil:
			return nil
		case !isSkipping:
			if err := i.startBatch(ctx, writeContext, next); err != nil {
				return err
			}
		case next.end.RowCount < skipped.RowCount:
			i.OnProgress(next.end.RowCount, next.fraction)
		case bytes.Equal(next.end.Digest, skipped.Digest):
			isSkipping = false
		default:
			return newChangedRowsError(skipped.RowCount)
		}
	}
}

// receiveBatch returns the next batch, or nil after the last. While it waits, it saves the batches that finish.
func (i *importer) receiveBatch(ctx, writeContext context.Context, batches <-chan *batch) (*batch, error) {
	for {
		var oldestDone <-chan struct{}
		if len(i.inFlight) > 0 && len(batches) == 0 {
			oldestDone = i.inFlight[0].done
		}
		select {
		case next := <-batches:
			return next, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-oldestDone:
		}
		if err := i.finishBatches(writeContext, len(i.inFlight)-1); err != nil {
			return nil, err
		}
		if err := i.saveState(); err != nil {
			return nil, err
		}
	}
}

func (i *importer) startBatch(ctx, writeContext context.Context, next *batch) error {
	// lastConflict is the end of the latest unsaved batch that shares an id with next.
	var lastConflict int64
	for _, pending := range next.updates {
		lastConflict = max(lastConflict, i.unsavedIDs[pending.operation.Id])
	}
	remainingCount := min(i.Concurrency-1, int(i.quickBatchCount.Load()))
	if index := slices.IndexFunc(i.inFlight, func(b *batch) bool { return b.end.RowCount == lastConflict }); index >= 0 {
		remainingCount = min(remainingCount, len(i.inFlight)-index-1)
	}
	if err := i.finishBatches(writeContext, remainingCount); err != nil {
		return err
	}
	if i.MaxRejections > 0 && i.invalidCount > i.MaxRejections {
		return fmt.Errorf("%d rows were rejected, above the limit of %d that --max-errors sets", i.invalidCount, i.MaxRejections)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	if err := i.saveBeforeSending(ctx, next); err != nil {
		return err
	}
	failpoint.Reach("import/before-batch")
	for _, pending := range next.updates {
		i.unsavedIDs[pending.operation.Id] = next.end.RowCount
	}
	i.inFlight = append(i.inFlight, next)
	i.startRound(writeContext, next)
	return nil
}

// startRound writes the round of b that saveRound has saved, in the background.
func (i *importer) startRound(writeContext context.Context, b *batch) {
	// The digest gives a batch with other content another key.
	idempotencyKey := fmt.Sprintf("import/%s/%x", i.state.RunID, b.end.Digest)
	if b.round > 0 {
		idempotencyKey += fmt.Sprint("+", b.round)
	}
	b.done = make(chan struct{})
	go func() {
		defer close(b.done)
		start := time.Now()
		if i.DryRun {
			for _, valid := range b.updates {
				valid.outcome = outcomeApplied
			}
		}
		b.err = i.writer.writeRound(writeContext, b, idempotencyKey)
		if b.round == 0 && time.Since(start) <= quickBatchDuration {
			i.quickBatchCount.Add(1)
		}
	}()
}

// finishBatches waits for the oldest batches until remainingCount are in flight. A failed one stays in flight.
func (i *importer) finishBatches(writeContext context.Context, remainingCount int) error {
	for len(i.inFlight) > remainingCount {
		oldest := i.inFlight[0]
		if <-oldest.done; oldest.err != nil {
			return oldest.err
		}
		if oldest.selectRound() {
			oldest.round++
			if err := i.saveRound(oldest); err != nil {
				return err
			}
			i.startRound(writeContext, oldest)
			continue
		}
		i.inFlight = slices.Delete(i.inFlight, 0, 1)
		abandonedCount, differingCount := oldest.collectRejections()
		i.state.HasAbandonedRows = i.state.HasAbandonedRows || abandonedCount > 0
		i.invalidCount += int64(len(oldest.rejections)) - abandonedCount - differingCount
		for _, rejection := range oldest.rejections {
			i.OnRejection(rejection)
		}
		if oldest.mayBeTruncated {
			i.truncated = oldest
			continue
		}
		i.state.Finished = oldest.end
		delete(i.state.Sent, oldest.countEarlierRows())
		i.state.RejectedCount += int64(len(oldest.rejections))
		i.state.SkippedCount += oldest.countSkippedRows()
		if ids := listSampleIDs(oldest.updates); len(ids) >= len(i.state.SampleIDs) {
			i.state.SampleIDs = ids
		}
		i.OnProgress(oldest.end.RowCount, oldest.fraction)
	}
	return nil
}
