package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/test/testtier"
)

// Each version of the edited row is among the best: it is near, or matches one of the boosts.
func TestBoostedSearchKeepsARowThatIsEditedBetweenRounds(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const dimensions, rowCount, planCount = 8, 20_000, 3
	x, random := newIndex(t, newConfig(t, dimensions, 64<<20)), rand.New(rand.NewPCG(1, 2))
	newChange := func(number int, seller string, length float32) Change {
		values := make([]float32, dimensions)
		for i := range values {
			values[i] = length * (1 + random.Float32())
		}
		return Change{
			Key: getKey(number), Version: 1, EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values),
			Fields: record.Fields{}.Append(sellerField, record.NewKeyword(seller)),
		}
	}
	changes := make([]Change, rowCount)
	for i := range changes {
		changes[i] = newChange(i, "ordinary", 1)
	}
	require.NoError(t, x.Apply(changes))
	fillCells(t, x)
	request := SearchRequest{Scope: fullScope, Embedding: make([]float32, dimensions), Limit: 5}
	versions := []Change{newChange(0, "ordinary", 0.1)}
	for i := range planCount {
		seller := fmt.Sprint("plan", i)
		filter := record.Filter{{Field: sellerField, HasIn: true, In: []record.Value{record.NewKeyword(seller)}}}
		request.Boosts = append(request.Boosts, boost.Boost{Kind: boost.Filter, Filter: filter, Weight: 10})
		versions = append(versions, newChange(0, seller, 2))
	}
	// searchDuringEdit replaces from with to before the slice editIndex, and returns the number of slices.
	searchDuringEdit := func(from, to Change, editIndex int) (sliceCount int) {
		require.NoError(t, x.Apply([]Change{from}))
		reclaimAll(x)
		request.Profile, request.Grouping = &rowtable.Profile{}, nil
		if random.IntN(4) == 0 {
			request.Grouping = newGrouping(sellerField, 3, 2)
		}
		found, err := x.Search(editingContext{t.Context(), func() {
			if sliceCount++; sliceCount == editIndex {
				require.NoError(t, x.Apply([]Change{to}))
				if random.IntN(4) == 0 {
					x.rows.Edits.InvalidateReaders()
				}
			}
		}}, request)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(found, func(c Candidate) bool { return c.Key == to.Key }),
			"edit before slice %d of %d", editIndex, sliceCount)
		return sliceCount
	}
	for _, from := range versions {
		for _, to := range versions {
			for editIndex := range searchDuringEdit(from, to, 0) {
				searchDuringEdit(from, to, editIndex+1)
			}
		}
	}
	searchDuringEdit(versions[1], versions[1], 0)
	require.Greater(t, request.Profile.Work["boost_rounds"], uint64(planCount))
}
