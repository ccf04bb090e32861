package index

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
)

const (
	// A period measures a kind of work only if at least one in minSampleDivisor of its items is of that kind.
	// The time of the cheaper items would otherwise dominate.
	minSampleDivisor = 4
	// hintedInsertsPerSearch inserts with a hint count as one without, because hints may stop at any time.
	hintedInsertsPerSearch = 3
)

// GetWorkRates returns the measured rate of each kind of work. Any goroutine may call it.
func (x *Index) GetWorkRates() admission.WorkRates { return x.meters.GetRates() }

// recordGraphWork meters the batch's embeddings, of which newCount were not yet in the graph.
func (x *Index) recordGraphWork(newCount int, busy time.Duration) {
	hints := x.batch.hints
	if newCount == 0 || newCount*minSampleDivisor < len(hints) {
		return
	}
	var work uint64
	for _, hint := range hints {
		if len(hint) > 0 {
			work++
		} else {
			work += hintedInsertsPerSearch
		}
	}
	work *= admission.ComputeGraphWork(x.config.Schema.Dimensions) * uint64(newCount)
	x.meters[admission.GraphWork].Record(work/uint64(hintedInsertsPerSearch*len(hints)), busy)
}

// writeRows applies changes to the table and the links, and meters that.
func (x *Index) writeRows(changes []netChange) error {
	if len(changes) == 0 {
		return nil
	}
	start, previousListChangeCount := time.Now(), x.CountListChanges()
	entryCount, createdCount := len(changes), 0
	for _, net := range changes {
		for _, value := range x.batch.changes[net.last].Fields.All() {
			count := admission.CountEntries(value)
			if entryCount += count; net.row == noRow {
				createdCount += count
			}
		}
	}
	if err := x.writeSlices(changes); err != nil {
		return err
	}
	// Both counts omit the replaced and deleted scalars, which can only lower the rates.
	changedCount, busy := max(createdCount, x.CountListChanges()-previousListChangeCount), time.Since(start)
	if changedCount*minSampleDivisor >= entryCount {
		x.meters[admission.ChangedEntryWork].Record(admission.ComputeEntryWork(changedCount), busy)
	}
	x.meters[admission.UnchangedEntryWork].Record(admission.ComputeEntryWork(max(entryCount, changedCount)), busy)
	return nil
}
