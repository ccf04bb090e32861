package builder

import (
	"errors"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/store"
)

const (
	// The delay after a measurement is measurementDelayFactor times its duration, within these limits.
	measurementDelayFactor                   = 10
	minMeasurementDelay, maxMeasurementDelay = time.Second, 5 * time.Minute
)

// suspension says when a backfill that has released its memory starts again. An attempt that fails takes the memory
// of writes for a while, and the removal of values frees no index memory, so the stored values are measured instead.
type suspension struct {
	// requiredBytes of free memory end the suspension. They follow from the latest measurement of the pending
	// fields, or else from what the attempt had reached.
	requiredBytes int64
	// failedBytes is what a failed attempt at a replacement has shown it to need, or 0.
	failedBytes int64
	// measurement is nil between two measurements.
	measurement       *measurement
	nextMeasurementAt time.Time
}

// measurement is a pass over all records, in slices.
type measurement struct {
	fields []record.Field
	// samples has an element for each field.
	samples  []keywordSample
	cursor   record.Key
	busyTime time.Duration
}

func (b *backfill) isPending(field record.Field) bool { return b.Fields.Contains(field.ID) }

// hasOnlyReadyFields reports whether the cluster already uses the pending fields and components, which this node has
// missed or has lost in a crash. They need no reserve, because admission has let writes take it.
func (b *backfill) hasOnlyReadyFields() bool {
	return b.Fields&b.schema.Building == 0 && !b.hasBuildingComponents
}

// lacksOnlyUnusedIndexes reports whether no read uses the pending fields and components.
func (b *backfill) lacksOnlyUnusedIndexes() bool {
	return b.Fields&^b.schema.Building == 0 && b.hasComponents == b.hasBuildingComponents
}

// suspendBackfill drops the pending fields and components. To stop the pass would not stop their growth: every
// change brings its record's stored values, for which admission has not charged it.
func (r *run) suspendBackfill() error {
	pass, previousBytes := &r.backfill, r.index.GetStats().KeywordBytesAvailable
	omitted := pass.Fields | pass.schema.Building&^record.CollectFieldIDs(r.index.GetFields())
	isOmitted := func(field record.Field) bool { return omitted.Contains(field.ID) }
	err := errors.Join(r.setColumns(slices.DeleteFunc(pass.schema.ListIndexedFields(), isOmitted)),
		r.setComponents(r.selectCompleteComponents(r.builder.config.Index.GetDefinitions(pass.schema))))
	if err != nil {
		return err
	}
	stats := r.index.GetStats()
	pass.Cursor, pass.targets, pass.isScanned = record.Key{}, nil, false
	if pass.isReplacement {
		return r.suspendReplacement(stats.ComputeUnmeasuredRetryBytes())
	}
	pass.suspension = &suspension{
		requiredBytes:     stats.ComputeRetryBytes(stats.KeywordBytesAvailable-previousBytes, pass.hasOnlyReadyFields()),
		nextMeasurementAt: time.Now().Add(minMeasurementDelay),
	}
	if pass.hasOnlyReadyFields() || pass.hasComponents {
		// The next attempt needs more free memory than this one had, or a measurement.
		pass.suspension.requiredBytes = stats.ComputeUnmeasuredRetryBytes()
	}
	r.publishBackfill()
	return nil
}

func (r *run) suspendBackfillIfFull() error {
	err := r.dropCompleteReplacementIfFull()
	if err == nil && !r.backfill.holdsMemory() && r.builder.provisional.fields != 0 &&
		r.index.GetStats().MustSuspendBackfill(true) {
		_, err = r.suspendProvisionalFields()
	}
	if err != nil || !r.backfill.holdsMemory() {
		return err
	}
	pass, stats := &r.backfill, r.index.GetStats()
	if stats.MustSuspendBackfill(pass.hasOnlyReadyFields()) || pass.isReplacement && stats.MustSuspendReplacement(false) {
		return r.suspendBackfill()
	}
	return nil
}

// advanceSuspension ends the suspension if its required memory is free, or else measures a slice of the records.
func (r *run) advanceSuspension() (hasWorked bool, err error) {
	pass, s := &r.backfill, r.backfill.suspension
	if pass.isReplacement {
		r.updateReplacementEstimate()
	}
	if r.index.GetStats().KeywordBytesAvailable >= s.requiredBytes {
		return true, r.indexFields(pass.schema)
	}
	if s.measurement == nil {
		// A measurement covers only fields.
		if pass.hasComponents || !pass.hasUnmeasuredChanges || time.Now().Before(s.nextMeasurementAt) {
			return false, nil
		}
		pass.hasUnmeasuredChanges, s.measurement = false, &measurement{}
		for _, field := range pass.schema.ListIndexedFields() {
			if pass.isPending(field) {
				s.measurement.fields = append(s.measurement.fields, field)
				s.measurement.samples = append(s.measurement.samples, keywordSample{keywords: map[uint64]sampledKeyword{}})
			}
		}
	}
	if isFinal, err := s.measurement.readSlice(r.builder.config.Store); !isFinal || err != nil {
		return true, err
	}
	return true, r.finishMeasurement()
}

func (m *measurement) readSlice(source *store.Store) (isFinal bool, err error) {
	start, recordCount, fieldBytes, isFinal := time.Now(), 0, 0, true
	err = source.WithView(func(view *store.View) error {
		return view.ScanRecords(record.FullRange, m.cursor,
			func(key record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				for i, field := range m.fields {
					m.samples[i].addRecord(stored.Fields.Get(field.ID))
				}
				m.cursor, recordCount, fieldBytes = key, recordCount+1, fieldBytes+len(stored.Fields)
				isFinal = recordCount < sliceKeyCount && fieldBytes < maxBatchBytes/2
				return isFinal, nil
			})
	})
	m.busyTime += time.Since(start)
	return isFinal, err
}

func (r *run) finishMeasurement() error {
	s, m := r.backfill.suspension, r.backfill.suspension.measurement
	var valueBytes int64
	s.measurement = nil
	s.nextMeasurementAt = time.Now().Add(min(max(measurementDelayFactor*m.busyTime, minMeasurementDelay), maxMeasurementDelay))
	for i, field := range m.fields {
		columnBytes, err := r.index.EstimateFieldBytes(field.Type)
		if err != nil {
			return err
		}
		keywordBytes, _ := m.samples[i].estimateBytes(m.samples[i].recordCount)
		valueBytes += columnBytes + keywordBytes
	}
	s.requiredBytes = r.index.GetStats().ComputeRetryBytes(valueBytes, r.backfill.hasOnlyReadyFields())
	r.publishBackfill()
	return nil
}
