package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/lagbound/lagbound/test/checker"
)

// The workload has three sets of ids. Writers contend for the hot ones. The warm
// ones stay unchanged for long enough that queries must return them. The expiring
// ones are purged one group at a time, while writers renew some.
const (
	hotCount        = 24
	warmCount       = 2000
	purgeGroupCount = 12
	purgeGroupSize  = 60

	sellerCount   = 20
	categoryCount = 8
	maxPrice      = 2000
	renewedExpiry = 1_900_000_000
	// sharedEmbeddingCount vectors are each used by many records.
	sharedEmbeddingCount = 5
)

// generator makes the random requests of one client.
type generator struct {
	*rand.Rand
	// hotSetIndex selects the hot ids.
	hotSetIndex int
}

func (g generator) isChosen(percent int) bool { return g.IntN(100) < percent }

func (g generator) generateID() string {
	switch choice := g.IntN(100); {
	case choice < 45:
		return fmt.Sprintf("hot-%d", g.hotSetIndex*hotCount+g.IntN(hotCount))
	case choice < 95:
		return fmt.Sprintf("warm-%d", g.IntN(1+g.IntN(warmCount)))
	default:
		return fmt.Sprintf("expiring-%d", g.IntN(purgeGroupCount*purgeGroupSize))
	}
}

func (g generator) generateIDs(maxCount int) []string {
	ids := make([]string, 1+g.IntN(maxCount))
	for i := range ids {
		ids[i] = g.generateID()
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (g generator) generateSeller() string   { return fmt.Sprintf("s%d", g.IntN(sellerCount)) }
func (g generator) generateCategory() string { return fmt.Sprintf("c%d", g.IntN(categoryCount)) }

func (g generator) generateEmbedding() checker.Embedding {
	if g.isChosen(10) {
		return checker.Embedding(1 + g.IntN(sharedEmbeddingCount))
	}
	return checker.Embedding(1 + g.IntN(checker.MaxEmbedding))
}

// generateContent leaves out each optional part now and then. The payload is unique.
func (g generator) generateContent() checker.Content {
	content := checker.Content{Seller: g.generateSeller(), ExpiresAt: renewedExpiry, Payload: generateToken()}
	if g.isChosen(95) {
		content.Category = g.generateCategory()
	}
	if g.isChosen(95) {
		content.Price = 1 + g.Int64N(maxPrice)
	}
	if g.isChosen(92) {
		content.Embedding = g.generateEmbedding()
	}
	return content
}

func (g generator) generateInitialRecords() []*checker.Write {
	var writes []*checker.Write
	for i := range warmCount {
		writes = append(writes, &checker.Write{Kind: checker.Put, ID: fmt.Sprintf("warm-%d", i), Content: g.generateContent()})
	}
	for i := range purgeGroupCount * purgeGroupSize {
		content := g.generateContent()
		content.ExpiresAt = int64(1 + i%purgeGroupCount)
		writes = append(writes, &checker.Write{Kind: checker.Put, ID: fmt.Sprintf("expiring-%d", i), Content: content})
	}
	return writes
}

var patchedParts = []checker.Parts{
	checker.PricePart, checker.PricePart, checker.PricePart | checker.CategoryPart, checker.SellerPart,
	checker.ExpiresAtPart, checker.EmbeddingPart, checker.EmbeddingPart | checker.PricePart,
}

// generateWrite uses lastVersion, which is 0 for an absent record, as a condition.
func (g generator) generateWrite(id string, lastVersion uint64) *checker.Write {
	write := &checker.Write{ID: id}
	switch choice := g.IntN(100); {
	case choice < 35:
		write.Kind, write.Content = checker.Put, g.generateContent()
	case choice < 85:
		write.Kind, write.Content = checker.Patch, g.generateContent()
		write.Parts = checker.PayloadPart | patchedParts[g.IntN(len(patchedParts))]
		write.IsUpsert = choice >= 70
	default:
		write.Kind = checker.Delete
	}
	if g.isChosen(25) && (lastVersion != 0 || write.CanCreate()) {
		write.IfVersion = &lastVersion
	}
	return write
}

func (g generator) generateFilter() checker.Filter {
	minPrice := 1 + g.Int64N(maxPrice)
	return []checker.Filter{
		{},
		{Seller: g.generateSeller()},
		{Seller: g.generateSeller(), Categories: []string{g.generateCategory()}},
		{MinPrice: minPrice, PriceBelow: minPrice + 60},
		{ExcludedSeller: g.generateSeller(), Categories: []string{g.generateCategory(), g.generateCategory()}, PriceBelow: 300},
		{ExpiresAt: 1 + g.Int64N(purgeGroupCount)},
	}[g.IntN(6)]
}

func (g generator) generateQuery(kind checker.QueryKind, isStrong bool) checker.QueryRequest {
	request := checker.QueryRequest{Kind: kind, Filter: g.generateFilter(), IsStrong: isStrong}
	switch kind {
	case checker.Search:
		request.Embedding, request.IsExact, request.Limit = g.generateEmbedding(), g.isChosen(50), []int{1, 10, 50}[g.IntN(3)]
	case checker.FieldQuery:
		request.Limit, request.MaxPages = []int{10, 40, 200}[g.IntN(3)], max(1, g.IntN(5))
		request.OrderByPrice = g.isChosen(70)
		request.IsDescending = request.OrderByPrice && g.isChosen(50)
	}
	return request
}
