package index

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// A period measures a kind of work only if at least one in minSampleDivisor of its items is of that kind.
	// The time of the cheaper items would otherwise dominate.
	minSampleDivisor = 4
	// hintedInsertsPerSearch inserts with a hint count as one without, because hints may stop at any time.
	hintedInsertsPerSearch = 3
	// minGraphSampleCount inserts or searches replace the initial rate of graph work.
	minGraphSampleCount = 2048
	// A search with sampleSearchWidth takes about as long as an insert of 768 dimensions, and longer than smaller ones.
	sampleSearchWidth, maxSampleTombstones = 128, 1000
)

// GetWorkRates returns the measured rate of each kind of work. Any goroutine may call it.
func (x *Index) GetWorkRates() admission.WorkRates {
	// The cost of an insert rises with the share of tombstones, up to about twice.
	stats := x.graph.GetStats()
	tombstoneShare := float64(stats.TombstoneCount) / float64(max(1, stats.TombstoneCount+stats.LiveCount))
	return x.meters.GetRates().LimitGraphRate(x.distanceSampler.meter.GetRate() / (1 + tombstoneShare))
}

// HasCostlyKeywords reports whether a write may have to remove a keyword so long that its weight understates that.
// Any goroutine may call it.
func (x *Index) HasCostlyKeywords() bool { return x.table.HasCostlyKeywords() }

// recordGraphWork meters the batch's embeddings, of which newCount were not yet in the graph.
func (x *Index) recordGraphWork(newCount int, busy time.Duration) {
	hints := x.batch.hints
	if newCount == 0 || newCount*minSampleDivisor < len(hints) {
		x.sampleGraphWork()
		return
	}
	x.graphSampleCount += newCount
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

// sampleGraphWork meters searches for the batch's embeddings, until the rate has enough samples. Leaders charge
// a repeated embedding as an insert, so a loaded index that gets only those would keep the window of the initial rate.
// A small graph is fast to search, so it yields at most one sample for each slot.
func (x *Index) sampleGraphWork() {
	embeddings := x.batch.embeddings
	count := min(len(embeddings), min(x.graph.GetStats().LiveCount, minGraphSampleCount)-x.graphSampleCount)
	if count <= 0 {
		return
	}
	startedAt := time.Now()
	x.GetWorkerPool().Run(concurrent.Loop{Length: count, ItemLength: 1, MaxWorkers: count}, func(_, start, end int) {
		for _, embedding := range embeddings[start:end] {
			searcher := x.graph.AcquireSearcher(embedding)
			searcher.Search(nil, sampleSearchWidth, maxSampleTombstones)
			searcher.Release()
		}
	})
	x.graphSampleCount += count
	work := uint64(count) * admission.ComputeGraphWork(x.config.Schema.Dimensions)
	x.meters[admission.GraphWork].Record(work, time.Since(startedAt))
}

// writeRows applies changes to the table and the links, and meters that.
func (x *Index) writeRows(changes []netChange) error {
	if len(changes) == 0 {
		return nil
	}
	start, previousListChangeCount := time.Now(), x.CountListChanges()
	entryCount, createdCount, longBytes, previousAddedBytes := len(changes), 0, 0, x.table.SumAddedLongBytes()
	for _, net := range changes {
		for _, value := range x.batch.changes[net.last].Fields.All() {
			longBytes += admission.SumLongKeywordBytes(value)
			count := admission.CountEntries(value)
			if entryCount += count; net.row == noRow {
				createdCount += count
			}
		}
	}
	x.batch.changedFieldCount = 0
	if err := x.writeSlices(changes); err != nil {
		return err
	}
	// Both counts omit the removed scalars, which can only lower the rates.
	changedCount := max(createdCount+x.batch.changedFieldCount, x.CountListChanges()-previousListChangeCount)
	busy := time.Since(start)
	if changedCount*minSampleDivisor >= entryCount {
		x.meters[admission.ChangedEntryWork].Record(admission.ComputeEntryWork(changedCount), busy)
	}
	// The new keywords must be enough of the long ones, and of all entries.
	addedBytes := x.table.SumAddedLongBytes() - previousAddedBytes
	if addedBytes*minSampleDivisor >= max(longBytes, entryCount*admission.MaxShortKeywordBytes) {
		x.recordKeywordWork(addedBytes, busy)
	} else {
		x.sampleKeywordWork(longBytes)
	}
	x.meters[admission.UnchangedEntryWork].Record(admission.ComputeEntryWork(max(entryCount, changedCount)), busy)
	return nil
}
