package statemachine

import (
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// maxPartBytes is the buffered size from which commitPart precedes the next operation.
const maxPartBytes = 2 * maxTransactionBytes

// commitPart commits the buffered rows in the middle of an entry that cannot end early. A leader
// of release 0.3.0 does not limit the records that an entry touches.
func (t *transaction) commitPart() error {
	t.closeView()
	if err := t.beginGroup(); err != nil {
		return err
	}
	t.checkEffects()
	t.moveRowsToBatch()
	// A view needs the sequence that matches its records.
	partial := t.state.Clone()
	partial.AppliedIndex = t.previous.AppliedIndex
	batch := t.batch
	batch.SetState(partial)
	t.batch = t.config.Store.NewBatch()
	if err := t.group.Commit(batch); err != nil {
		return err
	}
	failpoint.Reach("apply/after-part")
	return nil
}

func (t *transaction) beginGroup() (err error) {
	if t.group == nil {
		t.closeView()
		t.group, err = t.config.Store.BeginGroup(t.state.ID)
	}
	return err
}

func (t *transaction) commitLastBatch(batch *store.Batch) error {
	if t.group == nil {
		return batch.Commit()
	}
	if err := t.group.Commit(batch); err != nil {
		return err
	}
	t.group.End()
	t.group = nil
	return nil
}

func (t *transaction) abortGroup() {
	if t.group != nil {
		t.group.Abort()
		t.group = nil
	}
}
