package recall_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

// The first members of a group precede its anchors, and the group is too large for a search to measure all of it.
func TestShortCodesFindTheFirstMembersOfALargeGroup(t *testing.T) {
	testtier.RequireIntegration(t)
	const dimensions, listingCount, memberCount, queryCount = 256, vectorindex.MinShortEmbeddings * 5 / 4, 24_000, 300
	for _, set := range []struct {
		name   string
		metric vector.Metric
		// A member is a listing plus offset, or else the first listing plus noise of that relative length.
		offset, noise float64
	}{
		{name: "common offset", metric: vector.L2, offset: 2},
		{name: "noise 0.1", metric: vector.Cosine, noise: 0.1},
		{name: "noise 0.02", metric: vector.L2, noise: 0.02},
		{name: "noise 0.05", metric: vector.Cosine, noise: 0.05},
	} {
		t.Run(set.name, func(t *testing.T) {
			t.Parallel()
			source, err := workload.NewSyntheticDataset("clustered", 1, dimensions)
			require.NoError(t, err)
			random := rand.New(rand.NewPCG(1, 2))
			rows, _ := generateListings(source, random, listingCount+memberCount)
			deviation := set.noise * math.Sqrt(vector.ComputeProduct(rows[0].embedding, rows[0].embedding)/dimensions)
			for _, member := range rows[listingCount:] {
				if set.offset == 0 {
					copy(member.embedding, rows[0].embedding)
				}
				for j := range member.embedding {
					member.embedding[j] += float32(set.offset + deviation*random.NormFloat64())
				}
			}
			x := newIndex(t, newHalfFullBudget(t), set.metric, dimensions)
			insertRows(t, x, rows[:listingCount])
			require.True(t, hasShortCodes(t, x))
			insertRows(t, x, rows)
			var work vectorindex.Work
			var missedRows []int
			for i := listingCount; i < listingCount+queryCount; i++ {
				if !isFoundByOwnEmbedding(t, x, record.NewKey(fmt.Sprint(i)), rows[i].embedding, &work) {
					missedRows = append(missedRows, i-listingCount)
				}
			}
			t.Logf("codes %d, 1-bit codes %d", work.CodeCount/queryCount, work.BitCodeCount/queryCount)
			assert.Empty(t, missedRows)
			if set.offset == 0 {
				checkSearchesBesideGroup(t, x, set.metric, rows, random)
			}
		})
	}
}

// checkSearchesBesideGroup takes a group around rows[0], which precedes it, and is the nearest row to most queries outside.
func checkSearchesBesideGroup(t *testing.T, x *index.Index, metric vector.Metric, rows []row, random *rand.Rand) {
	center, class := rows[0].embedding, searchClass{name: "beside the group"}
	deviation := 0.3 * math.Sqrt(vector.ComputeProduct(center, center)/float64(len(center)))
	for range 30 {
		query := slices.Clone(center)
		for i := range query {
			query[i] += float32(deviation * random.NormFloat64())
		}
		class.searches = append(class.searches, workload.Search{Embedding: query})
		request := index.SearchRequest{Scope: convertFilter(workload.Filter{}), Embedding: query, Limit: 3 * candidateCount}
		found, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		request.IsExhaustive, request.Limit = true, resultCount
		expected, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		isCenter := func(candidate index.Candidate) bool { return candidate.Key == record.NewKey("0") }
		assert.True(t, slices.ContainsFunc(found, isCenter) || !slices.ContainsFunc(expected, isCenter))
	}
	checkShortCodes(t, x, metric, rows, []searchClass{class})
}

// isFoundByOwnEmbedding widens its search as a coordinator does, while the last bound admits a distance of 0.
func isFoundByOwnEmbedding(t *testing.T, x *index.Index, key record.Key, embedding []float32, work *vectorindex.Work) bool {
	request := index.SearchRequest{
		Scope: convertFilter(workload.Filter{}), Embedding: embedding, Limit: candidateCount, Work: work,
	}
	for ; ; request.Limit *= 3 {
		candidates, err := x.Search(t.Context(), request)
		require.NoError(t, err)
		if slices.ContainsFunc(candidates, func(candidate index.Candidate) bool { return candidate.Key == key }) {
			return true
		}
		if len(candidates) < request.Limit || candidates[len(candidates)-1].Distance > 0 {
			return false
		}
	}
}
