package builder

import (
	"errors"
	"fmt"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/component"
)

// ErrFieldIncomplete reports that the node's index lacks values of a field.
var ErrFieldIncomplete = errors.New("a field's index is being built on this node, or was dropped")

// FieldStatus describes the field indexes at one moment. It is immutable.
type FieldStatus struct {
	// SchemaVersion is that of the schema that the status reflects.
	SchemaVersion uint64
	// Complete fields have their value in every row. Pending ones are being filled.
	Complete, Pending record.FieldSet
	// HasPendingComponents says that the backfill includes a component, which index.Index.UseComponent refuses.
	HasPendingComponents bool
	// CompleteComponents have their part of every row.
	CompleteComponents []component.ID
	// Unsaved fields have completed their backfill since the last checkpoint, so a crash would repeat it.
	Unsaved record.FieldSet
	// Fraction is the share of keys that the backfill has passed.
	Fraction float64
	// BlockedReason says why the backfill is not advancing, or is empty.
	BlockedReason string
	// lacksOnlyUnusedIndexes says that the backfill is suspended, and that no read uses what it would fill.
	lacksOnlyUnusedIndexes bool
	// changeCounts[id] rises before the column of field id is added or dropped.
	changeCounts [record.MaxFieldCount]uint32
	// componentChangeCount rises before a component is added, completed or dropped.
	// savedComponentChangeCount is its value at the start of the last checkpoint.
	componentChangeCount, savedComponentChangeCount uint32
}

// HasUnsavedComponents reports whether the components have changed since the last checkpoint.
func (s FieldStatus) HasUnsavedComponents() bool {
	return s.componentChangeCount != s.savedComponentChangeCount
}

// SetSchema makes the index follow the fields of schema, in the background.
func (b *Builder) SetSchema(schema *record.Schema) {
	b.schema.Store(schema)
	b.notify()
}

// GetSchema returns the latest schema.
func (b *Builder) GetSchema() *record.Schema { return b.schema.Load() }

// GetFieldStatus returns the current status, which is zero until the index is loaded.
func (b *Builder) GetFieldStatus() FieldStatus {
	if current := b.run.Load(); current != nil {
		return *current.fieldStatus.Load()
	}
	return FieldStatus{}
}

// ReadIndex calls read with the index, if that has all values of fields from
// before the call until after it. After an error, the result of read is void.
func (b *Builder) ReadIndex(fields record.FieldSet, read func(*index.Index) error) error {
	r := b.run.Load()
	if r == nil {
		return ErrNotLoaded
	}
	before := r.fieldStatus.Load()
	if fields&^before.Complete != 0 {
		return ErrFieldIncomplete
	}
	err := read(r.index)
	if after := r.fieldStatus.Load(); after != before {
		for id := range record.FieldID(record.MaxFieldCount) {
			if fields.Contains(id) && after.changeCounts[id] != before.changeCounts[id] {
				return ErrFieldIncomplete
			}
		}
	}
	return err
}

// withStableFields calls task if the index has all that reads use and nothing that is half filled.
// It fails if the fields or components change meanwhile.
func (r *run) withStableFields(task func() error) error {
	before := r.fieldStatus.Load()
	switch {
	case before.lacksOnlyUnusedIndexes:
	case before.BlockedReason != "":
		return fmt.Errorf("%w; the backfill is waiting: %s", ErrFieldIncomplete, before.BlockedReason)
	case before.Pending != 0 || before.HasPendingComponents:
		return ErrFieldIncomplete
	}
	err := task()
	after := r.fieldStatus.Load()
	if after.changeCounts != before.changeCounts || after.componentChangeCount != before.componentChangeCount {
		return ErrFieldIncomplete
	}
	return err
}
