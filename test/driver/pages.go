package driver

import (
	"context"
	"math/rand/v2"

	"github.com/lagbound/lagbound/test/checker"
)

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
	if random.omitsUpserts {
		return
	}
	if mayBlock && random.IsChosen(65) {
		request, facets := random.GenerateQuery(checker.Count, random.IsChosen(50)), random.generateFacets()
		request.Facets = facets[random.IntN(len(facets)):]
		node.GetClient().Query(ctx, request)
		return
	}
	request := random.GenerateQuery(checker.Search, mayBlock)
	request.MaxPages = 1 + random.IntN(4)
	if random.IsChosen(65) {
		request.GroupField, request.GroupLimit = []string{"seller", "seller", "category", "price"}[random.IntN(4)], max(1, random.IntN(4))
	}
	node.GetClient().SearchAcrossNodes(ctx, request, func() *checker.Client { return w.ChooseNode(random).GetClient() })
}

// sendFinalBrowseQueries asks node for facets and grouped pages, whose answers no write leaves in doubt.
func (d *Driver[N]) sendFinalBrowseQueries(node N) {
	if d.OmitsUpserts.Load() {
		return
	}
	facets := d.NewGenerator(rand.New(rand.NewPCG(d.Seed, 0))).generateFacets()
	d.Query(node, checker.QueryRequest{Kind: checker.Count, IsStrong: true, Facets: facets})
	d.Query(node, checker.QueryRequest{
		Kind: checker.Search, IsStrong: true, IsExact: true, Embedding: 1, Limit: 25, MaxPages: 2, GroupField: "seller", GroupLimit: 2,
	})
}
