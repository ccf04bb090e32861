package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

type countingConnection struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *countingConnection) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestDelayedFramesShareWritesAndKeepOrder(t *testing.T) {
	local, remote := net.Pipe()
	// The inner socket buffers like a kernel, so the sender's own has no backlog.
	counter := &countingConnection{Conn: newSocket(local)}
	sender := newStream(newSocket(local), counter, &frameClock{})
	receiver := newStream(newSocket(remote), remote, &frameClock{})
	defer sender.Close()
	const large = maxUnchargedFrameBytes * 2 / 3
	for _, test := range []struct {
		sizes              []int
		lastDelay          time.Duration
		expectedWriteCount int64
	}{
		{[]int{1, 2, 3}, 0, 1},
		{[]int{1, 2, 3}, time.Millisecond, 1},
		{[]int{large, large + 1, 1}, 0, 2},
		{[]int{1, 2 * large, 2}, time.Millisecond, 3},
	} {
		for i, size := range test.sizes {
			delay := time.Hour
			if i == len(test.sizes)-1 {
				delay = test.lastDelay
			}
			require.NoError(t, sender.sendWithin(delay, nil, make([]byte, size)))
		}
		for _, size := range test.sizes {
			require.NoError(t, receiver.Receive(func(frame []byte) error {
				require.Len(t, frame, size)
				return nil
			}))
		}
		require.Equal(t, test.expectedWriteCount, counter.writeCount.Swap(0), test.sizes)
	}
}

// A start time before the call would let its handler reuse a read barrier that is too old.
func TestStartTimeOfBatchedCallFollowsItsSending(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	health := grpc_health_v1.NewHealthClient(a.GetConnectionByAddress(b.config.AdvertiseAddress))
	const callCount = 10
	startTimes := make(chan time.Time, callCount)
	b.handle.Store(new(func(ctx context.Context) error {
		if start, isRecorded := peerpb.GetStartTime(ctx); isRecorded {
			startTimes <- start
		}
		return ctx.Err()
	}))
	for range 3 {
		before, batch := time.Now(), NewBatch(0)
		var calls errgroup.Group
		for range callCount {
			calls.Go(func() error {
				ctx, leave := batch.Join(t.Context())
				defer leave()
				_, err := health.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
				return err
			})
		}
		require.NoError(t, calls.Wait())
		require.Len(t, startTimes, callCount)
		for range callCount {
			require.True(t, (<-startTimes).After(before))
		}
	}
}

func TestSecondStepWaitsForEveryMemberOfItsBatch(t *testing.T) {
	for _, lastLeaves := range []bool{false, true} {
		a, b := startConnectedNodes(t)
		batch := NewBatch(time.Hour)
		first, _ := batch.Join(t.Context())
		last, leave := batch.Join(t.Context())
		startSecondStep := func(ctx context.Context) Call {
			AdvanceBatchStep(ctx)
			defer AdvanceBatchStep(ctx)
			return a.startCheck(ctx, t, Completion{})
		}
		calls := []Call{startSecondStep(first)}
		time.Sleep(10 * minRequestDelay)
		require.EqualValues(t, 1, b.callCount.Load(), "only the call that opened the connection")
		if lastLeaves {
			leave()
		} else {
			calls = append(calls, startSecondStep(last))
		}
		for _, call := range calls {
			require.NoError(t, call.Wait(t.Context(), &grpc_health_v1.HealthCheckResponse{}))
		}
	}
}
