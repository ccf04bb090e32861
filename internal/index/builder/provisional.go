package builder

import "github.com/lagbound/lagbound/internal/base/record"

// provisionalFields are complete, but the writes that the node has yet to receive may have given them values that do
// not fit: no leader has admitted those against this node's memory. Until the node has caught up, a lack of memory
// suspends these fields instead of stopping the whole index.
type provisionalFields struct {
	// saved has those of fields that a restart could not tell from the schema.
	fields, saved record.FieldSet
	// addCounts is record.Schema.AddCounts of the last schema. It is empty at the start, because the checkpoint may
	// precede a drop and an add that the stored schema has.
	addCounts map[record.FieldID]uint32
}

// markProvisional makes a checkpoint due, so that a restart does not forget fields.
func (r *run) markProvisional(fields record.FieldSet) {
	if fields != 0 {
		r.builder.provisional.fields |= fields
		r.builder.provisional.saved |= fields
		r.updateFieldStatus(func(status *FieldStatus) { status.Unsaved |= fields })
	}
}

// noteRepeatedAdds marks the fields whose drop and second add the index may have missed.
func (r *run) noteRepeatedAdds(schema *record.Schema) {
	provisional := &r.builder.provisional
	for id, count := range schema.AddCounts {
		if count != provisional.addCounts[id] {
			provisional.fields |= record.NewFieldSet(id)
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
		r.updateFieldStatus(func(status *FieldStatus) { status.Unsaved |= provisional.saved })
		provisional.fields, provisional.saved = 0, 0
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
	if fields := r.getProvisionalColumns() & r.builder.provisional.saved; fields&^r.backfill.Fields != 0 {
		return backfillPosition{Fields: r.backfill.Fields | fields}
	}
	return r.backfill.backfillPosition
}
