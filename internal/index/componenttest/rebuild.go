package componenttest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
)

// checkRebuild fills an index up to its limits in an order that favors it: consecutive records share their parts, and
// their fields ascend. In key order, which a rebuild, a snapshot and a backup have, the records must fit the same budget.
func checkRebuild(t *testing.T, subject Subject) {
	const budgetBytes, batchSize, seed = 12 << 20, 20, 13
	generateValue := subject.GenerateLargeValue
	if generateValue == nil {
		generateValue = subject.GenerateValue
	}
	for _, groupLength := range []int{20, 1} {
		f := newFixture(t, subject, seed, budgetBytes)
		stats := f.index.GetStats()
		for ; stats.RowCount+batchSize <= stats.RecordCapacity && !stats.AreKeywordsFull(); stats = f.index.GetStats() {
			var changes []index.Change
			for number := stats.RowCount; number < stats.RowCount+batchSize; number++ {
				f.generateValue = func(*rand.Rand) []byte {
					return generateValue(rand.New(rand.NewPCG(seed, uint64(number/groupLength))))
				}
				put := f.generatePut(getKey(number), 0)
				put.Fields = record.Fields{}.Append(priceField, record.NewInt64(int64(number))).
					Append(sellerField, record.NewKeyword(fmt.Sprintf("%40d", number/groupLength)))
				changes = append(changes, f.commitChange(put))
			}
			require.NoError(t, f.index.Apply(changes))
		}
		peer := f.index.EstimatePeerStats(index.PeerLoad{BudgetBytes: budgetBytes, RecordCount: stats.RowCount, RowRatio: 1})

		rebuilt := newFixture(t, subject, seed, budgetBytes)
		for batch := range slices.Chunk(f.listRecords(), batchSize) {
			require.NoError(t, rebuilt.index.Apply(batch), "groups of %d", groupLength)
		}
		rebuiltCapacity := rebuilt.index.GetStats().RecordCapacity
		require.GreaterOrEqual(t, rebuilt.index.GetRestoreStats(0).RecordCapacity, stats.RowCount, "groups of %d", groupLength)
		require.Zero(t, rebuilt.index.GetStats().ExcessBytes, "groups of %d", groupLength)
		// RecordCapacity counts further records without values, so it magnifies a difference in bytes.
		maxDifference := float64(budgetBytes / 50 / stats.RowBytes)
		require.InDelta(t, stats.RecordCapacity, rebuiltCapacity, maxDifference, "groups of %d", groupLength)
		require.LessOrEqual(t, float64(peer.RecordCapacity-rebuiltCapacity), maxDifference, "groups of %d", groupLength)
	}
}
