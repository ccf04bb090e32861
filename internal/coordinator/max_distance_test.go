package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestOnlyAPageThatMaxDistanceShortensIsExact(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1)
		f.loadListings(300)
		// The graph's candidates lack some of the nearest records, and nothing shows that.
		f.change(func(data *fakeData) { data.missedIDs = []string{"m2", "m5"} })
		require.Equal(t, listIDs(0, 7), f.searchOrigin(&lagboundv1.SearchRequest{MaxDistance: new(float32(6.5))}))
		_, hasExactScan := f.takeSearchCost()
		require.True(t, hasExactScan)

		for _, message := range []*lagboundv1.SearchRequest{
			{MaxDistance: new(float32(50))}, {MaxDistance: new(float32(2)), Filter: newPriceFilter(5)},
		} {
			f.searchOrigin(message)
			_, hasExactScan = f.takeSearchCost()
			require.False(t, hasExactScan, "the page is full, or the nodes have returned all matches: %v", message)
		}
	})
}
