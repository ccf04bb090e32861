package builder

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Findings counts the differences between the index and the base store.
type Findings struct {
	// MissingCount counts records without a row. StaleCount counts rows that
	// differ from their record or have none, and damaged index entries.
	MissingCount, StaleCount         uint64
	DuplicateCount, UnreachableCount uint64
}

// maxVerifyWorkers bounds the memory of Verify, whose workers may each hold a batch of differences.
const maxVerifyWorkers = 6

// Verify compares the index with the base store in the ranges of feeds, and
// checks the index's structure, while writes continue. Its workers also run
// otherTasks, until anything fails.
func (b *Builder) Verify(ctx context.Context, feeds []*Feed, otherTasks ...func() error) (findings Findings, err error) {
	// About half of the processors stay free for requests: see journal/latency-matrix.md.
	workerCount := min(b.config.Index.Workers/2+1, maxVerifyWorkers)
	parts := make([]Findings, len(feeds)*workerCount)
	err = b.withRun(ctx, func(ctx context.Context, r *run) error {
		return r.withStableFields(func() error {
			group, ctx := errgroup.WithContext(ctx)
			group.SetLimit(workerCount)
			group.Go(func() error { return r.checkStructure(&findings) })
			for _, task := range otherTasks {
				group.Go(func() error {
					if err := ctx.Err(); err != nil {
						return err
					}
					return task()
				})
			}
			for i, feed := range feeds {
				first := feed.getPosition()
				for j, keyRange := range first.state.Range.Divide(workerCount) {
					group.Go(func() error { return r.verifyRange(ctx, feed, first, keyRange, &parts[i*workerCount+j]) })
				}
			}
			return group.Wait()
		})
	})
	for _, part := range parts {
		findings.MissingCount += part.MissingCount
		findings.StaleCount += part.StaleCount
	}
	return findings, err
}

func (r *run) checkStructure(findings *Findings) error {
	return r.takeTurn(func() error {
		duplicateCount, unreachableCount, corruptCount := r.index.CheckStructure(func() {
			// A waiting writer takes its turn in between.
			r.turn.Unlock()
			runtime.Gosched()
			r.turn.Lock()
		})
		*findings = Findings{DuplicateCount: uint64(duplicateCount), UnreachableCount: uint64(unreachableCount), StaleCount: uint64(corruptCount)}
		return r.ctx.Err()
	})
}

// verifyRange compares keyRange, which is in the range that feed had at first.
func (r *run) verifyRange(ctx context.Context, feed *Feed, first position, keyRange record.Range, findings *Findings) error {
	var differences batch
	for cursor := (record.Key{}); ; {
		from := feed.getPosition()
		differences.reset()
		result, err := r.compareSlice(ctx, keyRange, cursor, sliceLimits, &differences)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		unexplained, err := r.removePendingKeys(from, &differences)
		if current := feed.getPosition(); !current.isReady || current.epoch != first.epoch || current.state.Range != first.state.Range {
			return ErrNotReady
		}
		if errors.Is(err, store.ErrChangesMissing) && feed.getPosition().watermark > from.watermark {
			continue // A checkpoint truncated the log during the comparison.
		}
		if err != nil {
			return err
		}
		for key := range unexplained {
			if slices.Contains(result.missing, key) {
				findings.MissingCount++
			} else {
				findings.StaleCount++
			}
		}
		if cursor = result.last; result.isFinal {
			return nil
		}
	}
}

// removePendingKeys returns the keys in differences that have no change above
// the watermark from before the comparison. Only those are true differences.
func (r *run) removePendingKeys(from position, differences *batch) (map[record.Key]struct{}, error) {
	if len(differences.changes) == 0 {
		return nil, nil
	}
	keys := map[record.Key]struct{}{}
	for _, change := range differences.changes {
		keys[change.Key] = struct{}{}
	}
	return keys, r.builder.config.Store.WithView(func(view *store.View) error {
		state, err := view.GetState(from.state.ID)
		if err != nil {
			return err
		}
		if state == nil || state.Range != from.state.Range {
			return ErrNotReady
		}
		_, err = view.ScanChanges(state, from.watermark, func(change *store.Change) bool {
			delete(keys, change.Key)
			return len(keys) > 0
		})
		return err
	})
}
