package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runBurst offers unlimited work to an idle index that reports reportedRate, and completes actualRate.
func runBurst(reportedRate, actualRate float64) (maxLag, idleTime time.Duration) {
	const requestWork = 100
	var controller Controller
	var indexedAt []time.Time
	request := Request{Cost: Cost{Weight: 1, Work: Work{ChangedEntryWork: requestWork}}}
	now, idleAt, indexedCount := testStart, testStart, 0
	for range 1000 {
		for indexedCount < len(indexedAt) && !indexedAt[indexedCount].After(now) {
			indexedCount++
		}
		leader := LeaderState{AppliedWeight: uint64(len(indexedAt)), LagBound: testLagBound}
		window := ComputeWorkWindow(Load{LagBound: testLagBound, WorkRates: WorkRates{ChangedEntryWork: reportedRate}})
		controller.Update(now, leader, []Report{{
			Serving: true, IndexedWeight: uint64(indexedCount), WorkWindow: window, Window: 1 << 40, Memory: unlimitedMemory,
		}}, 1)
		for ; controller.Decide(now, leader, request).Action == Admit; leader.AppliedWeight++ {
			idleTime += max(now.Sub(idleAt), 0)
			idleAt = now.Add(max(idleAt.Sub(now), 0) + convertToDuration(requestWork, actualRate))
			indexedAt = append(indexedAt, idleAt)
		}
		maxLag, now = max(maxLag, idleAt.Sub(now)), now.Add(testStep)
	}
	return maxLag, idleTime
}

func TestBurstAfterALightLoadToleratesARateThatIsFarTooHigh(t *testing.T) {
	maxLag, _ := runBurst(100_000, 100_000/16)
	require.Less(t, maxLag, testLagBound)
}

func TestWindowOpensAsFastAsCheapWorkCompletes(t *testing.T) {
	// A quarter of this window drains in less than one round of reports.
	_, idleTime := runBurst(10_000, 400_000)
	require.Less(t, idleTime, 2*testStep)
}
