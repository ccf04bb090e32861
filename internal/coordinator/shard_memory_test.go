package coordinator

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestCountReservesMemoryForEachShard(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const shardCount, expectedFanOutBytes = 4, 48 << 10
		f := newFixture(t, shardCount)
		heldBytes := f.budget.Limit() - expectedFanOutBytes - shardCount*shardBytes
		require.NoError(t, f.budget.TryReserve(heldBytes+1))
		defer f.budget.Release(heldBytes)
		_, err := f.Count(t.Context(), &lagboundv1.CountRequest{})
		f.budget.Release(1)
		require.ErrorContains(t, err, "OVERLOADED")
		_, err = f.Count(t.Context(), &lagboundv1.CountRequest{})
		require.NoError(t, err)
	})
}
