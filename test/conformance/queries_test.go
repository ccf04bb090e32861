package conformance_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func generateVector(random *rand.Rand, length int) []float32 {
	vector := make([]float32, length)
	for i := range vector {
		vector[i] = float32(random.NormFloat64())
	}
	return vector
}

// generateListings returns puts of the ids SELLER-i, with price i and an embedding.
func generateListings(seller string, count int) (operations []object) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range count {
		operations = append(operations, object{
			"op": "put", "id": fmt.Sprint(seller, "-", i), "fields": object{"seller": seller, "price": i},
			"embedding": generateVector(random, dimensions),
		})
	}
	return operations
}

// fieldValues has the boundary values of each type, and keywords with long common prefixes.
var fieldValues = map[string][]any{
	"price": {
		math.MinInt64, math.MinInt64 + 1, -1 << 31, -1, 0, 1, 1<<32 - 1, 1 << 32, 1 << 53, 1<<53 + 1,
		math.MaxInt64 - 1, math.MaxInt64,
	},
	"category": {"", "\x00", "A", "a", "a\x00", "aaaaaaaaaaaaaaaaa", "aaaaaaaaaaaaaaaab", "b", "é", "\uFFFD", "😀"},
}

// compareValues orders two values of one field.
func compareValues(a, b any) int {
	if text, isText := a.(string); isText {
		return cmp.Compare(text, b.(string))
	}
	return cmp.Compare(a.(int), b.(int))
}

// meetsCondition is the reference for one field. value is nil if the field is absent.
func meetsCondition(value, condition any) bool {
	operators, hasOperators := condition.(object)
	if !hasOperators {
		return value == condition
	}
	for operator, operand := range operators {
		if list, isList := operand.([]any); isList {
			if slices.Contains(list, value) != (operator == "in") {
				return false
			}
		} else if value == nil ||
			!slices.Contains(map[string][]int{"gt": {1}, "gte": {0, 1}, "lt": {-1}, "lte": {-1, 0}}[operator],
				compareValues(value, operand)) {
			return false
		}
	}
	return true
}

func generateCondition(random *rand.Rand, values []any) any {
	chooseValue := func() any { return values[random.IntN(len(values))] }
	if random.IntN(5) == 0 {
		return chooseValue()
	}
	condition := object{}
	for range 1 + random.IntN(2) {
		if choice := random.IntN(6); choice < 2 {
			condition[[]string{"in", "not_in"}[choice]] = []any{chooseValue(), chooseValue(), chooseValue()}[:random.IntN(4)]
		} else {
			condition[[]string{"gt", "gte", "lt", "lte"}[choice-2]] = chooseValue()
		}
	}
	return condition
}

func TestFiltersOrderAndPagingMatchAReference(t *testing.T) {
	c := connectShared(t)
	random, names, stored := rand.New(rand.NewPCG(3, 4)), []string{"price", "category"}, map[string]object{}
	listings := generateListings("filtered", 200)
	for _, listing := range listings {
		fields := object{"seller": "filtered"}
		for _, name := range names {
			// The second value of each field occurs only in filters.
			if index := random.IntN(len(fieldValues[name])); index != 1 {
				fields[name] = fieldValues[name][index]
			}
		}
		listing["fields"], stored[listing["id"].(string)] = fields, fields
	}
	c.write(listings...)
	for range 150 {
		filter, expected := object{"seller": "filtered"}, []string{}
		for range random.IntN(3) {
			name := names[random.IntN(2)]
			filter[name] = generateCondition(random, fieldValues[name])
		}
		for id, fields := range stored {
			if !slices.ContainsFunc(names, func(name string) bool {
				return filter[name] != nil && !meetsCondition(fields[name], filter[name])
			}) {
				expected = append(expected, id)
			}
		}
		require.Equal(t, len(expected), c.countRecords(filter), "%s", encodeJSON(filter))
		search := object{
			"filter": filter, "embedding": []int{1, 1, 1, 1}, "k": 200, "exact": random.IntN(2) == 0, "consistency": "strong",
		}
		require.ElementsMatch(t, expected, c.requireSuccess("POST /v1/search", search).listIDs(), "%s", encodeJSON(search))

		name, isDescending := names[random.IntN(2)], random.IntN(2) == 0
		query := object{
			"filter": filter, "order_by": object{"field": name, "descending": isDescending}, "limit": 1000, "consistency": "strong",
		}
		ordered := c.requireSuccess("POST /v1/query", query).listIDs()
		require.ElementsMatch(t, expected, ordered, "%s", encodeJSON(query))
		for i := 1; i < len(ordered); i++ {
			previous, next := stored[ordered[i-1]][name], stored[ordered[i]][name]
			require.True(t, next == nil || previous == next || previous != nil && (compareValues(previous, next) > 0) == isDescending,
				"%#v precedes %#v in %s", previous, next, encodeJSON(query))
		}
		query["limit"] = 15 + random.IntN(50)
		require.Equal(t, ordered, (&response{Records: c.listPages(query, nil)}).listIDs(), "%s", encodeJSON(query))
	}
}

func TestDefaultsAndCursorScope(t *testing.T) {
	c := connectShared(t)
	c.write(generateListings("defaults", 120)...)
	const options = `"filter": {"seller": "defaults"}, "consistency": "strong"`
	page := c.requireSuccess("POST /v1/query", "{"+options+"}")
	require.Len(t, page.Records, 100)
	require.Nil(t, page.Records[0].Embedding)
	last := c.requireSuccess("POST /v1/query",
		fmt.Sprintf(`{%s, "cursor": %q, "with_embedding": true}`, options, page.NextCursor))
	require.Equal(t, []any{20, "", dimensions}, []any{len(last.Records), last.NextCursor, len(last.Records[0].Embedding)})
	c.requireError("POST /v1/query",
		fmt.Sprintf(`{%s, "cursor": %q, "order_by": {"field": "price"}}`, options, page.NextCursor), 400, "cursor")
	require.Len(t, c.requireSuccess("POST /v1/search", `{"like_id": "defaults-0", `+options+`}`).Records, 10)
	require.Contains(t, c.requireSuccess("POST /v1/query", `{"filter": {"seller": "none"}}`).body, `"records":[]`)
	require.Contains(t, c.requireSuccess("POST /v1/count", `{"filter": {"seller": "none"}}`).body, `"count":0`)
}

func TestPagingReturnsEachUnchangedRecordOnce(t *testing.T) {
	c := connectShared(t)
	c.write(generateListings("paged", 400)...)
	waitForLagBound()
	random := rand.New(rand.NewPCG(5, 6))
	for _, order := range []any{nil, object{"field": "price"}, object{"field": "price", "descending": true}} {
		query := object{"filter": object{"seller": "paged"}, "limit": 20}
		if order != nil {
			query["order_by"] = order
		}
		// These records move just before the first page, and then stay unchanged.
		c.countRecords(object{})
		for i := range 20 {
			c.write(object{"op": "patch", "id": fmt.Sprint("paged-", i), "fields": object{"price": random.IntN(400)}})
		}
		occurrences := map[string]int{}
		for _, found := range c.listPages(query, func() {
			c.write(object{"op": "delete", "id": fmt.Sprint("paged-", 300+random.IntN(100))},
				object{"op": "put", "clear_embedding": true, "id": fmt.Sprint("paged-", 300+random.IntN(100)), "fields": object{
					"seller": "paged", "price": random.IntN(400),
				}})
		}) {
			occurrences[found.ID]++
		}
		for i := range 300 {
			require.Equal(t, 1, occurrences[fmt.Sprint("paged-", i)], "paged-%d in order %v", i, order)
		}
	}
}

func TestBoundedResultsAreCurrentAndReplaceDeletedCandidates(t *testing.T) {
	c := connectShared(t)
	c.write(generateListings("current", 220)...)
	filter, deleted := object{"seller": "current"}, map[string]bool{}
	require.Equal(t, 220, c.countRecords(filter))
	waitForLagBound()
	for round := range 10 {
		for route, request := range map[string]object{
			"POST /v1/search": {"filter": filter, "embedding": []int{1, 0, 0, 0}},
			"POST /v1/query":  {"filter": filter, "limit": 10},
		} {
			ids := c.requireSuccess(route, request).listIDs()
			require.Len(t, ids, 10)
			edit := c.requireSuccess("PATCH /v1/records/"+ids[0], object{"fields": object{"price": round}})
			first := c.requireSuccess(route, request).Records[0]
			require.Equal(t, []any{ids[0], edit.Version}, []any{first.ID, first.Version})
			var deletes []object
			for _, id := range ids {
				require.False(t, deleted[id], "deleted id %s was returned", id)
				deletes, deleted[id] = append(deletes, object{"op": "delete", "id": id}), true
			}
			c.write(deletes...)
		}
		require.Equal(t, 220-len(deleted), c.requireSuccess("POST /v1/count", object{"filter": filter}).Count)
	}
}

// computeDistance also returns the tolerance for float32 rounding.
func computeDistance(metric string, a, b []float32) (distance, tolerance float64) {
	var product, normA, normB, squaredDifference float64
	for i := range a {
		x, y := float64(a[i]), float64(b[i])
		product, normA, normB, squaredDifference = product+x*y, normA+x*x, normB+y*y, squaredDifference+(x-y)*(x-y)
	}
	switch metric {
	case "cosine":
		return 1 - product/math.Sqrt(normA*normB), 1e-6
	case "l2":
		return math.Sqrt(squaredDifference), 1e-6 * math.Sqrt(squaredDifference)
	default:
		return -product, 1e-6 * math.Sqrt(normA*normB)
	}
}

// vectorSets transform a standard normal component. index is that of the vector.
var vectorSets = map[string]func(value float32, index int) float32{
	"normal":      func(value float32, _ int) float32 { return value },
	"mixed-norms": func(value float32, index int) float32 { return value * float32(math.Pow(10, float64(index%5-2))) },
	"offset":      func(value float32, _ int) float32 { return 100 + value },
	"tiny":        func(value float32, _ int) float32 { return value * 1e-15 },
	"huge":        func(value float32, _ int) float32 { return value * 1e15 },
}

func TestSearchDistancesMatchAReference(t *testing.T) {
	t.Parallel()
	for _, metric := range []string{"cosine", "l2", "dot"} {
		t.Run(metric, func(t *testing.T) {
			// 19 is no multiple of a SIMD width.
			c := startCluster(t, localcluster.Config{NodeCount: 1}, &v1.InitRequest{
				Schema: &v1.Schema{Dimensions: 19, Metric: metric}, Shards: 2,
			})
			for name := range vectorSets {
				c.runSubtest(name, func(c *testClient) { c.checkSearches(metric, name) })
			}
			if metric != "cosine" {
				c.requireSuccess("PUT /v1/records/zero", object{"embedding": make([]int, 19)})
				require.Len(t, c.requireSuccess("POST /v1/search", `{"like_id": "zero"}`).Records, 10)
			}
		})
	}
}

func (c *testClient) checkSearches(metric, setName string) {
	random, vectors := rand.New(rand.NewPCG(7, 8)), map[string][]float32{}
	operations := []object{{"op": "put", "id": setName, "fields": object{"seller": setName}}}
	for i := range 1000 {
		id, vector := fmt.Sprint(setName, i), generateVector(random, 19)
		for j := range vector {
			vector[j] = vectorSets[setName](vector[j], i)
		}
		operations, vectors[id] = append(operations, object{
			"op": "put", "id": id, "embedding": vector, "fields": object{"seller": setName},
		}), vector
	}
	c.write(operations...)
	const k, queryCount = 10, 20
	for _, isExact := range []bool{true, false} {
		hitCount := 0
		for i := range queryCount {
			likeID := fmt.Sprint(setName, i)
			var expected []float64
			for id, vector := range vectors {
				if distance, _ := computeDistance(metric, vectors[likeID], vector); id != likeID {
					expected = append(expected, distance)
				}
			}
			slices.Sort(expected)
			reply := c.requireSuccess("POST /v1/search", object{
				"like_id": likeID, "exact": isExact, "filter": object{"seller": setName}, "consistency": "strong",
			})
			require.Len(c.t, reply.Records, k)
			require.NotContains(c.t, reply.listIDs(), likeID)
			require.True(c.t, slices.IsSortedFunc(reply.Records, func(a, b *record) int {
				return cmp.Compare(*a.Distance, *b.Distance)
			}))
			for _, found := range reply.Records {
				distance, tolerance := computeDistance(metric, vectors[likeID], vectors[found.ID])
				require.InDelta(c.t, distance, *found.Distance, tolerance)
				if distance <= expected[k-1]+tolerance {
					hitCount++
				}
			}
		}
		c.t.Logf("exact=%t: %d of %d nearest records", isExact, hitCount, k*queryCount)
		if isExact {
			require.Equal(c.t, k*queryCount, hitCount, "nearest records in exact searches")
		}
	}
}
