package builder

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/internal/storage/store"
)

func isTextPart(id record.PartID) bool { return id == record.TextPart }

// refreshOutdatedRows removes the dropped text fields from a slice of rows. Each new document is smaller than the one that
// it replaces, so the slice needs memory only until that is reclaimed. On a full node it is as small as necessary.
func (r *run) refreshOutdatedRows() (hasWorked bool, err error) {
	keys, err := r.index.ListOutdatedKeys(r.backfill.schema, sliceKeyCount)
	if len(keys) == 0 || err != nil {
		return false, err
	}
	// The records that are absent or have no text have a pending change.
	if err := r.readTexts(keys); len(r.batch.changes) == 0 || err != nil {
		return false, err
	}
	for ; len(r.batch.changes) > 0; r.batch.changes = r.batch.changes[:len(r.batch.changes)/2] {
		lastRemedy := scheduler.CompactNow
		if len(r.batch.changes) == 1 {
			lastRemedy = scheduler.SuspendBackfill
		}
		if err := r.writeWithRemedies(scheduler.FinishSweep, lastRemedy, r.fillFields); !errors.Is(err, memory.ErrExhausted) {
			return true, err
		}
		r.index.StartCompaction()
	}
	// An exhausted index has no room even for one row. Its node is out of service, so the text index may start over.
	if slices.ContainsFunc(r.builder.listFeeds(), func(feed *Feed) bool { return feed.GetProgress().IndexFull }) {
		return true, r.restartComponent(r.backfill.schema.Text.Index.ID)
	}
	return false, nil
}

// readTexts fills the run's batch with the records of a prefix of keys that have a text.
func (r *run) readTexts(keys []record.Key) error {
	r.batch.reset()
	return r.builder.config.Store.WithView(func(view *store.View) error {
		view.Prefetch(keys, isTextPart)
		for i := 0; i < len(keys) && r.batch.hasRoom(batchLimits{sliceKeyCount, maxBatchBytes / 2}, 1, 1); i++ {
			var stored record.Record
			encoded, err := view.ReadRecordParts(keys[i], isTextPart)
			if err == nil && encoded != nil {
				stored, err = record.DecodeRecord(encoded)
			}
			if err != nil {
				return err
			}
			if len(stored.Parts.GetText()) > 0 {
				r.batch.addRecord(keys[i], &stored, nil)
			}
		}
		return nil
	})
}
