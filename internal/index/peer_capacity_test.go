package index

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestPeerEstimateMatchesAnIndexWithAPartOfTheRecords(t *testing.T) {
	testtier.RequireIntegration(t)
	const recordCount, peerBudgetBytes = 20_000, 28 << 20
	for _, test := range []struct{ keywordCount, divisor int }{
		{recordCount, 1}, {recordCount, 4}, {recordCount / 5, 4}, {10, 4},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			own, peer := newIndex(t, newConfig(t, 16, 200<<20)), newIndex(t, newConfig(t, 16, peerBudgetBytes))
			var changes []Change
			for number := range recordCount {
				keyword := record.NewKeyword(fmt.Sprintf("%250d", number%test.keywordCount))
				fields := record.Fields{}.Append(sellerField, keyword)
				changes = append(changes, Change{Key: record.NewKey(fmt.Sprint(number)), Version: 1, Fields: fields})
			}
			peerCount := recordCount / test.divisor
			require.NoError(t, peer.Apply(append([]Change{}, changes[:peerCount]...)))
			require.NoError(t, own.Apply(changes))

			for _, withheldBytes := range []int64{0, 4 << 20} {
				actual := peer.GetStatsLeaving(withheldBytes)
				estimate := own.EstimatePeerStats(PeerLoad{
					BudgetBytes: peerBudgetBytes, RecordCount: peerCount, RowRatio: 1 / float64(test.divisor),
					WithheldBytes: withheldBytes,
				})
				require.InEpsilon(t, actual.RecordCapacity, estimate.RecordCapacity, 0.01)
				require.InEpsilon(t, actual.KeywordBytesAvailable, estimate.KeywordBytesAvailable, 0.01)
				require.Equal(t, actual.KeywordReserveBytes, estimate.KeywordReserveBytes)
			}
		})
	}
}
