package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// Each kind of request runs in pagesRoundCount intervals, between those of the others.
	pagesRoundCount = 5
	// pagesConcurrency leaves processors to the writes.
	pagesConcurrency = 4
	// searchesPerRecallQuery distinct searches keep the CPU cache from holding their neighborhoods.
	searchesPerRecallQuery = 3
)

// PagesRow is the cost of one kind of request of a results page, during the writes of the run.
type PagesRow struct {
	Name string `json:"name"`
	// CPUMicroseconds is the median over the rounds, without the CPU time of the writes.
	CPUMicroseconds float64      `json:"cpu_us"`
	Requests        RequestStats `json:"requests"`
	PageRecall
}

// PageRecall describes the answers of a search after the writes. It is zero for facets.
type PageRecall struct {
	// Recall covers the page and the records before it.
	Recall *float64 `json:"recall,omitempty"`
	// RecallAlone compares the page with the nearest records that are not before it. It counts every earlier miss again.
	RecallAlone *float64 `json:"recall_alone,omitempty"`
}

// PagesPhase describes later pages, group_by and facets.
type PagesPhase struct {
	Rows []PagesRow `json:"rows"`
	// The searches of the mix run alone, and beside Traffic.Concurrency clients that ask for facets without pause.
	SearchesAlone        RequestStats `json:"searches_alone"`
	SearchesBesideFacets RequestStats `json:"searches_beside_facets"`
	FacetsPerSecond      float64      `json:"facets_per_second"`
	ChangesPerSecond     float64      `json:"changes_per_second"`
}

// pagesCase is one kind of request, with its measurements.
type pagesCase struct {
	name string
	send func(ctx context.Context, requestType string) error
	// check runs after the writes. It reports violations, and returns the recall of a search.
	check func(context.Context) (PageRecall, error)
	costs []float64
}

// runPages measures each case during the writes, and checks its answers after them.
func (r *runner) runPages(ctx context.Context) error {
	classes, random := r.generator.ListSearchClasses(), rand.New(rand.NewPCG(r.config.Seed, uint64(r.runIndex)))
	findClass := func(name string) workload.SearchClass {
		return classes[slices.IndexFunc(classes, func(class workload.SearchClass) bool { return class.Name == name })]
	}
	cases := []*pagesCase{
		r.newFacetsCase("category 9%", findClass("category 9%, same").Draw(random).Filter),
		r.newFacetsCase("category 1%", findClass("category 1%, same").Draw(random).Filter),
		r.newFacetsCase("unfiltered", workload.Filter{}),
	}
	pages := searchPages[:1]
	if !r.config.PagesByClass {
		pages, classes = searchPages, []workload.SearchClass{findClass("category 9%, same"), findClass("price 10%")}
	}
	for _, class := range classes {
		searchCases, err := r.newSearchCases(ctx, class, pages, random)
		if err != nil {
			return err
		}
		cases = append(cases, searchCases...)
	}
	phase, start := &PagesPhase{}, time.Now()
	writeContext, stopWrites := context.WithCancel(ctx)
	var writes sync.WaitGroup
	writes.Go(func() {
		r.runUntilCanceled(writeContext, writeRequest, r.config.Traffic.Rates.Changes/float64(r.config.Traffic.BatchSize),
			func(scheduled time.Time) { r.sendChanges(ctx, scheduled) })
	})
	err := r.measurePagesCases(ctx, cases, phase)
	stopWrites()
	writes.Wait()
	phase.ChangesPerSecond = float64(r.recorder.Load().computeStats(writeRequest).Succeeded) / time.Since(start).Seconds()
	for i := 0; i < len(cases) && err == nil; i++ {
		slices.Sort(cases[i].costs)
		row := PagesRow{
			Name:            cases[i].name,
			CPUMicroseconds: cases[i].costs[pagesRoundCount/2], Requests: r.recorder.Load().computeStats(cases[i].name),
		}
		row.PageRecall, err = cases[i].check(ctx)
		phase.Rows = append(phase.Rows, row)
	}
	r.report.Pages = phase
	return err
}

func (r *runner) runUntilCanceled(ctx context.Context, requestType string, rate float64, send func(scheduled time.Time)) {
	openLoop{
		start: time.Now(), duration: 24 * time.Hour, rate: rate, maxInFlight: r.config.Traffic.MaxInFlight, send: send,
		skip: func() { r.beginRequest(requestType, time.Now()).finish(Counts{Unsent: 1}) },
	}.run(ctx)
}

func (r *runner) measurePagesCases(ctx context.Context, cases []*pagesCase, phase *PagesPhase) error {
	const searchAlone, searchBesideFacets, facetsBesideSearch = "search alone", "search beside facets", "facets beside search"
	interval, recorder := r.config.PagesDuration/pagesRoundCount, r.recorder.Load()
	pause := func() { concurrent.Sleep(ctx, interval) }
	runBesideSearches := func(requestType string, run func()) {
		searchContext, stopSearches := context.WithTimeout(ctx, interval)
		defer stopSearches()
		var others sync.WaitGroup
		others.Go(run)
		r.runUntilCanceled(searchContext, requestType, r.config.Traffic.Rates.Searches, func(scheduled time.Time) {
			_ = r.sendMixedSearch(ctx, r.clients.newTarget(requestType), scheduled) // The error is recorded.
		})
		others.Wait()
	}
	for range pagesRoundCount {
		for _, current := range cases {
			// The writes' CPU time varies with the graph's repair, so it is measured right before each case.
			writeCores, _, err := r.measureCores(ctx, func() { concurrent.Sleep(ctx, interval/2) })
			if err != nil {
				return err
			}
			previousCount := recorder.computeStats(current.name).Succeeded
			cores, seconds, err := r.measureCores(ctx, func() {
				runClosedLoop(ctx, pagesConcurrency, time.Now().Add(interval), func() { _ = current.send(ctx, current.name) })
			})
			if err != nil {
				return err
			}
			count := recorder.computeStats(current.name).Succeeded - previousCount
			current.costs = append(current.costs, divide(1e6*(cores-writeCores)*seconds, float64(count)))
		}
		runBesideSearches(searchAlone, pause)
		runBesideSearches(searchBesideFacets, func() {
			runClosedLoop(ctx, r.config.Traffic.Concurrency, time.Now().Add(interval), func() {
				_ = cases[0].send(ctx, facetsBesideSearch)
			})
		})
	}
	phase.SearchesAlone, phase.SearchesBesideFacets =
		recorder.computeStats(searchAlone), recorder.computeStats(searchBesideFacets)
	phase.FacetsPerSecond = float64(recorder.computeStats(facetsBesideSearch).Succeeded) / r.config.PagesDuration.Seconds()
	return nil
}

// measureCores returns the mean number of cores that all nodes use during run, and its duration.
func (r *runner) measureCores(ctx context.Context, run func()) (cores, seconds float64, _ error) {
	before, err := r.monitor.sampleStatus(ctx)
	if err != nil {
		return 0, 0, err
	}
	start := time.Now()
	run()
	after, err := r.monitor.sampleStatus(ctx)
	if err != nil {
		return 0, 0, err
	}
	seconds = time.Since(start).Seconds()
	return (after.CPUSeconds - before.CPUSeconds) / seconds, seconds, nil
}

// newPageFacets counts the sellers, the categories and six ranges of prices.
func newPageFacets() map[string]*lagboundv1.Facet {
	return map[string]*lagboundv1.Facet{
		workload.SellerField: {}, workload.CategoryField: {},
		workload.PriceField: {Boundaries: model.PriceBoundaries[:]},
	}
}

func (r *runner) newFacetsCase(filterName string, filter workload.Filter) *pagesCase {
	request := &lagboundv1.FacetsRequest{Filter: filter.ToProto(), Facets: newPageFacets()}
	return &pagesCase{
		name: filterName + ": three facets",
		send: func(ctx context.Context, requestType string) error {
			return r.sendRead(ctx, requestType, time.Now(), func(ctx context.Context) (func(model.Read) error, error) {
				response, err := r.clients.measured.Facets(ctx, request)
				return func(model.Read) error { return model.CheckRangeTotal(response) }, err
			})
		},
		check: func(ctx context.Context) (PageRecall, error) {
			// The model does not know the records of probes, which have none of its categories.
			listings := filter
			if len(listings.Categories) == 0 {
				listings.Categories = slices.Sorted(slices.Values(workload.ListCategories()))
			}
			response, err := r.clients.retrying.Facets(ctx, &lagboundv1.FacetsRequest{
				Filter: listings.ToProto(), Facets: request.Facets,
			})
			if err == nil && r.model.GetUnresolvedCount() == 0 {
				r.reportViolation(r.model.CheckFacets(listings, response))
			}
			return PageRecall{}, err
		},
	}
}

func (p *PagesPhase) writeTable(w io.Writer) {
	if p == nil {
		return
	}
	fmt.Fprintf(w, "\nresults pages, at %.0f changes/s\tCPU us\tp50 ms\tp99 ms\tunserved\trecall\tof the page alone\n",
		p.ChangesPerSecond)
	for _, row := range p.Rows {
		recall := "-\t-"
		if row.Recall != nil && row.RecallAlone != nil {
			recall = fmt.Sprintf("%.4f\t%.4f", *row.Recall, *row.RecallAlone)
		}
		fmt.Fprintf(w, "%s\t%.0f\t%.1f\t%.1f\t%.1f%%\t%s\n",
			row.Name, row.CPUMicroseconds, row.Requests.P50Ms, row.Requests.P99Ms,
			100*row.Requests.computeUnservedShare(), recall)
	}
	fmt.Fprintf(w, "search p50 and p99: %.1f and %.1f ms alone, %.1f and %.1f ms beside %.0f facets/s\n",
		p.SearchesAlone.P50Ms, p.SearchesAlone.P99Ms, p.SearchesBesideFacets.P50Ms,
		p.SearchesBesideFacets.P99Ms, p.FacetsPerSecond)
}
