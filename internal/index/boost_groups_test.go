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

const boostedSellerCount, rowsPerBoostedSeller = 4, 1200

// newBoostedSellerFixture has sellers in order of distance. request boosts the nearest seller, and groups by seller.
func newBoostedSellerFixture(t *testing.T) (x *Index, changes []Change, request SearchRequest) {
	const dimensions = 4
	x = newIndex(t, newConfig(t, dimensions, 64<<20))
	random := rand.New(rand.NewPCG(1, 2))
	generateVector := func(offset float32) []float32 {
		values := make([]float32, dimensions)
		for i := range values {
			values[i] = random.Float32()
		}
		values[0] += offset
		return values
	}
	for i := range boostedSellerCount * rowsPerBoostedSeller {
		changes = append(changes, Change{
			Key: getKey(i), Version: 1, EmbeddingChanged: true,
			Fields:    record.Fields{}.Append(sellerField, record.NewKeyword(fmt.Sprint("seller", i/rowsPerBoostedSeller))),
			Embedding: record.Embedding{}.AppendValues(generateVector(float32(i / rowsPerBoostedSeller))),
		})
	}
	require.NoError(t, x.Apply(changes))
	fillCells(t, x)
	request = SearchRequest{Scope: fullScope, Embedding: generateVector(0), Limit: 6}
	request.Grouping = newGrouping(sellerField, 1, 2)
	filter := record.Filter{{Field: sellerField, HasIn: true, In: []record.Value{record.NewKeyword("seller0")}}}
	request.Boosts = boost.List{{Kind: boost.Filter, Filter: filter, Weight: 0.2}}
	return x, changes, request
}

func requireSellersFrom(t *testing.T, firstSeller int, changes []Change, request SearchRequest, found []Candidate) {
	for seller := firstSeller; seller < boostedSellerCount; seller++ {
		group := request.Grouping.FindGroup(changes[seller*rowsPerBoostedSeller].Fields)
		require.True(t, slices.ContainsFunc(found, func(c Candidate) bool { return c.Group == group }),
			"no candidate of seller %d among %d", seller, len(found))
	}
}

func TestAFilterBoostOnTheGroupFieldOmitsNoGroup(t *testing.T) {
	t.Parallel()
	x, changes, request := newBoostedSellerFixture(t)
	request.Profile = &rowtable.Profile{}
	found, err := x.Search(t.Context(), request)
	require.Greater(t, request.Profile.Work["boost_rounds"], uint64(1))
	require.NoError(t, err)
	requireSellersFrom(t, 0, changes, request, found)
}

func TestAGroupThatIsRemovedBetweenBoostRoundsHidesNoOther(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	for editIndex, callCount := 0, 1; editIndex < callCount; editIndex++ {
		x, changes, request := newBoostedSellerFixture(t)
		edits := slices.Clone(changes[:rowsPerBoostedSeller])
		for i := range edits {
			edits[i] = Change{Key: edits[i].Key, Version: 2, Deleted: true}
		}
		callCount = 0
		found, err := x.Search(editingContext{t.Context(), func() {
			if callCount++; callCount == editIndex+1 {
				require.NoError(t, x.Apply(edits))
			}
		}}, request)
		require.NoError(t, err)
		requireSellersFrom(t, 1, changes, request, found)
	}
}
