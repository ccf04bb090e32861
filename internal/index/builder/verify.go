package builder

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// Findings counts the differences between the index and the base store.
type Findings struct {
	// MissingCount counts records without a row. StaleCount counts rows that
	// differ from their record or have none, and damaged index entries.
	MissingCount, StaleCount         uint64
	DuplicateCount, UnreachableCount uint64
}

// maxVerifyWorkers bounds the memory of Verify, whose workers may each sort directory entries.
const maxVerifyWorkers = 6

// maxSuspectCount suspicious hashes share one scan of the unindexed changes, which may be millions.
const maxSuspectCount = 8192

// hashLimits is enough for the keys of almost any hash.
var hashLimits = batchLimits{changeCount: 4, byteCount: maxBatchBytes}

// VerifySource is one replica in a verification.
type VerifySource struct {
	Feed *Feed
	// ScanRecords visits the records that the replica held at some moment, in any order.
	ScanRecords func(store.RecordVisitor) error
}

// Verify compares the index with the base store in the ranges of sources, and
// checks the index's structure, while writes continue.
func (b *Builder) Verify(ctx context.Context, sources []VerifySource) (findings Findings, err error) {
	var verifiers []*verifier
	err = b.withRun(ctx, func(ctx context.Context, r *run) error {
		return r.withStableFields(func() error {
			group, ctx := errgroup.WithContext(ctx)
			// About half of the processors stay free for requests: see journal/latency-matrix.md.
			group.SetLimit(min(b.config.Index.Workers/2+1, maxVerifyWorkers))
			group.Go(func() error { return r.checkStructure(&findings) })
			for _, source := range slices.Repeat(sources, 2) {
				verifiers = append(verifiers, &verifier{run: r, feed: source.Feed, first: source.Feed.getPosition()})
			}
			for i, source := range sources {
				group.Go(func() error { return verifiers[i].verifyRecords(ctx, source.ScanRecords) })
			}
			for _, v := range verifiers[len(sources):] {
				group.Go(func() error { return v.verifyRows(ctx) })
			}
			return group.Wait()
		})
	})
	for _, v := range verifiers {
		findings.MissingCount += v.findings.MissingCount
		findings.StaleCount += v.findings.StaleCount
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
		*findings = Findings{
			DuplicateCount:   uint64(duplicateCount),
			UnreachableCount: uint64(unreachableCount), StaleCount: uint64(corruptCount),
		}
		return r.ctx.Err()
	})
}

// verifier is one pass over a feed's range. The pass ignores concurrent writes, so
// it only finds suspicious key hashes, which verifySuspects then examines.
type verifier struct {
	run      *run
	feed     *Feed
	first    position
	findings Findings
	// suspects holds the suspicious hashes that are not yet examined.
	suspects    []uint64
	differences batch
	yielder     concurrent.Yielder
}

// checkFeed returns ErrNotReady unless the index has held the feed's range throughout.
func (v *verifier) checkFeed() error {
	current := v.feed.getPosition()
	if !current.isReady || current.epoch != v.first.epoch || current.state.Range != v.first.state.Range {
		return ErrNotReady
	}
	return nil
}

// verifyRecords finds the records whose row is missing or different.
func (v *verifier) verifyRecords(ctx context.Context, scanRecords func(store.RecordVisitor) error) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	comparer := recordComparer{index: v.run.index, reportDifference: func(repair index.Change, _ index.Comparison) error {
		return v.addSuspect(ctx, repair.Key.Hash())
	}}
	err := scanRecords(func(key record.Key, stored *record.Record, embedding record.Embedding) error {
		v.yielder.YieldIfDue()
		// The records may precede a split. Only another feed's log could explain the differences of the moved ones.
		if !v.first.state.Range.Contains(key.Hash()) {
			return ctx.Err()
		}
		return cmp.Or(comparer.addRecord(key, stored, embedding), ctx.Err())
	})
	if err == nil {
		err = comparer.flush()
	}
	return v.finishPass(ctx, err)
}

// verifyRows finds the rows without a record. It reads only the store's directory.
func (v *verifier) verifyRows(ctx context.Context) error {
	request := index.QueryRequest{
		Scope: index.Scope{Ranges: []record.Range{v.first.state.Range}}, After: &record.Position{},
		Limit: sliceKeyCount, IsMaintenance: true,
	}
	for {
		rows, err := v.run.index.Query(ctx, request)
		if err != nil || len(rows) == 0 {
			return v.finishPass(ctx, err)
		}
		hashes, err := v.listUnmatchedHashes(request.After.Key, rows)
		for i := 0; err == nil && i < len(hashes); i++ {
			err = v.addSuspect(ctx, hashes[i])
		}
		if err != nil {
			return err
		}
		request.After = &record.Position{Key: rows[len(rows)-1].Key}
		v.yielder.YieldIfDue()
	}
}

// listUnmatchedHashes returns the hashes that have a row but no record, or several rows.
// The rows are in key order, and follow the key previous.
func (v *verifier) listUnmatchedHashes(previous record.Key, rows []record.Position) (hashes []uint64, err error) {
	err = v.run.builder.config.Store.WithView(func(view *store.View) error {
		for _, row := range rows {
			hash := row.Key.Hash()
			exists, err := view.HasHash(hash)
			if err != nil {
				return err
			}
			if !exists || hash == previous.Hash() {
				hashes = append(hashes, hash)
			}
			previous = row.Key
		}
		return nil
	})
	return slices.Compact(hashes), err
}

func (v *verifier) addSuspect(ctx context.Context, hash uint64) error {
	if v.suspects = append(v.suspects, hash); len(v.suspects) < maxSuspectCount {
		return nil
	}
	return v.verifySuspects(ctx)
}

// finishPass examines the remaining suspects, unless the pass ended with err.
func (v *verifier) finishPass(ctx context.Context, err error) error {
	if err == nil {
		err = v.verifySuspects(ctx)
	}
	v.suspects = nil
	return cmp.Or(err, v.checkFeed())
}

// verifySuspects counts the true differences among the keys of the suspects, and empties those.
func (v *verifier) verifySuspects(ctx context.Context) error {
	for len(v.suspects) > 0 {
		from, isMissing := v.feed.getPosition(), map[record.Key]bool{}
		for _, hash := range v.suspects {
			if err := v.compareHash(ctx, hash, isMissing); err != nil {
				return err
			}
			v.yielder.YieldIfDue()
		}
		err := v.run.removePendingKeys(from, isMissing)
		if err := v.checkFeed(); err != nil {
			return err
		}
		if errors.Is(err, store.ErrChangesMissing) && v.feed.getPosition().watermark > from.watermark {
			continue // A checkpoint truncated the log during the comparison.
		}
		if err != nil {
			return err
		}
		for _, lacksRow := range isMissing {
			if lacksRow {
				v.findings.MissingCount++
			} else {
				v.findings.StaleCount++
			}
		}
		v.suspects = v.suspects[:0]
	}
	return nil
}

// compareHash compares the rows and the current records whose keys have hash.
// It adds each key that differs to isMissing, with true if it has no row.
func (v *verifier) compareHash(ctx context.Context, hash uint64, isMissing map[record.Key]bool) error {
	for result := (comparison{}); !result.isFinal; {
		v.differences.reset()
		var err error
		result, err = v.run.compareSlice(ctx, record.Range{First: hash, Last: hash}, result.last, hashLimits, &v.differences)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, change := range v.differences.changes {
			isMissing[change.Key] = slices.Contains(result.missing, change.Key)
		}
	}
	return nil
}

// removePendingKeys deletes the keys that have a change above the watermark from
// before the comparison. Only the others are true differences.
func (r *run) removePendingKeys(from position, keys map[record.Key]bool) error {
	if len(keys) == 0 {
		return nil
	}
	return r.builder.config.Store.WithView(func(view *store.View) error {
		state, err := view.GetState(from.state.ID)
		if err != nil {
			return err
		}
		if state == nil || state.Range != from.state.Range {
			return ErrNotReady
		}
		_, err = view.ScanChangeFields(state, from.watermark, func(change *store.Change) bool {
			delete(keys, change.Key)
			return len(keys) > 0
		})
		return err
	})
}
