package transport

import (
	"context"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
)

func newStreamPair(t *testing.T) (sender, receiver *Stream) {
	client, server := net.Pipe()
	base := newSocket(client)
	sender, receiver = newStream(base, base, &frameClock{}), newStream(newSocket(server), server, &frameClock{})
	t.Cleanup(sender.Close)
	return sender, receiver
}

func TestBacklogsOfAllConnectionsShareOneBudget(t *testing.T) {
	const frameBytes = 64 << 10
	budgets := newBacklogBudgets(memory.NewBudget("requests", backlogReserveDivisor*frameBytes))
	var senders []*Stream
	for i := range backlogReserveDivisor + 2 {
		sender, receiver := newStreamPair(t)
		sender.budgets = budgets
		senders = append(senders, sender)
		if err := sender.Send(nil, make([]byte, frameBytes-lengthBytes)); i <= backlogReserveDivisor {
			require.NoError(t, err)
		} else {
			require.ErrorIs(t, err, memory.ErrExhausted)
			require.NoError(t, sender.Send(nil, []byte{1}))
			require.NoError(t, receiver.Receive(func(frame []byte) error {
				require.Equal(t, []byte{1}, frame)
				return nil
			}))
		}
	}
	for _, sender := range senders {
		sender.Close()
		sender.WaitUntilDrained()
	}
	require.Zero(t, budgets.shared.Used()+budgets.reserve.Used())
}

func TestStalledFramesDoNotBlockOtherStreams(t *testing.T) {
	budget, largeFrame := memory.NewBudget("frames", 2*maxUnchargedFrameBytes), make([]byte, 1<<20)
	stalledErrors := make(chan error, 2)
	var stalled []*Stream
	for range cap(stalledErrors) {
		sender, receiver := newStreamPair(t)
		_, err := sender.socket.Write([]byte{0, 0, 0, 1}) // The length of a 16 MiB frame.
		require.NoError(t, err)
		stalled = append(stalled, sender)
		go func() { stalledErrors <- receiver.ReceiveOrSkip(budget, nil) }()
	}
	require.Eventually(t, func() bool { return budget.Used() == budget.Limit() }, 20*time.Second, time.Millisecond)

	sender, receiver := newStreamPair(t)
	var sizes []int
	transferFrame := func(frame []byte) {
		require.NoError(t, sender.Send(nil, frame))
		require.NoError(t, receiver.ReceiveOrSkip(budget, func(received []byte) error {
			sizes = append(sizes, len(received))
			return nil
		}))
	}
	transferFrame(largeFrame)
	transferFrame(largeFrame[:5])
	for _, stream := range stalled {
		stream.Close()
		require.Error(t, <-stalledErrors)
	}
	transferFrame(largeFrame)
	require.Equal(t, []int{5, len(largeFrame)}, sizes)
	require.Zero(t, budget.Used())
}

func TestSlowCallIsNotSilence(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	a.SetAddress(2, b.config.AdvertiseAddress)
	require.False(t, a.ProbeIfSilent(2, time.Minute))
	entered, released, result := make(chan struct{}), make(chan struct{}), make(chan error)
	b.handle.Store(new(func(ctx context.Context) error {
		close(entered)
		<-released
		return ctx.Err()
	}))
	go func() { result <- callCheck(a.GetConnection(2)) }()
	<-entered
	require.True(t, a.ProbeIfSilent(2, time.Minute))
	require.Eventually(t, func() bool { return !a.ProbeIfSilent(2, time.Minute) }, 20*time.Second, time.Millisecond)
	close(released)
	require.NoError(t, <-result)
}

// recordWriter divides each write as TLS does.
type recordWriter struct{ io.Writer }

func (w recordWriter) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := w.Writer.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestLargestFrameFitsAnUnusedBudgetInRecords(t *testing.T) {
	budgets := newBacklogBudgets(memory.NewBudget("requests", 1<<20))
	sender, receiver := newStreamPair(t)
	sender.writer = recordWriter{sender.writer}
	sender.budgets = budgets
	require.NoError(t, sender.Send(nil, make([]byte, MaxMessageBytes)))
	require.NoError(t, receiver.Receive(func([]byte) error { return nil }))
	sender.WaitUntilDrained()
	require.Zero(t, budgets.shared.Used()+budgets.reserve.Used())
}

func TestRequestWithoutBacklogMemoryFailsNoOtherCall(t *testing.T) {
	a, b := startNode(t, Config{NodeID: 1}), startNode(t, Config{NodeID: 2})
	a.SetAddress(2, b.config.AdvertiseAddress)
	for _, budget := range []*memory.Budget{a.backlogs.shared, a.backlogs.reserve} {
		require.NoError(t, budget.TryReserve(budget.Limit()))
	}
	entered, released, result := make(chan struct{}), make(chan struct{}), make(chan error)
	b.handle.Store(new(func(ctx context.Context) error {
		close(entered)
		<-released
		return ctx.Err()
	}))
	go func() { result <- callCheck(a.GetConnection(2)) }()
	<-entered
	request := make(encodedMessage, MaxMessageBytes)
	err := a.GetConnection(2).Invoke(t.Context(), probeMethod, &request, new(encodedMessage))
	close(released)
	require.NoError(t, <-result)
	require.True(t, WasNotSent(err))
	require.ErrorContains(t, err, "slow peer")
}
