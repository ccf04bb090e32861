package bench

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// sampledSearch is a search of the run phase with its answer.
type sampledSearch struct {
	model.Search
	class   string
	records []*lagboundv1.Record
	latency time.Duration
}

// sampleSearch keeps about RecallQueryCount searches of each class of the mix, spread over the run.
func (r *runner) sampleSearch(random *rand.Rand, class workload.MixClass, sample sampledSearch) {
	traffic := &r.config.Traffic
	if random.Float64()*class.Share*traffic.Rates.Searches*traffic.Duration.Seconds() < float64(r.config.RecallQueryCount) {
		sample.class = class.Name
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.sampledSearches = append(r.sampledSearches, sample)
	}
}

// measureRecallUnderLoad evaluates the sampled searches after the run. It counts only the listings that have not
// changed since one lag bound before the search, because the model keeps no older state.
func (r *runner) measureRecallUnderLoad(ctx context.Context) error {
	searches := make([]model.Search, len(r.sampledSearches))
	for i, sample := range r.sampledSearches {
		searches[i] = sample.Search
	}
	neighbors, err := r.model.FindNearest(ctx, searches, r.config.Traffic.SearchK)
	if err != nil {
		return err
	}
	var tallies []*recallTally
	for _, class := range r.listMixClasses() {
		tally := newRecallTally(class.Name)
		for i, sample := range r.sampledSearches {
			if sample.class == class.Name {
				hitCount, missCount := r.countUnchangedHits(sample, neighbors[i])
				tally.addSearch(hitCount, hitCount+missCount, sample.latency)
			}
		}
		tallies = append(tallies, tally)
	}
	r.report.RecallUnderLoad, err = r.summarizeRecall(ctx, tallies)
	return err
}

// countUnchangedHits merges the omitted neighbors into the answer. Among the unchanged listings of the first k, it
// counts those that were returned and those that were omitted.
func (r *runner) countUnchangedHits(sample sampledSearch, neighbors []model.Neighbor) (hitCount, missCount int) {
	k, records := r.config.Traffic.SearchK, sample.records
	for _, neighbor := range neighbors {
		id, lastIndex := neighbor.Listing.FormatID(), k-1-missCount
		isReturned := slices.ContainsFunc(records, func(record *lagboundv1.Record) bool { return record.GetId() == id })
		if !isReturned && (lastIndex >= len(records) || isNearer(neighbor.Distance, records[lastIndex].GetDistance())) {
			missCount++
		}
	}
	for _, record := range records[:min(len(records), k-missCount)] {
		if r.model.IsUnchangedSince(record.GetId(), sample.UnchangedSince) {
			hitCount++
		}
	}
	return hitCount, missCount
}
