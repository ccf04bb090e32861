package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
)

func TestCheapChangesDoNotAffectTheRatesOfCostlyWork(t *testing.T) {
	x, listing := newIndex(t, newConfig(t, 4, 16<<20)), newCatalog(100, 4).generateListing(0, true)
	initial := x.GetWorkRates()
	require.NoError(t, x.Apply([]Change{listing}))
	measured := x.GetWorkRates()

	require.NoError(t, x.Apply([]Change{listing}))
	require.NoError(t, x.Apply([]Change{{Key: listing.Key, Fields: listing.Fields}}))
	final := x.GetWorkRates()
	require.NotEqual(t, measured, final)
	for _, kind := range []int{admission.GraphWork, admission.ChangedEntryWork} {
		require.NotZero(t, measured[kind]-initial[kind], "kind %d", kind)
		require.Zero(t, final[kind]-measured[kind], "kind %d", kind)
	}
}
