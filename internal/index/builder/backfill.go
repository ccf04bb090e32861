package builder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// backfillPosition says that the rows up to Cursor have the values of Fields and of the index's pending components,
// or a change above their feed's watermark that brings them. A checkpoint holds it.
type backfillPosition struct {
	Fields record.FieldSet
	Cursor record.Key
}

// backfill is a pass over the base store that gives existing rows the values of
// added fields and components, while the feeds stay ready. Only the index's writer uses it.
type backfill struct {
	backfillPosition
	// schema is the one whose fields the index has.
	schema *record.Schema
	// hasComponents says that a component of schema is pending, or was dropped by the suspension.
	// hasBuildingComponents says that of one which reads do not use yet.
	hasComponents, hasBuildingComponents bool
	// isReplacement says that the pass fills only the text index that will replace the present one.
	isReplacement bool
	// targets is set once the pass has ended. The fields are complete when the
	// feeds have reached these states, and so replaced the rows that it skipped.
	targets   []*store.ShardState
	isScanned bool
	// hasUnmeasuredChanges says that the index has received changes since the pass or the last measurement began.
	hasUnmeasuredChanges bool
	// suspension is not nil while the index has no columns for Fields, for lack of memory.
	suspension *suspension
}

func (b *backfill) isNeeded() bool { return b.Fields != 0 || b.hasComponents }

func (b *backfill) holdsMemory() bool { return b.isNeeded() && b.suspension == nil }

// updateFieldStatus publishes a changed copy of the status. It is a writer method.
func (r *run) updateFieldStatus(change func(*FieldStatus)) {
	status := *r.fieldStatus.Load()
	change(&status)
	r.fieldStatus.Store(&status)
}

// startFields publishes the fields of an index that was just created or loaded. Unless storedSchema is nil, it is
// applied before the latest schema, so that a field that was dropped after the checkpoint and added again during the
// load gets a backfill, which can be suspended.
func (r *run) startFields(saved backfillPosition, storedSchema *record.Schema) error {
	indexed := record.CollectFieldIDs(r.index.GetFields())
	saved.Fields &= indexed
	r.backfill.backfillPosition = saved
	r.fieldStatus.Store(&FieldStatus{
		Complete: indexed &^ saved.Fields, Pending: saved.Fields,
		HasPendingComponents: len(r.index.ListPendingIDs()) > 0,
	})
	r.noteRepeatedAdds(r.builder.GetSchema())
	if storedSchema != nil {
		if err := r.indexFields(storedSchema); err != nil {
			return err
		}
	}
	return r.applySchema()
}

// applySchema adds and drops columns and components if the schema has changed.
func (r *run) applySchema() error {
	schema, pass := r.builder.schema.Load(), &r.backfill
	if schema == pass.schema {
		return nil
	}
	r.noteRepeatedAdds(schema)
	// Every change of the metadata brings a new schema. Only other fields, field states or components
	// end a suspension.
	if pass.suspension == nil || schema.Building != pass.schema.Building ||
		!slices.Equal(schema.BuildingComponents, pass.schema.BuildingComponents) ||
		!slices.Equal(schema.ListIndexedFields(), pass.schema.ListIndexedFields()) ||
		!r.hasSameComponents(schema, pass.schema) {
		return r.indexFields(schema)
	}
	pass.schema = schema
	r.publishBackfill()
	return nil
}

// indexFields gives the index the columns and components of schema, and starts the backfill of the added ones.
func (r *run) indexFields(schema *record.Schema) error {
	fields, pass := schema.ListIndexedFields(), &r.backfill
	next := record.CollectFieldIDs(fields)
	pending := next &^ record.CollectFieldIDs(r.index.GetFields())
	// An empty index needs no backfill. A field that is being built, or that this node has missed, stays pending,
	// because it may not fit.
	if r.index.GetStats().RowCount == 0 {
		added := pending
		pending &= schema.Building | pass.Fields | r.builder.findMissedFields(next)
		r.markProvisional(added &^ pending &^ r.builder.fittingFields)
	}
	definitions := r.builder.config.Index.GetDefinitions(schema)
	// Ready fields get a pass of their own first, and then ready components, so that a new field or component that
	// does not fit cannot suspend them.
	isBuilding := func(d component.Definition) bool { return slices.Contains(schema.BuildingComponents, d.ID) }
	incomplete := pending | pass.Fields&next
	lacksReadyField := incomplete&^schema.Building != 0
	if lacksReadyField || slices.ContainsFunc(definitions, func(d component.Definition) bool {
		return !isBuilding(d) && r.index.NeedsBackfill(d)
	}) {
		deferred := incomplete & schema.Building
		fields = slices.DeleteFunc(fields, func(field record.Field) bool { return deferred.Contains(field.ID) })
		next, pending = next&^deferred, pending&^deferred
		definitions = slices.DeleteFunc(slices.Clone(definitions), func(d component.Definition) bool {
			return r.index.NeedsBackfill(d) && (lacksReadyField || isBuilding(d))
		})
	}
	// The replacement of the text index comes last, because everything works without it.
	isReplacement := func(d component.Definition) bool {
		replacement := schema.GetTextReplacement()
		return replacement != nil && d.ID == replacement.ID && r.index.NeedsBackfill(d)
	}
	if incomplete&next != 0 || slices.ContainsFunc(definitions, func(d component.Definition) bool {
		return !isReplacement(d) && r.index.NeedsBackfill(d)
	}) {
		definitions = slices.DeleteFunc(slices.Clone(definitions), isReplacement)
	}
	pass.schema, pass.Fields, pass.suspension = schema, pass.Fields&next, nil
	if pending != 0 || r.startsBackfill(definitions) {
		*pass = backfill{schema: schema, backfillPosition: backfillPosition{Fields: pass.Fields | pending}}
	}
	pass.hasComponents = len(r.selectCompleteComponents(definitions)) < len(definitions)
	pass.hasBuildingComponents = slices.ContainsFunc(definitions, func(d component.Definition) bool {
		return isBuilding(d) && r.index.NeedsBackfill(d)
	})
	pass.isReplacement = slices.ContainsFunc(definitions, isReplacement)
	err := r.setColumns(fields)
	if err == nil && pass.isReplacement && r.startsBackfill(definitions) {
		if err = r.setComponents(r.selectCompleteComponents(definitions)); err == nil && !r.hasRoomForReplacement() {
			return r.suspendReplacement(0)
		}
	}
	if err == nil {
		err = r.setComponents(definitions)
	}
	if errors.Is(err, memory.ErrExhausted) && pass.holdsMemory() {
		return r.suspendBackfill()
	} else if err != nil {
		return err
	}
	pass.hasComponents = len(r.index.ListPendingIDs()) > 0
	r.publishBackfill()
	return nil
}

// findMissedFields returns those of fields that may not fit in the memory, if the node has any record.
func (b *Builder) findMissedFields(fields record.FieldSet) record.FieldSet {
	if !slices.ContainsFunc(b.listFeeds(), func(feed *Feed) bool { return feed.getPosition().state.RecordCount > 0 }) {
		return 0
	}
	return fields &^ b.fittingFields
}

func (r *run) setColumns(fields []record.Field) error {
	previous, next := record.CollectFieldIDs(r.index.GetFields()), record.CollectFieldIDs(fields)
	if previous == next {
		return nil
	}
	// Readers must learn of a change before the index has it.
	r.updateFieldStatus(func(status *FieldStatus) {
		status.Complete, status.Pending = status.Complete&next, status.Pending|next&^previous
		status.lacksOnlyUnusedIndexes = false
		for id := range record.FieldID(record.MaxFieldCount) {
			if (previous ^ next).Contains(id) {
				status.changeCounts[id]++
			}
		}
	})
	return r.writeWithRemedies(scheduler.DropCache, scheduler.DropCache, func() error { return r.index.SetFields(fields) })
}

func (r *run) publishBackfill() {
	pass, blockedReason := &r.backfill, ""
	if pass.suspension != nil {
		blockedReason = fmt.Sprintf("it needs at least %d bytes of free index memory", pass.suspension.requiredBytes)
	}
	r.updateFieldStatus(func(status *FieldStatus) {
		status.SchemaVersion, status.BlockedReason = pass.schema.Version, blockedReason
		status.Complete, status.Pending = record.CollectFieldIDs(r.index.GetFields())&^pass.Fields, pass.Fields
		status.HasPendingComponents = pass.hasComponents
		status.lacksOnlyUnusedIndexes = pass.suspension != nil && pass.lacksOnlyUnusedIndexes()
		status.CompleteComponents = r.listCompleteComponents()
		status.Fraction = record.Range{Last: pass.Cursor.Hash()}.Fraction()
	})
}

// advanceBackfill fills one slice of rows, completes the pending fields, or ends a suspension.
func (r *run) advanceBackfill() (hasWorked bool, err error) {
	if hasWorked, err := r.refreshOutdatedRows(); hasWorked || err != nil {
		return hasWorked, err
	}
	switch pass := &r.backfill; {
	case !pass.isNeeded():
		return false, nil
	case pass.suspension != nil:
		return r.advanceSuspension()
	case pass.isScanned:
		if !r.builder.hasReached(pass.targets) {
			return false, nil
		}
		r.updateFieldStatus(func(status *FieldStatus) {
			if status.Unsaved |= pass.Fields; pass.hasComponents {
				status.componentChangeCount++
			}
		})
		r.index.CompleteBackfill()
		*pass = backfill{schema: pass.schema}
		err = r.indexFields(pass.schema) // Starts the pass of the deferred fields and components.
	default:
		if err = r.fillSlice(); errors.Is(err, memory.ErrExhausted) {
			err = r.suspendBackfill()
		}
	}
	r.publishBackfill()
	return true, err
}

func (r *run) fillSlice() error {
	pass, last, isFinal := &r.backfill, r.backfill.Cursor, true
	var states []*store.ShardState
	isCaughtUp := r.builder.isCaughtUp()
	r.batch.reset()
	err := r.builder.config.Store.WithView(func(view *store.View) (err error) {
		if states, err = view.ListStates(); err != nil {
			return err
		}
		visit := func(key record.Key, stored *record.Record, embedding record.Embedding) (bool, error) {
			r.batch.addRecord(key, stored, embedding)
			last, isFinal = key, r.batch.hasRoom(batchLimits{sliceKeyCount, maxBatchBytes / 2}, 1, 1)
			return isFinal, nil
		}
		return view.ScanParts(record.FullRange, pass.Cursor, r.index.IsPartPending, visit)
	})
	if err == nil {
		err = r.writeWithRemedies(scheduler.DropCache, scheduler.DropCache, func() error {
			return r.writeWithRemedies(scheduler.FinishSweep, scheduler.CompactNow, r.fillFields)
		})
	}
	if err != nil {
		return err
	}
	failpoint.Reach("builder/after-backfill")
	if isFinal && !isCaughtUp {
		r.markProvisional(pass.Fields)
	}
	pass.Cursor, pass.isScanned, pass.targets = last, isFinal, states
	return nil
}

// fillFields leaves the batch intact for another attempt.
func (r *run) fillFields() error { return r.index.FillRows(slices.Clone(r.batch.changes)) }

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
