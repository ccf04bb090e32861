package conformance_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/test/vectorsets"
)

// Each search of release 0.5.0 read all copies, and concurrent ones were refused for lack of memory.
func TestSearchesAmongCopiesAreNotRefused(t *testing.T) {
	t.Parallel()
	const recordCount, searchCount = 30_000, 48
	stock := []float64{1, 2, 3, 4, 5, 6, 7, 8}
	c, _ := loadDistribution(t, vectorsets.Distribution{
		Name: "copies", Metric: vector.L2, Dimensions: len(stock),
		Transform: func(random *rand.Rand, _ float64, point []float64) {
			if random.IntN(10) > 0 {
				copy(point, stock)
			}
		},
	}, recordCount)
	query := []float64{2, 2, 3, 4, 5, 6, 7, 8}
	requireCopies := func(records []*record, count int) {
		ids := map[string]bool{}
		for _, found := range records {
			require.InDelta(t, 1, *found.Distance, 0)
			ids[found.ID] = true
		}
		require.Len(t, ids, count)
	}
	requireCopies(c.requireSuccess("POST /v1/search", object{"embedding": query}).Records, 10)

	statuses := make(chan string, searchCount)
	for range searchCount {
		go func() {
			reply, err := c.exchange("POST /v1/search", encodeJSON(object{"embedding": query}), "")
			if err != nil {
				statuses <- err.Error()
			} else {
				statuses <- fmt.Sprint(reply.status)
			}
		}()
	}
	for range searchCount {
		require.Equal(t, "200", <-statuses)
	}

	var pages []*record
	for request := (object{"embedding": query, "k": 20}); len(pages) < 100; {
		reply := c.requireSuccess("POST /v1/search", request)
		pages, request["cursor"] = append(pages, reply.Records...), reply.NextCursor
	}
	requireCopies(pages, 100)
	requireCopies(c.requireSuccess("POST /v1/search", object{
		"embedding": query, "k": 50, "group_by": object{"field": "price", "limit": 1},
	}).Records, 50)
}
