package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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
	findNeighbors := sync.OnceValues(func() ([][]model.Neighbor, error) {
		return r.model.FindNearest(ctx, checked, record.MaxResultCount)
	})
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
			check: func(ctx context.Context) (PageRecall, error) {
				if r.config.PagesByClass {
					return PageRecall{}, nil // The recall phase checks all classes in one scan of the model.
				}
				neighbors, err := findNeighbors()
				if err != nil {
					return PageRecall{}, err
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
func (r *runner) preparePage(
	ctx context.Context, search model.Search, page searchPage,
) (*lagboundv1.SearchRequest, []*lagboundv1.Record, error) {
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
		err = fmt.Errorf("a search has %d matches; %s requires %d, so raise --records",
			len(earlier.GetRecords()), page.name, page.depth)
	}
	return message, earlier.GetRecords(), err
}

// getName returns what only one result may have: a seller or an id.
func (p searchPage) getName(id string, fields workload.Fields) string {
	if p.isGrouped {
		return fields.Seller
	}
	return id
}

// listExpectedDistances returns those of the first count neighbors with distinct names that are not in excluded.
func (r *runner) listExpectedDistances(
	page searchPage, neighbors []model.Neighbor, excluded map[string]bool, count int,
) (distances []float32) {
	names := map[string]bool{}
	for _, neighbor := range neighbors {
		name := page.getName(neighbor.Listing.FormatID(), r.generator.ComputeFields(neighbor.Listing))
		if len(distances) < count && !excluded[name] && !names[name] {
			distances, names[name] = append(distances, neighbor.Distance), true
		}
	}
	return distances
}

func (r *runner) measurePageRecall(
	ctx context.Context, searches []model.Search, neighbors [][]model.Neighbor, page searchPage,
) (PageRecall, error) {
	if err := r.waitUntilSearchable(ctx); err != nil {
		return PageRecall{}, err
	}
	together, alone := newRecallTally(page.name), newRecallTally(page.name)
	err := processRanges(ctx, recallConcurrency, len(searches), 1, func(i, _ int) error {
		message, earlier, err := r.preparePage(ctx, searches[i], page)
		if err != nil {
			return err
		}
		response, err := r.clients.retrying.Search(ctx, message)
		if err != nil {
			return err
		}
		// isEarlier has the name of every record.
		all, isEarlier := slices.Concat(earlier, response.GetRecords()), map[string]bool{}
		for index, found := range all {
			isEarlier[page.getName(found.GetId(), workload.DecodeFields(found.GetFields()))] = index < len(earlier)
		}
		if len(isEarlier) < len(all) {
			r.reportViolation(fmt.Errorf("repeated result: only %d of the %d records up to %s are distinct",
				len(isEarlier), len(all), page.name))
		}
		expected := r.listExpectedDistances(page, neighbors[i], nil, page.depth+recallK)
		r.checkResultCount(page.name, all, len(expected))
		together.addSearch(countHits(all, expected), len(expected), 0)
		expected = r.listExpectedDistances(page, neighbors[i], isEarlier, recallK)
		alone.addSearch(countHits(response.GetRecords(), expected), len(expected), 0)
		return nil
	})
	return PageRecall{
		Recall:      computeRecall(together.counts.HitCount, together.counts.ExpectedCount),
		RecallAlone: computeRecall(alone.counts.HitCount, alone.counts.ExpectedCount),
	}, err
}
