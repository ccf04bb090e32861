package inflight

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

func newTestLimiter() *Limiter {
	return NewLimiter(memory.NewBudget("requests", 32<<20).CreateReserves(), nil, 16<<20)
}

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
		require.Len(t, reads, 256)
		require.Len(t, admitUntilRefused(t, limiter, Control), 224)
		require.Len(t, admitUntilRefused(t, limiter, Delete), 32)

		require.NoError(t, writes[0].SwitchToResponse(100<<10), "the response of a write is never refused")
		require.ErrorContains(t, reads[0].SwitchToResponse(100<<10), "OVERLOADED")
		time.AfterFunc(maxWait/2, large.Release)
		require.NoError(t, reads[1].Charge(1<<20), "a request waits for memory")
	})
}

func TestNoClassStarvesAnother(t *testing.T) {
	for _, classes := range [][2]Class{{Read, Write}, {Write, Read}} {
		synctest.Test(t, func(t *testing.T) {
			limiter := newTestLimiter()
			admitUntilRefused(t, limiter, classes[0])
			reservation, err := limiter.Admit(t.Context(), classes[1])
			require.NoError(t, err)
			require.NoError(t, reservation.Charge(1<<20))
		})
	}
}

func TestLargeWritesLeaveRoomForLargeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := newTestLimiter()
		reserve := func(class Class, size int64) error {
			reservation, err := limiter.Admit(t.Context(), class)
			require.NoError(t, err)
			return reservation.ReserveHeadroom(size)
		}
		writeCount := 0
		for reserve(Write, 1<<20) == nil {
			writeCount++
		}
		require.Equal(t, 8, writeCount)
		require.NoError(t, reserve(Read, 12<<20))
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

func TestServersShareTheMemoryAndDescriptorsOfConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, connections := memory.NewBudget("requests", 32<<20), NewConnectionSet(4, 3)
		small, large := NewLimiter(budget, connections, 1), NewLimiter(budget, connections, 3)
		sockets := make([]fakeSocket, 4)
		for i := range sockets {
			require.NotNil(t, small.AddConnection(&sockets[i]))
			time.Sleep(time.Second)
		}
		require.Equal(t, []fakeSocket{{true}, {}, {}, {}}, sockets)
		require.NotNil(t, large.AddConnection(&fakeSocket{}))
		require.Equal(t, []fakeSocket{{true}, {true}, {true}, {}}, sockets)
	})
}
