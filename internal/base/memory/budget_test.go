package memory

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetRefusesBeyondItsLimit(t *testing.T) {
	budget := NewBudget("test", 100)
	require.NoError(t, budget.TryReserve(60))
	require.ErrorIs(t, budget.TryReserve(41), ErrExhausted)
	require.ErrorIs(t, budget.Reserve(t.Context(), 101, time.Hour), ErrExhausted)
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, budget.Reserve(canceled, 41, time.Hour), ErrExhausted)

	go budget.Release(60)
	require.NoError(t, budget.Reserve(t.Context(), 100, time.Hour))
	require.EqualValues(t, 100, budget.Used())
}

func TestReserveTakesAvailableBytesAfterItsTimeout(t *testing.T) {
	budget := NewBudget("test", 100)
	expired, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	require.NoError(t, budget.Reserve(expired, 100, 0))
	require.EqualValues(t, 100, budget.Used())
}

func TestArrayReturnsWhatItCharged(t *testing.T) {
	budget := NewBudget("test", 8*mebibyte)
	array, err := NewArray[uint64](budget, 1<<24)
	require.NoError(t, err)
	require.NoError(t, array.Grow(1<<19))
	array.Items[1<<19-1] = 1
	require.GreaterOrEqual(t, budget.Used(), int64(4*mebibyte))
	require.ErrorIs(t, array.Grow(1<<21), ErrExhausted)
	array.Close()
	require.Zero(t, budget.Used())
}

func TestPlanStaysInsideTheLimit(t *testing.T) {
	for _, limit := range []int64{MinLimit, 512 * mebibyte, 64 << 30} {
		plan, err := NewPlan(limit)
		require.NoError(t, err)
		require.Positive(t, plan.Records)
		require.Less(t, plan.Records+plan.GoRuntime, limit)
		require.Less(t, plan.Raft+plan.Requests+plan.Proposals+plan.Unindexed+plan.Scans, plan.GoRuntime*4/5)
	}
	_, err := NewPlan(MinLimit - 1)
	require.ErrorContains(t, err, "at least 128 MiB")
}
