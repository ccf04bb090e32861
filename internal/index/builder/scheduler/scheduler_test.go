package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// simulation runs a Scheduler on a simulated clock.
type simulation struct {
	Scheduler
	now time.Time
	// remaining is the work that each task has, in steps of stepTime. spent is the time that it has received.
	remaining, spent [taskCount]time.Duration
	stepTime         time.Duration
	stats            SweepStats
}

func newSimulation(tasks ...Task) *simulation {
	s := &simulation{now: time.Unix(1e9, 0), stepTime: time.Millisecond}
	for _, task := range tasks {
		s.remaining[task] = time.Hour
	}
	return s
}

// runTurn returns the slices that had work.
func (s *simulation) runTurn(batchTime time.Duration, isBacklogged bool) (worked []Slice) {
	s.BeginSlices(Turn{Start: s.now, IsBacklogged: isBacklogged, Sweep: s.stats})
	s.now = s.now.Add(batchTime)
	for slice, ok := s.PlanSlice(s.now); ok; slice, ok = s.PlanSlice(s.now) {
		duration, outcome := min(s.remaining[slice.Task], max(s.stepTime, slice.MaxDuration)), Idle
		s.now = s.now.Add(duration)
		s.remaining[slice.Task] -= duration
		s.spent[slice.Task] += duration
		if duration > 0 {
			if worked, outcome = append(worked, slice), Progressed; s.remaining[slice.Task] == 0 {
				outcome = Finished
			}
		}
		s.RecordSlice(s.now, outcome)
	}
	return worked
}

func listTasks(worked []Slice) (tasks []Task) {
	for _, slice := range worked {
		tasks = append(tasks, slice.Task)
	}
	return tasks
}

func TestTurnRunsOnlyTheFirstTaskThatHasWork(t *testing.T) {
	s := newSimulation()
	for task := Sweep + 1; task < taskCount; task++ {
		s.remaining[task] = s.stepTime
	}
	for task := Sweep + 1; task < taskCount; task++ {
		require.Equal(t, []Task{task}, listTasks(s.runTurn(0, false)))
	}
	require.Empty(t, s.runTurn(0, false))
}

func TestBacklogLeavesAQuarterOfTheTimeToRecovery(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20 {
		s := newSimulation(Reconcile)
		s.stepTime = time.Duration(20+random.IntN(300)) * time.Millisecond
		start := s.now
		for range 5000 {
			s.runTurn(time.Duration(1+random.IntN(10))*time.Millisecond, true)
		}
		require.InDelta(t, 0.25, s.spent[Reconcile].Seconds()/s.now.Sub(start).Seconds(), 0.02)
		require.NotEmpty(t, s.runTurn(0, false), "an idle builder has no debt")
	}
}

func TestBacklogPausesCompactionUntilAWriteLacksMemory(t *testing.T) {
	s := newSimulation(Compact, RefreshCache)
	require.Equal(t, []Task{RefreshCache}, listTasks(s.runTurn(time.Second, true)))
	escalation := s.BeginEscalation(CompactNow, CompactNow)
	escalation.RecordOutcome(Progressed)
	require.Equal(t, []Task{Compact}, listTasks(s.runTurn(time.Second, true)))
	s.remaining[Compact] = s.stepTime
	require.Equal(t, []Task{Compact}, listTasks(s.runTurn(time.Second, true)))
	s.remaining[Compact] = time.Hour
	require.Equal(t, []Task{RefreshCache}, listTasks(s.runTurn(time.Second, true)), "the next compaction is not urgent")
}

func TestBacklogDefersTheSweepOnlyWhileSlotsAreSpare(t *testing.T) {
	const batchTime = 30 * time.Millisecond
	s := newSimulation(Sweep)
	s.stats = SweepStats{RowCount: 100_000, TombstoneCount: 6000, SpareSlotCount: 50_000, InsertSeconds: 50e-6}
	require.Empty(t, s.runTurn(batchTime, true))
	require.Equal(t, []Slice{{Task: Sweep, MaxDuration: idleSweepSlice}}, s.runTurn(batchTime, false))
	require.Empty(t, s.runTurn(time.Millisecond, false), "the sweep rests")
	s.stats.SpareSlotCount = 5000
	require.Equal(t, []Slice{{Task: Sweep, MinDuration: batchTime, MaxDuration: batchTime}}, s.runTurn(batchTime, true))
}

func TestCatchUpLastsUntilTheLogsAreCurrentOrTheBuilderIsIdle(t *testing.T) {
	for _, hasCurrentLogs := range []bool{false, true} {
		s, now := &Scheduler{}, time.Unix(1e9, 0)
		require.False(t, s.UpdateCatchUp(now, Readiness{ReadyCount: 1, RecoveringCount: 1}))
		require.True(t, s.UpdateCatchUp(now, Readiness{RecoveringCount: 2}))
		now = now.Add(time.Hour)
		require.False(t, s.UpdateCatchUp(now, Readiness{ReadyCount: 1, RecoveringCount: 1, HasCurrentLogs: true}))
		ready := Readiness{ReadyCount: 2, HasCurrentLogs: hasCurrentLogs}
		require.Equal(t, hasCurrentLogs, s.UpdateCatchUp(now.Add(catchUpIdleTimeout-1), ready))
		require.Equal(t, !hasCurrentLogs, s.UpdateCatchUp(now.Add(catchUpIdleTimeout), ready))
		require.False(t, s.IsCatchingUp())
	}
}

func TestEscalationDoublesARemedyUntilItHasNoMoreToGive(t *testing.T) {
	escalation := new(Scheduler).BeginEscalation(FinishSweep, CompactNow)
	for _, step := range []struct {
		remedy  Remedy
		amount  int
		outcome Outcome
	}{
		{FinishSweep, 1, Idle},
		{ReleaseDroppedNow, 1, Progressed}, {ReleaseDroppedNow, 2, Progressed}, {ReleaseDroppedNow, 4, Finished},
		{CompactNow, 1, Progressed}, {CompactNow, 2, Finished},
	} {
		require.False(t, escalation.IsOver())
		require.Equal(t, step.remedy, escalation.Remedy)
		require.Equal(t, step.amount, escalation.Amount)
		escalation.RecordOutcome(step.outcome)
	}
	require.True(t, escalation.IsOver())
}
