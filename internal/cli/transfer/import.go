package transfer

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
)

const (
	// maxUnsavedIDCount bounds importer.unsavedIDs.
	maxUnsavedIDCount = 200_000
	sampleIDCount     = 16
)

var importCheckpointFormat = safefile.Format{Name: "import-checkpoint", Version: 1}

// ImportConfig configures Import. The callbacks are required, and run on the caller's goroutine.
type ImportConfig struct {
	Cluster Cluster
	Schema  *record.Schema
	Input   *Input
	// CheckpointPath is empty for an import that cannot be resumed.
	CheckpointPath string
	// Resume continues from the checkpoint if there is one.
	Resume bool
	// DryRun validates the rows and writes none.
	DryRun bool
	// Concurrency is the number of batches in flight, at least 1.
	Concurrency int
	// MaxRejections stops the run after the batch that exceeds it. 0 applies no limit.
	MaxRejections int64
	// OnRejection receives rejected rows in input order.
	OnRejection func(Rejection)
	// OnProgress receives the rows finished so far, and their share of the input or 0.
	OnProgress func(rowCount int64, fraction float64)
}

// ImportSummary accounts for every row up to LastPosition, including those of resumed runs.
type ImportSummary struct {
	ImportedCount int64 `json:"imported_count"`
	RejectedCount int64 `json:"rejected_count"`
	// ResumedCount is the number of rows that earlier runs finished.
	ResumedCount int64 `json:"resumed_count"`
	// UncertainCount is the number of rows after LastPosition that were sent and may be applied.
	UncertainCount int64 `json:"uncertain_count"`
	LastPosition   int64 `json:"last_position"`
	// IsComplete says that no row follows LastPosition.
	IsComplete bool `json:"complete"`
}

// importState is the content of a checkpoint.
type importState struct {
	// RunID prefixes the idempotency keys, so that a repeated batch is not applied twice.
	RunID         string    `json:"run_id"`
	InputIdentity string    `json:"input_identity"`
	Finished      inputMark `json:"finished"`
	RejectedCount int64     `json:"rejected_count"`
	// SampleIDs are recently imported ids, by which a resumed run recognizes the cluster.
	SampleIDs []string `json:"sample_ids"`
}

// importer maintains one invariant: the rows that were sent and that the saved
// checkpoint does not cover have distinct ids. So concurrent batches cannot reorder
// the rows of an id, and a resumed run never repeats a row that a later one replaced.
type importer struct {
	ImportConfig
	checkpoint checkpointFile
	state      importState
	// resumed is the state at the start of this run.
	resumed  importState
	inFlight []*batch
	// unsavedIDs maps the ids of those rows to their batch's end.RowCount.
	unsavedIDs map[string]int64
}

// Import applies every valid row of the input, as elastic writes. Rows with one id
// apply in input order. The summary is meaningful with an error too.
func Import(ctx context.Context, config ImportConfig) (ImportSummary, error) {
	if config.DryRun {
		config.CheckpointPath = ""
	}
	i := &importer{ImportConfig: config, unsavedIDs: map[string]int64{}}
	i.checkpoint = checkpointFile{path: config.CheckpointPath, format: importCheckpointFormat}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if err := i.loadState(ctx); err != nil {
		return ImportSummary{}, err
	}
	err := i.importBatches(ctx)
	if err != nil && (ctx.Err() != nil || len(i.inFlight) > 0 && i.inFlight[0].isFailed()) {
		cancel()
	}
	var summary ImportSummary
	if finishErr := i.finishBatches(0); err == nil {
		err = finishErr
	}
	cancel()
	for _, unfinished := range i.inFlight {
		<-unfinished.done
		summary.UncertainCount += unfinished.rowCount
	}
	summary.ImportedCount, summary.RejectedCount = i.state.Finished.RowCount-i.state.RejectedCount, i.state.RejectedCount
	summary.ResumedCount, summary.LastPosition, summary.IsComplete = i.resumed.Finished.RowCount, i.state.Finished.Position, err == nil
	if err != nil {
		return summary, errors.Join(err, i.saveState())
	}
	return summary, i.checkpoint.removeState()
}

func (i *importer) loadState(ctx context.Context) error {
	found, err := i.checkpoint.loadState(&i.state)
	switch {
	case err != nil:
		return err
	case !found || !i.Resume:
		i.state = importState{RunID: rand.Text(), InputIdentity: i.Input.identity}
		return i.saveState()
	case i.state.InputIdentity != i.Input.identity:
		return fmt.Errorf("%w: the input has changed from %s to %s", ErrNotResumable, cmp.Or(i.state.InputIdentity, "a stream"), cmp.Or(i.Input.identity, "a stream"))
	}
	if i.resumed = i.state; len(i.state.SampleIDs) == 0 {
		return nil
	}
	response, err := i.Cluster.Read(ctx, &lagboundv1.ReadRequest{Ids: i.state.SampleIDs})
	if err == nil && !slices.ContainsFunc(response.GetRecords(), func(result *lagboundv1.ReadResult) bool { return result.GetRecord() != nil }) {
		return fmt.Errorf("%w: this cluster has none of the last imported records, such as %q", ErrNotResumable, i.state.SampleIDs[0])
	}
	return err
}

func (i *importer) saveState() error {
	if err := i.checkpoint.saveState(i.state); err != nil {
		return err
	}
	for id, endRowCount := range i.unsavedIDs {
		if endRowCount <= i.state.Finished.RowCount {
			delete(i.unsavedIDs, id)
		}
	}
	return nil
}

// importBatches returns nil once it has started the last batch.
func (i *importer) importBatches(ctx context.Context) error {
	reader := &batchReader{input: i.Input, schema: i.Schema}
	batches := reader.streamBatches(ctx)
	skipped := i.resumed.Finished
	changedError := fmt.Errorf("%w: the first %d rows differ from those that were imported, "+
		"or the schema, --mode or other flags do", ErrNotResumable, skipped.RowCount)
	for isSkipping := skipped.RowCount > 0; ; {
		var next *batch
		select {
		case next = <-batches:
		case <-ctx.Done():
			return ctx.Err()
		}
		switch {
		case next == nil && !errors.Is(reader.err, io.EOF):
			return reader.err
		case next == nil && isSkipping:
			return changedError
		case next == nil:
			return nil
		case !isSkipping:
			if err := i.startBatch(ctx, next); err != nil {
				return err
			}
		case next.end.RowCount < skipped.RowCount:
			i.OnProgress(next.end.RowCount, next.fraction)
		case bytes.Equal(next.end.Digest, skipped.Digest):
			isSkipping = false
		default:
			return changedError
		}
	}
}

func (i *importer) startBatch(ctx context.Context, next *batch) error {
	// lastConflict is the end of the latest unsaved batch that shares an id with next.
	var lastConflict int64
	for _, pending := range next.updates {
		lastConflict = max(lastConflict, i.unsavedIDs[pending.operation.Id])
	}
	remainingCount := i.Concurrency - 1
	if index := slices.IndexFunc(i.inFlight, func(b *batch) bool { return b.end.RowCount == lastConflict }); index >= 0 {
		remainingCount = min(remainingCount, len(i.inFlight)-index-1)
	}
	if err := i.finishBatches(remainingCount); err != nil {
		return err
	}
	if count := i.state.RejectedCount - i.resumed.RejectedCount; i.MaxRejections > 0 && count > i.MaxRejections {
		return fmt.Errorf("%d rows were rejected, above the limit of %d that --max-errors sets", count, i.MaxRejections)
	}
	if lastConflict > 0 || i.checkpoint.isDue() || len(i.unsavedIDs) >= maxUnsavedIDCount {
		if err := i.saveState(); err != nil {
			return err
		}
	}
	failpoint.Reach("import/before-batch")
	for _, pending := range next.updates {
		i.unsavedIDs[pending.operation.Id] = next.end.RowCount
	}
	i.inFlight = append(i.inFlight, next)
	// The digest gives a batch with other content another key.
	idempotencyKey := fmt.Sprintf("import/%s/%x", i.state.RunID, next.end.Digest)
	go func() {
		defer close(next.done)
		if !i.DryRun {
			next.err = next.writeUpdates(ctx, i.Cluster, idempotencyKey)
		}
	}()
	return nil
}

// finishBatches waits for the oldest batches until remainingCount are in flight. A failed one stays in flight.
func (i *importer) finishBatches(remainingCount int) error {
	for len(i.inFlight) > remainingCount {
		oldest := i.inFlight[0]
		if <-oldest.done; oldest.err != nil {
			return oldest.err
		}
		i.inFlight = slices.Delete(i.inFlight, 0, 1)
		slices.SortFunc(oldest.rejections, func(a, b Rejection) int { return cmp.Compare(a.Position, b.Position) })
		for _, rejection := range oldest.rejections {
			i.OnRejection(rejection)
		}
		i.state.Finished = oldest.end
		i.state.RejectedCount += int64(len(oldest.rejections))
		if len(oldest.updates) >= sampleIDCount || len(i.state.SampleIDs) == 0 {
			i.state.SampleIDs = listIDs(oldest.updates[:min(len(oldest.updates), sampleIDCount)])
		}
		i.OnProgress(oldest.end.RowCount, oldest.fraction)
	}
	return nil
}
