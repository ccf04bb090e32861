package driver

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lagbound/lagbound/test/checker"
)

// PartialTimeout is long enough for a node to give up on an unavailable shard.
const PartialTimeout = 8 * time.Second

// generateFacets returns a facet for each field that the workload uses, except expires_at.
func (g Generator) generateFacets() []checker.Facet {
	price := 1 + g.Int64N(maxPrice)
	facets := []checker.Facet{
		{Field: "seller", Limit: 1 + g.IntN(2*sellerCount)}, {Field: "category", Limit: 1 + g.IntN(2*categoryCount)},
		{Field: "price", Boundaries: []int64{price, price + 1 + g.Int64N(60)}},
	}
	if g.usesLists {
		facets = append(facets, checker.Facet{Field: "sizes", Limit: 1 + g.IntN(3*commonSizeCount)})
	}
	return facets
}

// sendBrowseQuery asks for facets, or for the pages of a search, perhaps with groups, from several nodes.
// Facets and strong searches wait for a builder, and require mayBlock.
func (w *Workload[N]) sendBrowseQuery(ctx context.Context, random Generator, node N, mayBlock bool) {
	if mayBlock && random.IsChosen(65) {
		node.GetClient().Query(ctx, random.generateFacetQuery())
		return
	}
	getNextClient := func() *checker.Client { return w.ChooseNode(random).GetClient() }
	request := random.generatePagedSearch(mayBlock)
	request.KeepsExample = request.LikeID != "" && w.driver.IsFinalized.Load()
	node.GetClient().SearchAcrossNodes(ctx, request, getNextClient)
}

func (g Generator) generateFacetQuery() checker.QueryRequest {
	request, facets := g.GenerateQuery(checker.Count, g.IsChosen(50)), g.generateFacets()
	request.Facets = facets[g.IntN(len(facets)):]
	return request
}

func (g Generator) generatePagedSearch(isStrong bool) checker.QueryRequest {
	request := g.GenerateQuery(checker.Search, isStrong)
	request.MaxPages = 1 + g.IntN(4)
	if g.IsChosen(65) {
		request.GroupField, request.GroupLimit = []string{"seller", "seller", "category", "price"}[g.IntN(4)], max(1, g.IntN(4))
	}
	if g.IsChosen(30) && request.Text == nil && request.Boosts == nil {
		request.LikeID, request.Embedding = g.GenerateID(), 0
	}
	return request
}

// SendPartialQuery sends a request with allow_partial.
func (w *Workload[N]) SendPartialQuery(_ context.Context, random Generator, node N) {
	request := random.generatePartialQuery()
	RunWithTimeout(PartialTimeout, func(ctx context.Context) { node.GetClient().Query(ctx, request) })
}

// generatePartialQuery returns a request with allow_partial, of any kind that the cluster supports.
func (g Generator) generatePartialQuery() (request checker.QueryRequest) {
	kinds := []checker.QueryKind{checker.FieldQuery, checker.Count, checker.Search}
	switch choice := g.IntN(5); {
	case choice < len(kinds):
		request = g.GenerateQuery(kinds[g.IntN(len(kinds))], g.IsChosen(50))
	case choice == len(kinds):
		request = g.generateFacetQuery()
	default:
		request = g.generatePagedSearch(g.IsChosen(50))
	}
	request.AllowsPartial = true
	return request
}

// sendFinalBrowseQueries asks node for facets and grouped pages, whose answers no write leaves in doubt.
func (d *Driver[N]) sendFinalBrowseQueries(node N) {
	facets := d.NewGenerator(rand.New(rand.NewPCG(d.Seed, 0))).generateFacets()
	d.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true, Facets: facets})
	d.Query(node, checker.QueryRequest{
		Kind: checker.Search, IsStrong: true, IsExact: true, Embedding: 1, Limit: 25, MaxPages: 2,
		GroupField: "seller", GroupLimit: 2,
	})
}
