package inflight

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

func newTestLimiter() *Limiter { return NewLimiter(memory.NewBudget("requests", 32<<20), 2) }

func admitUntilRefused(t *testing.T, limiter *Limiter, class Class) (reservations []*Reservation) {
	for {
		reservation, err := limiter.Admit(t.Context(), class)
		if err != nil {
			require.ErrorContains(t, err, "OVERLOADED")
			return reservations
		}
		reservations = append(reservations, reservation)
	}
}

func TestEachClassLeavesRoomForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		large, err := limiter.Admit(t.Context(), Read)
		require.NoError(t, err)
		require.NoError(t, large.Charge(30<<20), "one request may exceed the largest reservation")
		writes := admitUntilRefused(t, limiter, Write)
		require.Len(t, writes, 256)
		reads := admitUntilRefused(t, limiter, Read)
		require.Len(t, reads, 384)
		require.Len(t, admitUntilRefused(t, limiter, Control), 128)

		require.NoError(t, writes[0].SwitchToResponse(100<<10), "the response of a write is never refused")
		require.ErrorContains(t, reads[0].SwitchToResponse(100<<10), "OVERLOADED")
		time.AfterFunc(maxWait/2, large.Release)
		require.NoError(t, reads[1].Charge(1<<20), "a request waits for memory")
	})
}

func TestTransferTimeoutDependsOnProgressAndPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		measureTimeout := func(byteCount int) time.Duration {
			timeouts, startedAt := make(chan time.Duration, 1), time.Now()
			transfer := limiter.StartTransfer(func(*Transfer) { timeouts <- time.Since(startedAt) })
			transfer.AddProgress(byteCount)
			defer func() { require.True(t, transfer.Stop()) }()
			return <-timeouts
		}
		require.Equal(t, 10*time.Second, measureTimeout(0))
		require.Equal(t, 26*time.Second, measureTimeout(1<<20))
		require.NoError(t, limiter.budget.TryReserve(24<<20))
		require.Equal(t, 3*time.Second, measureTimeout(1<<20))
	})
}

type fakeSocket struct{ isClosed bool }

func (s *fakeSocket) Close() error {
	s.isClosed = true
	return nil
}

func TestOnlyIdleConnectionsAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		var busy, idle fakeSocket
		limiter.AddConnection(&busy).BeginRequest()
		limiter.AddConnection(&idle)
		third := limiter.AddConnection(&fakeSocket{})
		require.True(t, idle.isClosed)
		third.BeginRequest()
		require.Nil(t, limiter.AddConnection(&fakeSocket{}))
		third.Remove()
		require.NotNil(t, limiter.AddConnection(&fakeSocket{}))
		require.False(t, busy.isClosed)
	})
}
