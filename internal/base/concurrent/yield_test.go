package concurrent

import (
	"io"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWaitInPollerDeliversPendingInput(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	var receivedCount atomic.Int64
	go func() {
		for buffer := make([]byte, 1); ; receivedCount.Add(1) {
			if _, err := io.ReadFull(reader, buffer); err != nil {
				return
			}
		}
	}()
	// The count of waits is checked rather than their duration. With runtime.Gosched
	// instead, each byte takes thousands. The median ignores a thread that a busy machine has descheduled.
	const byteCount = 200
	waitCounts := make([]int, byteCount)
	for i := range int64(byteCount) {
		_, err := writer.Write([]byte{0})
		require.NoError(t, err)
		for ; receivedCount.Load() <= i; waitCounts[i]++ {
			require.NoError(t, waitInPoller())
		}
	}
	slices.Sort(waitCounts)
	require.Less(t, waitCounts[byteCount/2], 10)
}

func TestYielderInDebtEarnsCreditByWorking(t *testing.T) {
	yielder := Yielder{credit: -maxYieldCredit}
	for yielder.credit < -maxYieldCredit/2 && t.Context().Err() == nil {
		previous := yielder.credit
		yielder.resumedAt = time.Now().Add(-time.Hour)
		yielder.YieldIfDue()
		require.LessOrEqual(t, yielder.credit, previous+4*yieldInterval, "idle time earns no credit")
	}
}

func TestYieldUntilChargesOnlyAPartOfAWaitBeforeItsDueTime(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const requestTime = 4 * time.Millisecond
	yielder, done := Yielder{}, make(chan struct{})
	schedulerLoad.sampledAt = time.Time{}
	go func() {
		defer close(done)
		for start, elapsed := time.Now(), time.Duration(0); elapsed < requestTime; {
			elapsed = time.Since(start)
		}
	}()
	start := time.Now()
	yielder.YieldUntil(start.Add(time.Hour))
	require.LessOrEqual(t, -yielder.credit, max(minRelaxedSlice, time.Since(start)/relaxedWaitFactor))
	<-done
}

func TestLowestPriorityEarnsNoMinimumSlice(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const requestTime = 4 * time.Millisecond
	yielder, done := Yielder{}, make(chan struct{})
	schedulerLoad.sampledAt = time.Time{}
	go func() {
		defer close(done)
		for start, elapsed := time.Now(), time.Duration(0); elapsed < requestTime; {
			elapsed = time.Since(start)
		}
	}()
	start := time.Now()
	yielder.YieldAtLowestPriority()
	require.LessOrEqual(t, 4*yieldInterval-yielder.credit, time.Since(start)/relaxedWaitFactor)
	<-done
}

func TestWorkThatIsNotDueIsChargedOnlyAPartOfALongWait(t *testing.T) {
	const credit = yieldInterval
	for _, test := range []struct {
		isDue                 bool
		waited, expectedSlice time.Duration
	}{
		{true, 4 * time.Millisecond, 4*time.Millisecond - credit},
		{false, time.Millisecond, time.Millisecond - credit},
		{false, 4 * time.Millisecond, minRelaxedSlice},
		{false, 20 * time.Millisecond, 20*time.Millisecond/relaxedWaitFactor - credit},
		{false, time.Second, maxYieldCredit},
	} {
		yielder := Yielder{credit: credit}
		yielder.chargeWait(test.waited, test.isDue)
		require.Equal(t, test.expectedSlice, -yielder.credit, "%+v", test)
	}
}

func BenchmarkWaitInPoller(b *testing.B) {
	for b.Loop() {
		require.NoError(b, waitInPoller())
	}
}
