package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

// Between the slices of a read, matches get new values and embeddings, while the other rows
// grow and shrink in number, which splits, dissolves, reuses and compacts cells.
func TestLastingMatchesAreFoundWhileCellsGrowAndShrink(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const baseCount, matchCount, batchSize, batchesPerPhase = 3000, 200, 300, 40
	x, c := newIndex(t, newConfig(t, 8, 64<<20)), newCatalog(baseCount, 8)
	c.fillIndex(t, x, true)
	seller := record.NewKeyword("lasting")
	scope := newScope(newRangeCondition(priceField, 0, priceLimit/2),
		record.Condition{Field: sellerField, HasIn: true, In: []record.Value{seller}})
	generateMatches := func(count int) (changes []Change) {
		for _, number := range c.Perm(matchCount)[:count] {
			change := c.generateListing(c.IntN(baseCount), true)
			change.Key = getKey(-1 - number)
			change.Fields = record.Fields{}.Append(priceField,
				record.NewInt64(c.Int64N(priceLimit/2))).Append(sellerField, seller)
			changes = append(changes, change)
		}
		return changes
	}
	require.NoError(t, x.Apply(generateMatches(matchCount)))
	fillCells(t, x)

	batchCount := 0
	ctx := editingContext{t.Context(), func() {
		changes := generateMatches(5)
		for i := range batchSize {
			change := c.generateListing(baseCount+batchCount%batchesPerPhase*batchSize+i, true)
			change.Deleted = batchCount/batchesPerPhase%2 == 1
			changes = append(changes, change)
		}
		batchCount++
		require.NoError(t, x.Apply(changes))
		x.Reclaim(time.Millisecond)
		x.isCompacting = true
		_, err := x.Compact()
		require.NoError(t, err)
	}}
	for batchCount < 6*batchesPerPhase {
		request := SearchRequest{Scope: scope, Embedding: c.generateVector(c.IntN(len(c.centers))), Limit: matchCount + 1}
		require.Len(t, searchWithCells(ctx, t, x, request), matchCount)
		count, err := x.Count(ctx, scope)
		require.NoError(t, err)
		require.Equal(t, matchCount, count)
	}
	requireValidStructure(t, x)
}
