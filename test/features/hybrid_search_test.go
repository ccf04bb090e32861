package features_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHybridSearch(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 1)
	// The text order of the parkas is the reverse of their vector order, apart from ties.
	var operations []object
	for i := range 200 {
		fields := object{
			"category": "parkas", "description": "parka" + strings.Repeat(" x", 2*(200-i)), "seller": fmt.Sprint("s", i%20),
			"price": i,
		}
		operations = append(operations, newPut(fmt.Sprint("p", i), fields, float64(i), 0))
	}
	for i := range 2000 {
		fields := object{"category": "cameras", "title": "lens", "seller": "dominant", "price": 1}
		operations = append(operations, newPut(fmt.Sprint("n", i), fields, float64(i)/100, 100))
	}
	c.writeOperations(append(operations,
		newPut("far", object{"category": "cameras", "title": "Canon AE-1 with lens", "seller": "a", "price": 1}, 900, 900),
		newPut("plain", object{"category": "cameras", "title": "Canon AE-1", "seller": "b", "price": 1}),
		newPut("sold", object{"category": "cameras", "title": "Canon AE-1", "price": 0}, 0, 100))...)
	c.waitForStatistics("loaded")
	for _, check := range []func(*searchCluster){
		checkFusedScores, checkFusedMatches, checkFusedInterpretations, checkFusedPages, checkExamplePages,
	} {
		check(c)
	}
}

func checkFusedScores(c *searchCluster) {
	filter, scores := object{"category": "parkas"}, map[string]float64{}
	for _, body := range []object{{"text": "parka"}, {"embedding": []int{0, 0}, "exact": true}} {
		body["k"], body["filter"] = 100, filter
		for i, id := range c.search(body).listIDs() {
			scores[id] += 1 / float64(61+i)
		}
	}
	fused := c.search(object{"text": "parka", "embedding": []int{0, 0}, "k": 50, "filter": filter, "count": true})
	require.Equal(c.t, 200, *fused.Count)
	require.Len(c.t, fused.Records, 50)
	for _, found := range fused.Records {
		require.InEpsilon(c.t, scores[found.ID], found.Score, 1e-9, found.ID)
		delete(scores, found.ID)
	}
	for id, score := range scores {
		require.LessOrEqual(c.t, score, fused.Records[49].Score+1e-12, id)
	}
	similar := c.search(object{"text": "parka", "like_id": "p199", "k": 1000, "filter": filter}).listIDs()
	require.Len(c.t, similar, 199)
	require.NotContains(c.t, similar, "p199")
}

func checkFusedMatches(c *searchCluster) {
	body := object{"text": "canon ae-1", "embedding": []int{0, 100}, "filter": object{"category": "cameras", "price": 1}}
	ids := c.search(body).listIDs()
	require.Subset(c.t, ids, []string{"far", "plain", "n0"})
	require.NotContains(c.t, ids, "sold")
	body["max_distance"] = 0
	require.ElementsMatch(c.t, []string{"far", "plain", "n0"}, c.search(body).listIDs())
	delete(body, "max_distance")

	// One seller has the best 2,000 records of the vector ranking.
	body["group_by"], body["text"] = object{"field": "seller"}, "unicycle"
	require.Equal(c.t, []string{"n0", "far"}, c.search(body).listIDs())
	delete(body, "group_by")
	withoutMatches := c.search(body).listIDs()
	delete(body, "text")
	require.Equal(c.t, c.search(body).listIDs(), withoutMatches)
	body["filter"] = object{"$text": "canon"}
	require.Equal(c.t, []string{"sold", "far"}, c.search(body).listIDs())
}

// checkFusedInterpretations requires that the text ranking itself decides between all and any.
func checkFusedInterpretations(c *searchCluster) {
	for query, expected := range map[string]struct {
		match          string
		candidateCount int
	}{"canon lens": {"all", 1}, "canon unicycle": {"any", 3}, "unicycle zeppelin": {"any", 0}} {
		page := c.search(object{"text": query, "embedding": []int{0, 0}, "count": true, "profile": true})
		require.Equal(c.t, expected.match, page.TextMatch, query)
		require.Equal(c.t, expected.candidateCount, *page.Count, query)
		require.Len(c.t, page.Records, 10, query)
		candidateCount := 0
		for _, node := range page.Profile.Nodes {
			candidateCount += node.Work["text_search_results"]
		}
		require.Equal(c.t, expected.candidateCount, candidateCount, query)
	}
}

func checkFusedPages(c *searchCluster) {
	body := object{"text": "parka", "embedding": []int{0, 0}, "k": 24, "filter": object{"category": "parkas"}}
	expected := c.collectPages("/v1/search", body, nil).listIDs()
	require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(expected))), 200)
	require.Equal(c.t, expected, c.collectPages("/v1/search", body, nil).listIDs())

	body["boosts"] = []object{newDecay("price", 100, 20, 1)}
	boosted := c.collectPages("/v1/search", body, nil).listIDs()
	require.ElementsMatch(c.t, expected, boosted)
	require.NotEqual(c.t, expected, boosted)
	delete(body, "boosts")

	body["group_by"] = object{"field": "seller", "limit": 3}
	grouped := c.collectPages("/v1/search", body, nil).Records
	require.Len(c.t, grouped, 60)
	require.Equal(c.t, grouped, limitGroups(grouped, 3))
	delete(body, "group_by")

	pageCount := 0
	edited := c.collectPages("/v1/search", body, func() {
		pageCount++
		c.writeOperations(newPut(fmt.Sprint("new", pageCount), object{"category": "parkas", "title": "parka"}, 0, 1),
			newPut(expected[0], object{"category": "parkas", "title": "parka"}, 500, float64(pageCount)))
	}).listIDs()
	require.Len(c.t, slices.Compact(slices.Sorted(slices.Values(edited))), len(edited))
	require.Subset(c.t, edited, expected)
}

// checkExamplePages sells the listing of like_id after the first page.
func checkExamplePages(c *searchCluster) {
	body := object{"like_id": "n0", "k": 5, "filter": object{"seller": "dominant"}, "exact": true}
	body["cursor"] = c.search(body).NextCursor
	c.writeOperations(object{"op": "delete", "id": "n0"})
	require.Equal(c.t, []string{"n6", "n7", "n8", "n9", "n10"}, c.search(body).listIDs())
}

func TestHybridRanksBeyondTheDepthCountOnlyTheContinuedScans(t *testing.T) {
	t.Parallel()
	const depth, sellerCount, pageSize = 1600, 60, 25
	c, random := startSearchCluster(t, 3, 1), rand.New(rand.NewPCG(1, 1))
	var operations []object
	// One seller has the best 2,000 records of both rankings.
	for i := range 2000 {
		operations = append(operations, newPut(fmt.Sprint("d", i), object{"title": "lens", "seller": "dominant"}, float64(i)/100, 0))
	}
	for i := range 20 * sellerCount {
		fields := object{"description": "lens" + strings.Repeat(" x", random.IntN(200)), "seller": fmt.Sprint("s", i%sellerCount)}
		operations = append(operations, newPut(fmt.Sprint("o", i), fields, 100+100*random.Float64(), 0))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")

	groupBy, scores := object{"field": "seller"}, map[string]float64{}
	for _, body := range []object{{"text": "lens"}, {"embedding": []int{0, 0}, "exact": true}} {
		body["k"], body["group_by"] = pageSize, groupBy
		for i, id := range c.search(body).listIDs()[1:] {
			scores[id] += 1 / float64(61+depth+i)
		}
	}
	body := object{"text": "lens", "embedding": []int{0, 0}, "exact": true, "k": pageSize, "group_by": groupBy}
	expected := c.collectPages("/v1/search", body, nil).Records
	for _, found := range expected[1:pageSize] {
		require.InDelta(t, scores[found.ID], found.Score, 1e-12, found.ID)
	}
	require.Len(t, expected, sellerCount+1)
	require.Equal(t, expected, limitGroups(expected, 1))
	for range 3 {
		require.Equal(t, expected, c.collectPages("/v1/search", body, nil).Records)
	}
}
