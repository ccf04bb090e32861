package index

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/index/component"
)

// GetWorkRates returns the measured rate of each kind of work. Any goroutine may call it.
func (x *Index) GetWorkRates() admission.WorkRates {
	rates := x.meters.GetRates()
	for _, m := range x.listMembers() {
		rates = m.LimitWorkRates(rates)
	}
	return rates
}

// HasCostlyKeywords reports whether a write may have to remove a keyword so long that its weight understates that.
// Any goroutine may call it.
func (x *Index) HasCostlyKeywords() bool { return x.table.HasCostlyKeywords() }

// writeRows applies writes to the columns and the components, and meters that.
func (x *Index) writeRows(writes []component.Write) error {
	if len(writes) == 0 {
		return nil
	}
	start, previousListChangeCount := time.Now(), x.CountListChanges()
	entryCount, createdCount, longBytes, previousAddedBytes := len(writes), 0, 0, x.table.SumAddedLongBytes()
	for _, write := range writes {
		for _, value := range x.batch.changes[write.LastChange].Fields.All() {
			longBytes += admission.SumLongKeywordBytes(value)
			count := admission.CountEntries(value)
			if entryCount += count; write.IsCreated {
				createdCount += count
			}
		}
	}
	x.batch.changedFieldCount = 0
	if err := x.writeSlices(writes); err != nil {
		return err
	}
	// Both counts omit the removed scalars, which can only lower the rates.
	changedCount := max(createdCount+x.batch.changedFieldCount, x.CountListChanges()-previousListChangeCount)
	busy := time.Since(start)
	if changedCount*admission.MinSampleDivisor >= entryCount {
		x.meters[admission.ChangedEntryWork].Record(admission.ComputeEntryWork(changedCount), busy)
	}
	// The new keywords must be enough of the long ones, and of all entries.
	addedBytes := x.table.SumAddedLongBytes() - previousAddedBytes
	if addedBytes*admission.MinSampleDivisor >= max(longBytes, entryCount*admission.MaxShortKeywordBytes) {
		x.recordKeywordWork(addedBytes, busy)
	} else {
		x.sampleKeywordWork(longBytes)
	}
	x.meters[admission.UnchangedEntryWork].Record(admission.ComputeEntryWork(max(entryCount, changedCount)), busy)
	return nil
}
