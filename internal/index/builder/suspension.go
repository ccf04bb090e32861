package builder

import (
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// suspensionCheckInterval separates the checks of whether a backfill that lacks memory may start again.
	suspensionCheckInterval = time.Second
	// Each attempt starts with a part in retryGrowthDivisor more memory per stored value, so that there are few.
	retryGrowthDivisor = 16
)

// suspension says when a backfill that has released its memory starts again.
type suspension struct {
	releasedBytes, reserveBytes int64
	// These are the results of estimatePendingBytes at the failure, and at the latest check.
	initialPendingBytes, pendingBytes int64
	nextCheckAt                       time.Time
}

// getRequiredBytes falls with the stored values, whose removal frees no index memory during a suspension.
func (s *suspension) getRequiredBytes() int64 {
	remainingShare := min(1, float64(s.pendingBytes+1)/float64(s.initialPendingBytes+1))
	size := int64(remainingShare * float64(s.releasedBytes))
	return size + size/retryGrowthDivisor + s.reserveBytes
}

// suspendBackfill drops the columns of the pending fields. To stop the pass would not stop their growth: every
// change brings its record's stored values, for which admission has not charged it.
func (r *run) suspendBackfill() error {
	pass, previousBytes := &r.backfill, r.index.GetStats().KeywordBytesAvailable
	isPending := func(field record.Field) bool { return pass.Fields.Contains(field.ID) }
	if err := r.setColumns(slices.DeleteFunc(pass.schema.ListIndexedFields(), isPending)); err != nil {
		return err
	}
	pendingBytes, err := r.estimatePendingBytes()
	*pass = backfill{schema: pass.schema, backfillPosition: backfillPosition{Fields: pass.Fields}, suspension: &suspension{
		releasedBytes:       r.index.GetStats().KeywordBytesAvailable - previousBytes,
		reserveBytes:        getFieldReserveBytes(r.index.GetStats()),
		initialPendingBytes: pendingBytes, pendingBytes: pendingBytes, nextCheckAt: time.Now().Add(suspensionCheckInterval),
	}}
	r.publishBackfill()
	return err
}

// suspendBackfillIfFull keeps half of getFieldReserveBytes for writes.
func (r *run) suspendBackfillIfFull() error {
	if !r.backfill.holdsMemory() {
		return nil
	}
	if stats := r.index.GetStats(); stats.KeywordBytesAvailable < getFieldReserveBytes(stats)/2 {
		return r.suspendBackfill()
	}
	return nil
}

// restartBackfillIfPossible ends the suspension if its required memory is free.
func (r *run) restartBackfillIfPossible() (hasRestarted bool, err error) {
	s := r.backfill.suspension
	if time.Now().Before(s.nextCheckAt) {
		return false, nil
	}
	if s.pendingBytes, err = r.estimatePendingBytes(); err != nil {
		return false, err
	}
	if r.index.GetStats().KeywordBytesAvailable >= s.getRequiredBytes() {
		return true, r.indexFields(r.backfill.schema)
	}
	s.nextCheckAt = time.Now().Add(suspensionCheckInterval)
	r.publishBackfill()
	return false, nil
}

// estimatePendingBytes returns the memory that the pending fields would take if all their keywords were distinct.
// Its sample is the first slice of a backfill.
func (r *run) estimatePendingBytes() (int64, error) {
	var recordCount, fieldBytes, cost int
	err := r.builder.config.Store.WithView(func(view *store.View) error {
		return view.ScanRecords(record.FullRange, record.Key{}, func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
			for id, value := range stored.Fields.All() {
				if r.backfill.Fields.Contains(id) {
					cost += index.GetValueCost(value)
				}
			}
			recordCount, fieldBytes = recordCount+1, fieldBytes+len(stored.Fields)
			return recordCount < sliceKeyCount && fieldBytes < maxBatchBytes/2, nil
		})
	})
	return int64(cost) * int64(r.index.GetStats().RowCount) / int64(max(1, recordCount)), err
}
