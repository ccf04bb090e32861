package vectorindex

import (
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// hintedInsertsPerSearch inserts with a hint count as one without, because hints may stop at any time.
	hintedInsertsPerSearch = 3
	// minGraphSampleCount inserts or searches replace the initial rate of graph work.
	minGraphSampleCount = 2048
	// A search with sampleSearchWidth takes about as long as an insert of 768 dimensions, and longer than smaller ones.
	sampleSearchWidth, maxSampleTombstones = 128, 1000
)

// LimitWorkRates implements component.Component.
func (x *Index) LimitWorkRates(rates admission.WorkRates) admission.WorkRates {
	// The cost of an insert rises with the share of tombstones, up to about twice.
	stats := x.graph.GetStats()
	tombstoneShare := float64(stats.TombstoneCount) / float64(max(1, stats.TombstoneCount+stats.LiveCount))
	sampler := &x.distanceSampler
	return rates.LimitGraphRate(sampler.meter.GetRate()/(1+tombstoneShare), 1-float64(sampler.plainPercent.Load())/100)
}

// recordGraphWork meters the batch's embeddings, of which newCount were not yet in the graph.
func (x *Index) recordGraphWork(newCount int, busy time.Duration) {
	hints := x.update.hints
	if newCount == 0 || newCount*admission.MinSampleDivisor < len(hints) {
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
	work *= admission.ComputeGraphWork(x.Dimensions) * uint64(newCount)
	x.meters[admission.GraphWork].Record(work/uint64(hintedInsertsPerSearch*len(hints)), busy)
}

// sampleGraphWork meters searches for the batch's embeddings, until the rate has enough samples. Leaders charge
// a repeated embedding as an insert, so a loaded index that gets only those would keep the window of the initial rate.
// A small graph is fast to search, so it yields at most one sample for each slot.
func (x *Index) sampleGraphWork() {
	embeddings := x.update.embeddings
	count := min(len(embeddings), min(x.graph.GetStats().LiveCount, minGraphSampleCount)-x.graphSampleCount)
	if count <= 0 {
		return
	}
	startedAt := time.Now()
	x.rows.GetWorkerPool().Run(concurrent.Loop{Length: count, ItemLength: 1, MaxWorkers: count}, func(_, start, end int) {
		for _, embedding := range embeddings[start:end] {
			searcher := x.graph.AcquireSearcher(embedding)
			searcher.Search(nil, sampleSearchWidth, maxSampleTombstones)
			searcher.Release()
		}
	})
	x.graphSampleCount += count
	work := uint64(count) * admission.ComputeGraphWork(x.Dimensions)
	x.meters[admission.GraphWork].Record(work, time.Since(startedAt))
}
