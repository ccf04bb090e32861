package builder

import (
	"errors"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// blockedRetryDelay separates the attempts of a backfill that lacks memory.
const blockedRetryDelay = time.Second

// backfillPosition says that the rows up to Cursor have the values of Fields, or
// a change above their feed's watermark that brings them. A checkpoint holds it.
type backfillPosition struct {
	Fields record.FieldSet
	Cursor record.Key
}

// backfill is a pass over the base store that gives existing rows the values of
// added fields, while the feeds stay ready. It skips rows that are behind their
// record, because every change holds all fields. Only the index's writer uses it.
type backfill struct {
	backfillPosition
	// schema is the one whose fields the index has.
	schema *record.Schema
	// targets is set once the pass has ended. The fields are complete when the
	// feeds have reached these states, and so replaced the rows that it skipped.
	targets   []*store.ShardState
	isScanned bool
	retryAt   time.Time
}

// updateFieldStatus publishes a changed copy of the status. It is a writer method.
func (r *run) updateFieldStatus(change func(*FieldStatus)) {
	status := *r.fieldStatus.Load()
	change(&status)
	r.fieldStatus.Store(&status)
}

// startFields publishes the fields of an index that was just created or loaded.
func (r *run) startFields(saved backfillPosition) error {
	indexed := record.CollectFieldIDs(r.index.GetFields())
	saved.Fields &= indexed
	r.backfill.backfillPosition = saved
	r.fieldStatus.Store(&FieldStatus{Complete: indexed &^ saved.Fields, Pending: saved.Fields})
	return r.applySchema()
}

// applySchema adds and drops columns if the schema has changed.
func (r *run) applySchema() error {
	schema, pass := r.builder.schema.Load(), &r.backfill
	if schema == pass.schema {
		return nil
	}
	fields := schema.ListIndexedFields()
	previous, next := record.CollectFieldIDs(r.index.GetFields()), record.CollectFieldIDs(fields)
	added := next &^ previous
	// Readers must learn of a change before the index has it.
	r.updateFieldStatus(func(status *FieldStatus) {
		status.Complete, status.Pending = status.Complete&next, status.Pending|added
		for id := range record.FieldID(record.MaxFieldCount) {
			if (previous ^ next).Contains(id) {
				status.changeCounts[id]++
			}
		}
	})
	if previous != next {
		// A column without values takes little memory, so a failure is rare, and
		// replacing the index is then the way to make room.
		if err := r.index.SetFields(fields); err != nil {
			return err
		}
	}
	pass.schema, pass.Fields = schema, pass.Fields&next
	if added != 0 && r.index.GetStats().RowCount > 0 {
		*pass = backfill{schema: schema, backfillPosition: backfillPosition{Fields: pass.Fields | added}}
	}
	r.publishBackfill("")
	return nil
}

func (r *run) publishBackfill(blockedReason string) {
	pass := &r.backfill
	r.updateFieldStatus(func(status *FieldStatus) {
		status.SchemaVersion, status.BlockedReason = pass.schema.Version, blockedReason
		status.Complete, status.Pending = record.CollectFieldIDs(r.index.GetFields())&^pass.Fields, pass.Fields
		status.Fraction = record.Range{Last: pass.Cursor.Hash()}.Fraction()
	})
}

// advanceBackfill fills one slice of rows, or completes the pending fields.
func (r *run) advanceBackfill() (hasWorked bool, err error) {
	pass := &r.backfill
	if pass.Fields == 0 || time.Now().Before(pass.retryAt) {
		return false, nil
	}
	if pass.isScanned {
		if !r.builder.hasReached(pass.targets) {
			return false, nil
		}
		*pass = backfill{schema: pass.schema}
		r.publishBackfill("")
		return true, nil
	}
	if err = r.fillSlice(); errors.Is(err, memory.ErrExhausted) {
		pass.retryAt = time.Now().Add(blockedRetryDelay)
		r.publishBackfill(err.Error())
		return false, nil
	}
	r.publishBackfill("")
	return true, err
}

func (r *run) fillSlice() error {
	if available := r.index.GetStats().KeywordBytesAvailable; available < fieldReserveBytes/2 {
		return fmt.Errorf("%w: the index has %d bytes free, and keeps %d for writes", memory.ErrExhausted, available, fieldReserveBytes/2)
	}
	pass, last, isFinal := &r.backfill, r.backfill.Cursor, true
	var states []*store.ShardState
	r.batch.reset()
	err := r.builder.config.Store.WithView(func(view *store.View) (err error) {
		if states, err = view.ListStates(); err != nil {
			return err
		}
		return view.ScanRecords(record.FullRange, pass.Cursor, func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
			r.batch.add(index.Change{Key: key, Version: stored.Version, Fields: stored.Fields})
			last, isFinal = key, r.batch.hasRoom(batchLimits{sliceKeyCount, maxBatchBytes / 2}, 1, 1)
			return isFinal, nil
		})
	})
	if err == nil {
		err = r.index.FillFields(r.batch.changes)
	}
	if err != nil {
		return err
	}
	failpoint.Reach("builder/after-backfill")
	pass.Cursor, pass.isScanned, pass.targets = last, isFinal, states
	return nil
}

// hasReached reports whether every feed has indexed the changes up to states, or
// will have before it is ready.
func (b *Builder) hasReached(states []*store.ShardState) bool {
	for _, feed := range b.listFeeds() {
		from := feed.getPosition()
		reached := from.watermark
		if from.reconciliation != nil {
			reached = from.state.Sequence
		}
		for _, state := range states {
			if state.Range.Overlaps(from.state.Range) && reached < state.Sequence {
				return false
			}
		}
	}
	return true
}
