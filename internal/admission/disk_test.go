package admission

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/capacity"
)

func newDiskReport(diskWindow uint64) Report {
	return Report{Serving: true, Window: 1 << 20, Memory: capacity.ShardLimits{KeywordWindow: 1 << 20}, DiskWindow: diskWindow}
}

func TestWritesNeedDiskSpaceOnAResponsiveMajority(t *testing.T) {
	full, free, silent := newDiskReport(0), newDiskReport(1000), newDiskReport(1000)
	silent.Age = ReportLifetime
	put := Request{Cost: Cost{Weight: 1, DiskBytes: 100}}
	require.Equal(t, Decision{}, newController(full, free, free).Decide(testStart, LeaderState{}, put))

	controller := newController(full, free, silent)
	require.Equal(t, newRefusal(DiskFull, maxRetryDelay), controller.Decide(testStart, LeaderState{}, put))
	for _, isDeleteOnly := range []bool{false, true} {
		request := Request{Cost: Cost{Weight: 1, DiskBytes: 100}, HasDelete: true, IsDeleteOnly: isDeleteOnly}
		require.Equal(t, Decision{Shortage: Shortage{DiskFull: true}}, controller.Decide(testStart, LeaderState{}, request))
	}
}

func TestUnreportedWritesCountAgainstTheDiskWindow(t *testing.T) {
	var controller Controller
	var leader LeaderState
	countAdmitted := func(indexedWeight, diskWindow uint64) (count int) {
		report := newDiskReport(diskWindow)
		report.IndexedWeight = indexedWeight
		controller.Update(testStart, leader, []Report{report}, 1)
		for ; controller.Decide(testStart, leader, Request{Cost: Cost{Weight: 1, DiskBytes: 100}}).Reason != DiskBacklog &&
			count < 100; count++ {
			leader.AppliedWeight++
		}
		return count
	}
	require.Equal(t, 10, countAdmitted(0, 1000))
	require.Equal(t, 0, countAdmitted(5, 1000), "the report may precede some of the writes")
	require.Equal(t, 5, countAdmitted(5, 1500))
	require.Equal(t, 3, countAdmitted(10, 800))
	require.Equal(t, 8, countAdmitted(18, 800))
}
