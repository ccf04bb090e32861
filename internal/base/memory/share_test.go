package memory

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReservesSurviveAnExhaustedBudget(t *testing.T) {
	budget := NewBudget("requests", 64).CreateReserves()
	reads, writes := budget.GetShare(Reads), budget.GetShare(Writes)
	require.NoError(t, writes.TryReserve(54))
	require.ErrorIs(t, writes.TryReserve(1), ErrExhausted)
	require.ErrorIs(t, budget.TryReserve(1), ErrExhausted)
	require.True(t, reads.TryReserveBelow(8, 0), "no ceiling applies to the reserve")
	require.ErrorIs(t, reads.TryReserve(1), ErrExhausted)

	writes.Release(52)
	require.False(t, reads.TryReserveBelow(1, 10))
	require.NoError(t, reads.TryReserve(50))
	require.NoError(t, writes.TryReserve(2))
	require.NoError(t, budget.GetShare(Deletes).TryReserve(1))
	require.NoError(t, budget.GetShare(Control).TryReserve(1))
	require.Equal(t, budget.Limit(), budget.Used())
}
