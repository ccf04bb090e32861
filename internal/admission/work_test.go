package admission

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/capacity"
)

var unlimitedMemory = capacity.ShardLimits{KeywordWindow: 1 << 40}

// newWorkReport returns a report whose weight window was measured on very cheap work, and that allows window
// without recent work.
func newWorkReport(indexedWeight uint64, window Work) Report {
	const unlimited = 1 << 40
	for kind := range window {
		window[kind] *= initialWindowDivisor
	}
	return Report{
		Serving: true, IndexedWeight: indexedWeight, WorkWindow: window,
		Window: unlimited, DrainRate: unlimited, Memory: unlimitedMemory, DiskWindow: unlimited,
	}
}

// newFixedWindowController returns a controller whose windows do not open beyond those of newWorkReport.
func newFixedWindowController() (controller Controller) {
	for kind := range controller.slowStart.indexed {
		controller.slowStart.indexed[kind] = math.MaxUint64
	}
	return controller
}

// admitUntilRefusal leaves the admitted requests pending, and stops after 1,000.
func admitUntilRefusal(controller *Controller, leader *LeaderState, request Request) (count int) {
	for ; count < 1000 && controller.Decide(testStart, *leader, request).Action == Admit; count++ {
		leader.Pending = leader.Pending.Add(request.Cost)
	}
	return count
}

func TestLagBoundHoldsAfterAbruptChangesOfTheMix(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		load := Load{LagBound: testLagBound}
		for kind := range load.WorkRates {
			load.WorkRates[kind] = float64(int(1000) << random.IntN(8))
		}
		var controller Controller
		var indexedAt []time.Time
		now, idleAt, indexedCount := testStart, testStart, 0
		for range 8 {
			request, cost := Request{Cost: Cost{Weight: 1}}, time.Duration(0)
			for _, kind := range random.Perm(workKindCount)[random.IntN(workKindCount):] {
				request.Work[kind] = 100
				cost += convertToDuration(100, load.WorkRates[kind])
			}
			for step := range 500 {
				now = now.Add(testStep)
				for indexedCount < len(indexedAt) && !indexedAt[indexedCount].After(now) {
					indexedCount++
				}
				leader := LeaderState{AppliedWeight: uint64(len(indexedAt))}
				if step%10 == 0 {
					report := newWorkReport(uint64(indexedCount), Work{})
					report.WorkWindow, leader.LagBound = ComputeWorkWindow(load), testLagBound
					controller.Update(now, leader, []Report{report}, 1)
				}
				for i := 0; i < 20 && controller.Decide(now, leader, request).Action == Admit; i++ {
					idleAt = now.Add(max(idleAt.Sub(now), 0) + cost)
					indexedAt = append(indexedAt, idleAt)
					leader.AppliedWeight++
				}
				require.Less(t, idleAt.Sub(now), testLagBound/2, "seed %d", seed)
				require.True(t, idleAt.After(now), "seed %d: the index is idle in an overload", seed)
			}
		}
	}
}

func TestGraphWindowOfExtendedCodesDrainsWithinTheLagBound(t *testing.T) {
	const plainRate, extendedRate = 60_000, 10_000
	window := ComputeWorkWindow(Load{LagBound: testLagBound, WorkRates: WorkRates{GraphWork: plainRate}})
	require.Less(t, convertToDuration(window[GraphWork], extendedRate), testLagBound)
}

func TestGraphWindowOfTheCostliestEmbeddingsDrainsInHalfOfTheLagBound(t *testing.T) {
	const cheapRate, costliestRate = 800_000, 10_000
	rates := WorkRates{GraphWork: cheapRate}.LimitGraphRate(costliestRate, 0)
	window := ComputeWorkWindow(Load{LagBound: testLagBound, WorkRates: rates})
	require.Less(t, convertToDuration(window[GraphWork], costliestRate), testLagBound/2)
}

func TestPlainGraphWindowShrinksWithTheShareOfDecodedCodes(t *testing.T) {
	const cheapRate, costliestRate = 800_000, 10_000
	measured := WorkRates{GraphWork: cheapRate, PlainGraphWork: cheapRate}
	rates := measured.LimitGraphRate(costliestRate, 0)
	require.InEpsilon(t, plainSpeedup*rates[GraphWork], rates[PlainGraphWork], 1e-9)
	rates = measured.LimitGraphRate(costliestRate, 1)
	require.InEpsilon(t, rates[GraphWork], rates[PlainGraphWork], 1e-9)
}

func TestWorkMustFitTheWindowsOfAMajority(t *testing.T) {
	request := Request{Cost: Cost{Weight: 1, Work: Work{GraphWork: 16}}}
	for expected, windows := range map[int][]uint64{8: {16, 128, 256}, 16: {16, 0, 256}, 1000: {16, 0, 0}} {
		var reports []Report
		for _, window := range windows {
			reports = append(reports, newWorkReport(0, Work{GraphWork: window}))
		}
		require.Equal(t, expected, admitUntilRefusal(newController(reports...), &LeaderState{ApplyRate: 1e9}, request))
	}
}

func TestWorkIsChargedUntilItIsAppliedAndIndexed(t *testing.T) {
	controller := newFixedWindowController()
	leader := LeaderState{ApplyRate: 1e9}
	countAdmitted := func(indexedWeight uint64) int {
		controller.Update(testStart, leader, []Report{newWorkReport(indexedWeight, Work{ChangedEntryWork: 128})}, 1)
		return admitUntilRefusal(&controller, &leader, Request{Cost: Cost{Weight: 1, Work: Work{ChangedEntryWork: 16}}})
	}
	require.Equal(t, 8, countAdmitted(0))
	leader.AppliedWeight = 1000
	require.Zero(t, countAdmitted(1000), "the weight of removed lists does not release pending work")
	leader = LeaderState{ApplyRate: 1e9, AppliedWeight: 2000}
	require.Zero(t, countAdmitted(1000))
	require.Equal(t, 8, countAdmitted(2000))
}

func TestRewrittenBytesCountAgainstTheDiskWindow(t *testing.T) {
	patch := Request{Cost: Cost{Weight: 1, DiskBytes: 250}}
	require.Equal(t, 4, admitUntilRefusal(newController(newDiskReport(1000)), &LeaderState{ApplyRate: 1e9}, patch))
}

func TestMeterDoesNotOverstateTheRateOfLongPeriods(t *testing.T) {
	var meter Meter
	for range 10 {
		meter.Record(4*initialRate, 4*time.Second)
	}
	require.InEpsilon(t, initialRate, meter.GetRate(), 0.01)
}
