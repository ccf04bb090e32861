package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueryShedderPassesAllSoonAfterTheRefusalsEnd(t *testing.T) {
	shedder, now := NewQueryShedder(), testStart
	offer := func(duration time.Duration, acceptedShare float64) (passedCount int) {
		for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
			if shedder.Admit(now) {
				passedCount++
				shedder.Record(now, acceptedShare)
			}
		}
		return passedCount
	}
	offer(5*time.Second, 0)
	require.Less(t, offer(time.Second, 0), 10)
	offer(4*time.Second, 1)
	require.Equal(t, 1000, offer(time.Second, 1))
}

func TestBudgetOfRefusalsKeepsAServerBusy(t *testing.T) {
	const capacity = 1000
	var shedder Shedder
	now, allowance := testStart, 0.0
	offerForSecond := func(rate int) (acceptedCount, refusedCount int) {
		for range rate {
			now, allowance = now.Add(time.Second/time.Duration(rate)), min(allowance+capacity/float64(rate), 20)
			switch {
			case shedder.HasExcessRefusals(now):
			case allowance >= 1:
				allowance, acceptedCount = allowance-1, acceptedCount+1
				shedder.Record(now, 1)
			default:
				refusedCount++
				shedder.Record(now, 0)
			}
		}
		return acceptedCount, refusedCount
	}
	for _, rate := range []int{2 * capacity, 10 * capacity, 100 * capacity} {
		acceptedCount, refusedCount := offerForSecond(rate)
		require.Greater(t, acceptedCount, capacity*95/100, "rate %d", rate)
		require.Less(t, refusedCount, capacity*2/3, "rate %d", rate)
		require.True(t, shedder.HasRecentRefusals(now))
	}
	acceptedCount, _ := offerForSecond(capacity / 2)
	require.GreaterOrEqual(t, acceptedCount, capacity/2-5)
	require.False(t, shedder.HasRecentRefusals(now))
}
