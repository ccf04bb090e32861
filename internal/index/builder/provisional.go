package builder

import "github.com/lagbound/lagbound/internal/base/record"

// provisionalFields are complete, but the writes that the node has yet to receive may have given them values that do
// not fit: no leader has admitted those against this node's memory. Until the node has caught up, a lack of memory
// suspends these fields instead of stopping the whole index.
type provisionalFields struct {
	fields record.FieldSet
	// addCounts is record.Schema.AddCounts of the last schema.
	addCounts map[record.FieldID]uint32
}

// markProvisional makes a checkpoint due, so that a restart does not forget fields.
func (r *run) markProvisional(fields record.FieldSet) {
	if fields != 0 {
		r.builder.provisional.fields |= fields
		r.updateFieldStatus(func(status *FieldStatus) { status.Unsaved |= fields })
	}
}

// noteRepeatedAdds marks the columns whose drop and second add the node has missed.
func (r *run) noteRepeatedAdds(schema *record.Schema) {
	provisional := &r.builder.provisional
	for _, field := range r.index.GetFields() {
		if schema.AddCounts[field.ID] != provisional.addCounts[field.ID] {
			r.markProvisional(record.NewFieldSet(field.ID))
		}
	}
	provisional.addCounts = schema.AddCounts
}

// confirmProvisionalFields ends their state once the index has all that the node had missed.
func (r *run) confirmProvisionalFields() {
	b, provisional := r.builder, &r.builder.provisional
	if provisional.fields == 0 {
		return
	}
	if readyCount, _ := b.countFeeds(); readyCount == len(b.listFeeds()) && b.isCaughtUp() {
		r.updateFieldStatus(func(status *FieldStatus) { status.Unsaved |= provisional.fields })
		provisional.fields = 0
	}
}

func (r *run) getProvisionalColumns() record.FieldSet {
	return r.builder.provisional.fields & record.CollectFieldIDs(r.index.GetFields())
}

// suspendProvisionalFields makes them a suspended backfill, and reports whether there were any.
func (r *run) suspendProvisionalFields() (hasWorked bool, err error) {
	fields := r.getProvisionalColumns()
	if fields == 0 {
		return false, nil
	}
	r.backfill.Fields, r.backfill.isReplacement = r.backfill.Fields|fields, false
	return true, r.suspendBackfill()
}

// getSavedPosition has the provisional fields as pending, because a checkpoint has no other state for them.
func (r *run) getSavedPosition() backfillPosition {
	if fields := r.getProvisionalColumns(); fields&^r.backfill.Fields != 0 {
		return backfillPosition{Fields: r.backfill.Fields | fields}
	}
	return r.backfill.backfillPosition
}
