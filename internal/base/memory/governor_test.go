package memory

import (
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGovernorDecisions(t *testing.T) {
	plan, err := NewPlan(512 * mebibyte)
	require.NoError(t, err)
	full := plan.GoRuntime

	runtimeLimit, withheld := plan.computeLimits(reading{resident: 200 * mebibyte, runtime: full, live: full / 2}, 0)
	require.Equal(t, full, runtimeLimit)
	require.Zero(t, withheld)

	// Memory outside the runtime has taken half of the margin.
	runtimeLimit, withheld = plan.computeLimits(reading{
		resident: plan.Limit - plan.getMargin()/2, runtime: full, live: full / 2,
	}, 0)
	require.InDelta(t, full-plan.getMargin()/2, runtimeLimit, 1)
	require.Zero(t, withheld)

	_, withheld = plan.computeLimits(reading{resident: 200 * mebibyte, runtime: full, live: 2 * full}, 0)
	require.Greater(t, withheld, plan.Requests*3/4, "writes may use three quarters of the budget, and must be refused")
	require.Less(t, withheld, plan.Requests*7/8, "reads and status must still be served")
}

func TestManyReplicasBorrowOnlyTheMemoryThatRecordsDoNotUse(t *testing.T) {
	plan, err := NewPlan(MinLimit)
	require.NoError(t, err)
	computeLoan := func(recordBytes int64, replicaCount int) int64 {
		resident := executableBytes + plan.GoRuntime + recordBytes
		return plan.computeReplicaLoan(reading{resident: resident, runtime: plan.GoRuntime}, replicaCount)
	}
	require.EqualValues(t, 24*mebibyte, computeLoan(0, 1024))
	require.EqualValues(t, mebibyte, computeLoan(plan.Records-mebibyte, 1024))
	require.Zero(t, computeLoan(plan.Records+mebibyte, 1024))
	require.Zero(t, computeLoan(0, 0))
}

func TestReplicasOfAnEmptyNodeTakeNoRequestMemory(t *testing.T) {
	const replicaCount, otherLiveBytes = 1024, 20 * mebibyte
	plan, err := NewPlan(MinLimit)
	require.NoError(t, err)
	liveBytes := int64(otherLiveBytes + replicaCount*replicaBytes)
	current := reading{resident: executableBytes + liveBytes, runtime: liveBytes, live: liveBytes}
	_, withheldBytes := plan.computeLimits(current, replicaCount)
	require.Zero(t, withheldBytes)
	_, withheldBytes = plan.computeLimits(current, 1)
	require.Positive(t, withheldBytes, "requests may hold that memory")
}

func TestReplicaLoanLeavesTwoMarginsAtEachLimit(t *testing.T) {
	for _, limit := range []int64{MinLimit, 256 * mebibyte, referenceLimit, 4096 * mebibyte} {
		plan, err := NewPlan(limit)
		require.NoError(t, err)
		for otherBytes := int64(0); otherBytes < limit; otherBytes += mebibyte {
			current := reading{resident: otherBytes + plan.GoRuntime, runtime: plan.GoRuntime}
			if loanBytes := plan.computeReplicaLoan(current, 1024); loanBytes > 0 {
				require.LessOrEqual(t, current.resident+loanBytes, limit-2*plan.getMargin(), "limit %d", limit)
			}
		}
	}
}

func TestLargeReservationCollectsExcessGarbage(t *testing.T) {
	countCollections := func(budget *Budget, size int64) uint32 {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		require.NoError(t, budget.TryReserve(size))
		runtime.ReadMemStats(&after)
		return after.NumForcedGC - before.NumForcedGC
	}
	budget := NewBudget("request", 64*mebibyte)
	budget.isGoverned.Store(true)
	require.Zero(t, countCollections(budget, largeReservationBytes), "the runtime is within its limit")

	liveBuffer := make([]byte, 4*maxExcessBytes)
	defer runtime.KeepAlive(liveBuffer)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(maxExcessBytes))
	require.Zero(t, countCollections(budget, largeReservationBytes-1))
	require.Zero(t, countCollections(NewBudget("index", 64*mebibyte), largeReservationBytes))
	require.EqualValues(t, 1, countCollections(budget, largeReservationBytes))
}

func TestWithheldMemoryReturnsWithoutAllocation(t *testing.T) {
	plan, err := NewPlan(MinLimit)
	require.NoError(t, err)
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	liveBuffer := make([]byte, plan.GoRuntime*17/20)
	runtime.GC()
	requests := NewBudget("request", plan.Requests)
	ctx, cancel := context.WithCancel(t.Context())
	var governor sync.WaitGroup
	defer governor.Wait()
	defer cancel()
	governor.Go(func() { plan.RunGovernor(ctx, requests, func() int64 { return 0 }, func() int { return 0 }) })
	require.Eventually(t, func() bool { return requests.Used() > 0 }, time.Minute, 100*time.Millisecond)
	runtime.KeepAlive(liveBuffer)
	require.Eventually(t, func() bool { return requests.Used() == 0 }, 20*time.Second, 100*time.Millisecond)
}
