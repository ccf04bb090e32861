package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// searchPage is a page of recallK records that follows depth others. If isGrouped, each seller has one record.
type searchPage struct {
	name      string
	depth     int
	isGrouped bool
}

var searchPages = []searchPage{
	{"page 1", 0, false}, {"page 2", recallK, false}, {"page 5", 4 * recallK, false}, {"page 10", 9 * recallK, false},
	{"page 100", 99 * recallK, false}, {"group_by", 0, true}, {"group_by, page 2", recallK, true},
}

// newSearchCases returns a case for each of pages, on the same searches of class.
func (r *runner) newSearchCases(
	ctx context.Context, class workload.SearchClass, pages []searchPage, random *rand.Rand,
) (cases []*pagesCase, _ error) {
	searches := make([]model.Search, searchesPerRecallQuery*r.config.RecallQueryCount)
	for i := range searches {
		searches[i].Search = class.Draw(random)
	}
	checked := searches[:r.config.RecallQueryCount]
	findNeighbors := sync.OnceValues(func() ([][]model.Neighbor, error) { return r.model.FindNearest(ctx, checked, record.MaxResultCount) })
	for _, page := range pages {
		messages := make([]*lagboundv1.SearchRequest, len(searches))
		err := processRanges(ctx, recallConcurrency, len(searches), 1, func(i, _ int) (err error) {
			messages[i], _, err = r.preparePage(ctx, searches[i], page)
			return err
		})
		if err != nil {
			return nil, err
		}
		var sentCount atomic.Int64
		cases = append(cases, &pagesCase{
			name: class.Name + ": " + page.name,
			send: func(ctx context.Context, requestType string) error {
				i := int(sentCount.Add(1)) % len(searches)
				return r.sendRead(ctx, requestType, time.Now(), func(ctx context.Context) (func(model.Read) error, error) {
					response, err := r.clients.measured.Search(ctx, messages[i])
					return func(read model.Read) error {
						return read.CheckResults(newPageRequest(searches[i]), response.GetRecords())
					}, err
				})
			},
			check: func(ctx context.Context) (float64, error) {
				if r.config.PagesByClass {
					return 0, nil // The recall phase checks all classes in one scan of the model.
				}
				neighbors, err := findNeighbors()
				if err != nil {
					return 0, err
				}
				return r.measurePageRecall(ctx, checked, neighbors, page)
			},
		})
	}
	return cases, nil
}

func newPageRequest(search model.Search) *model.Request {
	return &model.Request{Filter: search.Filter, Embedding: search.Embedding, Limit: recallK}
}

// preparePage reads the records before page, and returns them with the request for page.
func (r *runner) preparePage(ctx context.Context, search model.Search, page searchPage) (*lagboundv1.SearchRequest, []*lagboundv1.Record, error) {
	message := r.buildSearch(newPageRequest(search))
	if page.isGrouped {
		message.GroupBy = &lagboundv1.GroupBy{Field: workload.SellerField}
	}
	if page.depth == 0 {
		return message, nil, nil
	}
	message.K = new(uint32(page.depth))
	earlier, err := r.clients.retrying.Search(ctx, message)
	message.K, message.Cursor = new(uint32(recallK)), earlier.GetNextCursor()
	if err == nil && message.Cursor == "" {
		err = fmt.Errorf("a search has %d matches; %s requires %d, so raise --records", len(earlier.GetRecords()), page.name, page.depth)
	}
	return message, earlier.GetRecords(), err
}

// measurePageRecall compares page with the nearest of neighbors that the records before it leave.
func (r *runner) measurePageRecall(ctx context.Context, searches []model.Search, neighbors [][]model.Neighbor, page searchPage) (float64, error) {
	if err := r.waitUntilSearchable(ctx); err != nil {
		return 0, err
	}
	// Only one record may have each name.
	getName := func(id, seller string) string { return map[bool]string{false: id, true: seller}[page.isGrouped] }
	tally := newRecallTally(page.name)
	err := processRanges(ctx, recallConcurrency, len(searches), 1, func(i, _ int) error {
		message, earlier, err := r.preparePage(ctx, searches[i], page)
		if err != nil {
			return err
		}
		names := map[string]bool{}
		addNames := func(records []*lagboundv1.Record) {
			for _, found := range records {
				name := getName(found.GetId(), workload.DecodeFields(found.GetFields()).Seller)
				if names[name] {
					r.reportViolation(fmt.Errorf("repeated result: %s is twice among the records up to %s", name, page.name))
				}
				names[name] = true
			}
		}
		addNames(earlier)
		var expected []float32
		expectedNames := map[string]bool{}
		for _, neighbor := range neighbors[i] {
			name := getName(neighbor.Listing.FormatID(), r.generator.ComputeFields(neighbor.Listing).Seller)
			if len(expected) < recallK && !names[name] && !expectedNames[name] {
				expected, expectedNames[name] = append(expected, neighbor.Distance), true
			}
		}
		response, err := r.clients.retrying.Search(ctx, message)
		if err == nil {
			addNames(response.GetRecords())
			r.checkResultCount(page.name, response.GetRecords(), len(expected))
			tally.addSearch(countHits(response.GetRecords(), expected), len(expected), 0)
		}
		return err
	})
	return computeRecall(tally.counts.HitCount, tally.counts.ExpectedCount), err
}
