package statemachine

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// maxPartBytes is the buffered size from which commitPart precedes the next operation.
const maxPartBytes = 2 * maxTransactionBytes

// needsPart reports whether commitPart must precede the next operation. A leader of release 0.3.0 does not limit the
// records that an entry touches, and a full disk may limit the size of a commit.
func (t *transaction) needsPart() bool {
	return t.header.Version < deferralVersion && t.getRowBytes() >= maxPartBytes || t.fillsFrame()
}

// mayNeedParts reports whether needsPart can become true during the current entry.
func (t *transaction) mayNeedParts() bool {
	return t.header.Version < deferralVersion || t.maxFrameBytes < math.MaxInt
}

// fillsFrame reports whether the next operation may take the commit above the store's limit. A frame has a record
// twice, as an item and as a change, and half of the smallest limit is left for one record.
func (t *transaction) fillsFrame() bool { return t.getBufferedBytes() >= t.maxFrameBytes/4 }

// commitPart commits the buffered effects in the middle of an entry that cannot end early.
func (t *transaction) commitPart() error {
	t.closeView()
	if err := t.beginGroup(); err != nil {
		return err
	}
	t.checkEffects()
	t.moveBuffersToBatch()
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
