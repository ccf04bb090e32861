package main

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const resultCount = 10

// searchSet holds queryCount searches for each class, in the order of classNames.
type searchSet struct {
	classNames []string
	queryCount int
	searches   []model.Search
}

func drawSearches(generator *workload.Generator, queryCount int) *searchSet {
	set := &searchSet{queryCount: queryCount}
	for _, class := range generator.ListSearchClasses() {
		set.classNames = append(set.classNames, class.Name)
		random := rand.New(rand.NewPCG(7, 0))
		for range queryCount {
			set.searches = append(set.searches, model.Search{Search: class.Draw(random)})
		}
	}
	return set
}

func (s *searchSet) getSearches(class int) []model.Search {
	return s.searches[class*s.queryCount:][:s.queryCount]
}

// answerChecker compares results with those of a scan of the listings.
type answerChecker struct {
	*searchSet
	generator *workload.Generator
	listings  *model.Model
	expected  [][]model.Neighbor
}

func newAnswerChecker(
	ctx context.Context, set *searchSet, generator *workload.Generator, listings *model.Model,
) (*answerChecker, error) {
	expected, err := listings.FindNearest(ctx, set.searches, resultCount)
	return &answerChecker{set, generator, listings, expected}, err
}

// computeRecall fails if a result is repeated, deleted or outside its filter. A tie with the last neighbor is a hit.
func (c *answerChecker) computeRecall(class int, results [][]string) (float64, error) {
	hitCount, expectedCount := 0, 0
	for i, search := range c.getSearches(class) {
		expected, ids := c.expected[class*c.queryCount+i], results[i]
		if len(ids) > resultCount {
			return 0, fmt.Errorf("search %d has %d results; expected at most %d", i, len(ids), resultCount)
		}
		expectedCount += len(expected)
		isReturned := map[string]bool{}
		for _, id := range ids {
			identity, _ := workload.ParseID(id) // An invalid id differs from that of the listing.
			listing, isLive := c.listings.GetListing(identity.Slot)
			isMatch := isLive && listing.FormatID() == id && search.Filter.Matches(c.generator.ComputeFields(listing))
			if !isMatch || isReturned[id] {
				return 0, fmt.Errorf("search %d returned %q, which is deleted, repeated or outside the filter", i, id)
			}
			isReturned[id] = true
			distance := vector.ComputeDistance(vector.Cosine, search.Embedding, c.generator.ComputeEmbedding(listing))
			if limit := expected[len(expected)-1].Distance; distance <= limit || model.AreDistancesEqual(distance, limit) {
				hitCount++
			}
		}
	}
	if expectedCount == 0 {
		return 1, nil
	}
	return float64(hitCount) / float64(expectedCount), nil
}
