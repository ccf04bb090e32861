package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// newListing returns listing "m<number>", whose price and distance from the origin are number.
func newListing(number int, seller string) *lagboundv1.Operation {
	put := newPut(fmt.Sprint("m", number), int64(number), float32(number), 0, 0, 0)
	if seller != "" {
		put.Fields["seller"] = &lagboundv1.Value{Kind: &lagboundv1.Value_Keyword{Keyword: seller}}
	}
	return put
}

func (f *fixture) loadSellers(count int, getSeller func(number int) string) {
	operations := make([]*lagboundv1.Operation, count)
	for i := range operations {
		operations[i] = newListing(i, getSeller(i))
	}
	f.mustWrite(operations...)
}

// buildRealIndex makes the nodes count facets and limit groups, with a real index of the present rows.
func (f *fixture) buildRealIndex() {
	state := f.metadata.state.Load()
	built, err := index.New(index.Config{Schema: state.Schema, Budget: memory.NewBudget("index", 64<<20), Workers: 1})
	require.NoError(f.t, err)
	f.t.Cleanup(built.Close)
	f.change(func(data *fakeData) {
		var changes []index.Change
		for key, row := range data.rows {
			changes = append(changes, index.Change{
				Key: key, Fields: row.base.Fields, Embedding: row.embedding, EmbeddingChanged: true,
			})
		}
		slices.SortFunc(changes, func(a, b index.Change) int { return a.Key.Compare(b.Key) })
		require.NoError(f.t, built.Apply(changes))
		data.realIndex = built
	})
}

func (s *fakeServer) resolveScope(message *peerpb.Scope) (index.Scope, []*peerpb.Refusal) {
	served, refusals := s.scanIndex(message, func(record.Key, fakeRow) {})
	filter, _ := record.DecodeFilter(message.Filter) // scanIndex has checked it.
	return index.Scope{Ranges: served, Filter: filter}, refusals
}

func (s *fakeServer) Facets(ctx context.Context, message *peerpb.FacetsRequest) (*peerpb.FacetsResponse, error) {
	var indexError error
	response, err := serveCall(ctx, s, message, func(response *peerpb.FacetsResponse) {
		if s.data.countFacet != nil {
			response.Facets = append(response.Facets, s.data.countFacet(s, message.Facets[0]))
			return
		}
		var facets []index.Facet
		for _, facet := range message.Facets {
			facets = append(facets, index.Facet{
				Field: record.FieldID(facet.Field), Boundaries: facet.Boundaries, Limit: int(facet.Limit), Values: facet.Values,
			})
		}
		scope, refusals := s.resolveScope(message.Scope)
		result, err := s.data.realIndex.CountFacets(ctx, scope, facets)
		response.Count, response.Refusals, indexError = uint64(result.Count), refusals, err
		for _, counts := range result.Facets {
			response.Facets = append(response.Facets, &peerpb.FacetCounts{Counts: counts.Counts, Values: counts.Values})
		}
	})
	return response, cmp.Or(err, indexError)
}

func (s *fakeServer) searchGroups(message *peerpb.SearchRequest, response *peerpb.SearchResponse) {
	request := index.SearchRequest{
		Embedding: record.Embedding(message.Embedding).Decode(nil), Limit: int(message.Limit), Exact: message.Exact,
		Grouping: &index.Grouping{
			Grouping: record.Grouping{
				Field: record.FieldID(message.Grouping.Field), Limit: int(message.Grouping.Limit), Seed: message.Grouping.Seed,
			},
			SpareLimit: int(message.Grouping.SpareLimit), MaxCandidateCount: peerpb.MaxCandidateCount,
		},
	}
	request.Scope, response.Refusals = s.resolveScope(message.Scope)
	candidates, _ := s.data.realIndex.Search(context.Background(), request) // Only a hedge can outlive the index.
	for _, candidate := range candidates {
		response.Keys, response.Distances = append(response.Keys,
			candidate.Key[:]...), append(response.Distances, candidate.Distance)
		response.Groups = append(response.Groups, uint64(candidate.Group))
	}
}
