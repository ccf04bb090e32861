package bench

import (
	"context"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// selectSearchClass finds the class of Traffic.SearchClass, if that is set.
func (r *runner) selectSearchClass(generator *workload.Generator) error {
	name := r.config.Traffic.SearchClass
	if name == "" {
		return nil
	}
	var names []string
	for _, class := range generator.ListSearchClasses() {
		if class.Name == name {
			r.searchClass = &class
			return nil
		}
		names = append(names, class.Name)
	}
	return fmt.Errorf("--search-class is %q; expected one of %q", name, names)
}

// listMixClasses returns the classes of the searches that sendMixedSearch sends.
func (r *runner) listMixClasses() []workload.MixClass {
	if r.searchClass == nil {
		return workload.MixClasses
	}
	return []workload.MixClass{{Name: r.searchClass.Name, Share: 1}}
}

// sendMixedSearch sends a search of the selected class, or one of the mix under a filter that a known listing matches.
func (r *runner) sendMixedSearch(ctx context.Context, target target, scheduled time.Time) error {
	random, class := r.newRandom(), r.listMixClasses()[0]
	request := &model.Request{Limit: r.config.Traffic.SearchK}
	var search workload.Search
	if r.searchClass != nil {
		search = r.searchClass.Draw(random)
	} else {
		class, request.Witness = workload.DrawMixClass(random), r.model.DrawWitness(random, r.lagBound)
		search = r.generator.DrawMatchingSearch(random, class, r.generator.ComputeFields(request.Witness.Listing))
	}
	request.Embedding, request.Filter = search.Embedding, search.Filter
	records, err := r.sendSearchRequest(ctx, target, scheduled, request)
	if err == nil && r.recorder.Load().phase == runPhase {
		r.sampleSearch(random, class, sampledSearch{
			Search:  model.Search{Search: search, UnchangedSince: scheduled.Add(-r.lagBound)},
			records: records, latency: time.Since(scheduled),
		})
	}
	return err
}
