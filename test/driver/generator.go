package driver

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
	hotCount  = 24
	warmCount = 2000
	// PurgeGroupCount is the most purges that a workload runs.
	PurgeGroupCount = 12
	purgeGroupSize  = 60

	sellerCount   = 20
	categoryCount = 8
	maxPrice      = 2000
	// RenewedExpiry is an expiry time that no purge of the workload matches.
	RenewedExpiry = 1_900_000_000
	// sharedEmbeddingCount vectors are each used by many records.
	sharedEmbeddingCount = 5
)

// Generator makes the random requests of one client.
type Generator struct {
	*rand.Rand
	// hotSetIndex selects the hot ids.
	hotSetIndex   int
	recordDivisor int
	usesLists     bool
	usesText      bool
}

func (g Generator) scaleCount(count int) int { return count / max(g.recordDivisor, 1) }

// IsChosen returns true in the given percentage of calls.
func (g Generator) IsChosen(percent int) bool { return g.IntN(100) < percent }

// GenerateID returns a hot, warm or expiring id.
func (g Generator) GenerateID() string {
	switch choice := g.IntN(100); {
	case choice < 45:
		return fmt.Sprintf("hot-%d", g.hotSetIndex*hotCount+g.IntN(hotCount))
	case choice < 95:
		return fmt.Sprintf("warm-%d", g.IntN(1+g.IntN(g.scaleCount(warmCount))))
	default:
		return fmt.Sprintf("expiring-%d", g.IntN(g.scaleCount(PurgeGroupCount*purgeGroupSize)))
	}
}

// GenerateIDs returns up to maxCount distinct ids.
func (g Generator) GenerateIDs(maxCount int) []string {
	ids := make([]string, 1+g.IntN(maxCount))
	for i := range ids {
		ids[i] = g.GenerateID()
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// GenerateSeller returns a value of the field seller.
func (g Generator) GenerateSeller() string { return fmt.Sprintf("s%d", g.IntN(sellerCount)) }

// GenerateCategory returns a value of the field category.
func (g Generator) GenerateCategory() string { return fmt.Sprintf("c%d", g.IntN(categoryCount)) }

// GenerateEmbedding returns an embedding that is sometimes shared.
func (g Generator) GenerateEmbedding() checker.Embedding {
	if g.IsChosen(10) {
		return checker.Embedding(1 + g.IntN(sharedEmbeddingCount))
	}
	return checker.Embedding(1 + g.IntN(checker.MaxEmbedding))
}

// GenerateContent leaves out each optional part now and then. The payload is unique.
func (g Generator) GenerateContent() checker.Content {
	content := checker.Content{Seller: g.GenerateSeller(), ExpiresAt: RenewedExpiry, Payload: GenerateToken()}
	if g.IsChosen(95) {
		content.Category = g.GenerateCategory()
	}
	if g.IsChosen(95) {
		content.Price = 1 + g.Int64N(maxPrice)
	}
	if g.IsChosen(92) {
		content.Embedding = g.GenerateEmbedding()
	}
	if g.usesLists {
		content.Sizes = g.generateList()
	}
	if g.usesText {
		g.addTextAndTypedValues(&content)
	}
	return content
}

// GenerateInitialRecords returns a put for each warm and expiring id.
func (g Generator) GenerateInitialRecords() []*checker.Write {
	var writes []*checker.Write
	for i := range g.scaleCount(warmCount) {
		writes = append(writes, &checker.Write{Kind: checker.Put, ID: fmt.Sprintf("warm-%d", i), Content: g.GenerateContent()})
	}
	for i := range g.scaleCount(PurgeGroupCount * purgeGroupSize) {
		content := g.GenerateContent()
		content.ExpiresAt = int64(1 + i%PurgeGroupCount)
		writes = append(writes, &checker.Write{Kind: checker.Put, ID: fmt.Sprintf("expiring-%d", i), Content: content})
	}
	return writes
}

var patchedParts = []checker.Parts{
	checker.PricePart, checker.PricePart, checker.PricePart | checker.CategoryPart, checker.SellerPart,
	checker.ExpiresAtPart, checker.EmbeddingPart, checker.EmbeddingPart | checker.PricePart,
}

// GenerateWrite uses lastVersion, which is 0 for an absent record, as a condition.
func (g Generator) GenerateWrite(id string, lastVersion uint64) *checker.Write {
	write := &checker.Write{ID: id}
	switch choice := g.IntN(100); {
	case choice < 35:
		write.Kind, write.Content = checker.Put, g.GenerateContent()
	case choice < 85:
		write.Kind, write.Content = checker.Patch, g.GenerateContent()
		write.Parts = checker.PayloadPart | patchedParts[g.IntN(len(patchedParts))]
		if g.usesLists && g.IsChosen(30) {
			write.Parts |= checker.SizesPart
		}
		if g.usesText {
			write.Parts |= g.chooseTextParts()
		}
		write.IsUpsert = choice >= 70
	default:
		write.Kind = checker.Delete
	}
	if g.IsChosen(25) && (lastVersion != 0 || write.CanCreate()) {
		write.IfVersion = &lastVersion
	}
	return write
}

// GenerateFilter returns a filter, which may be empty.
func (g Generator) GenerateFilter() checker.Filter {
	if g.usesLists && g.IsChosen(40) {
		return g.generateBrowseFilter()
	}
	minPrice := 1 + g.Int64N(maxPrice)
	return []checker.Filter{
		{},
		{Seller: g.GenerateSeller()},
		{Seller: g.GenerateSeller(), Categories: []string{g.GenerateCategory()}},
		{MinPrice: minPrice, PriceBelow: minPrice + 60},
		{ExcludedSeller: g.GenerateSeller(), Categories: []string{g.GenerateCategory(), g.GenerateCategory()}, PriceBelow: 300},
		{ExpiresAt: 1 + g.Int64N(PurgeGroupCount)},
	}[g.IntN(6)]
}

// GenerateQuery returns a request of the given kind.
func (g Generator) GenerateQuery(kind checker.QueryKind, isStrong bool) checker.QueryRequest {
	request := checker.QueryRequest{Kind: kind, Filter: g.GenerateFilter(), IsStrong: isStrong}
	switch kind {
	case checker.Search:
		request.Embedding, request.IsExact, request.Limit = g.GenerateEmbedding(), g.IsChosen(50), []int{1, 10, 50}[g.IntN(3)]
	case checker.FieldQuery:
		request.Limit, request.MaxPages = []int{10, 40, 200}[g.IntN(3)], max(1, g.IntN(5))
		request.OrderByPrice = g.IsChosen(70)
		request.IsDescending = request.OrderByPrice && g.IsChosen(50)
	}
	if g.usesText {
		g.addTextConditions(&request)
	}
	return request
}
