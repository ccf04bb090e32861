package snapshot

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/test/testtier"
)

// largestHistory checks the limit on the size of gRPC metadata.
var largestHistory = slices.Repeat(wal.History{{Index: membership.MaxRaftValue, Term: membership.MaxRaftValue}}, 2048)

var testHeader = Header{Group: 1, ReplicaID: 2, History: largestHistory, State: membership.AppliedState{
	Index: 5, Term: 1, NextReplicaID: 3, Members: []membership.Member{{ReplicaID: 1, Node: 1}, {ReplicaID: 2, Node: 2}},
}}

// testSource writes content, and then fails with err if that is not nil.
type testSource struct {
	content []byte
	err     error
}

func newTestSource(byteCount int) testSource {
	content := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return testSource{content: content}
}

func (s testSource) GetState() membership.AppliedState { return testHeader.State }
func (s testSource) Close() error                      { return nil }

func (s testSource) WriteTo(destination io.Writer) (int64, error) {
	size, err := destination.Write(s.content)
	return int64(size), errors.Join(err, s.err)
}

// testPair is a sender and its Recipient. A connection between them breaks after connectionBytes, if that is positive.
type testPair struct {
	sender, receiver *Service
	connectionBytes  int64
	sentBytes        atomic.Int64
	stageError       error
	isSilent         atomic.Bool
	// staging, if not nil, blocks Stage until it is closed.
	staging   chan struct{}
	delivered chan []byte
}

type testStaged struct {
	pair    *testPair
	content []byte
}

func (s testStaged) Discard() {}

func (s testStaged) Deliver() error {
	s.pair.delivered <- s.content
	return nil
}

func (p *testPair) Check(transport.NodeID, Header) error { return nil }

func (p *testPair) IsSilent(transport.NodeID) bool { return p.isSilent.Load() }

func (p *testPair) Stage(_ Header, stream io.Reader) (Staged, error) {
	if p.staging != nil {
		<-p.staging
	}
	if p.stageError != nil {
		return nil, p.stageError
	}
	content, err := io.ReadAll(stream)
	return testStaged{p, content}, err
}

type breakingConnection struct {
	net.Conn
	pair         *testPair
	writtenBytes int64
}

// Write drops all data for 100 ms before it breaks the connection.
func (c *breakingConnection) Write(data []byte) (int, error) {
	c.pair.sentBytes.Add(int64(len(data)))
	c.writtenBytes += int64(len(data))
	switch limit := c.pair.connectionBytes; {
	case limit == 0 || c.writtenBytes <= limit:
		return c.Conn.Write(data)
	case c.writtenBytes-int64(len(data)) <= limit:
		time.AfterFunc(100*time.Millisecond, func() { _ = c.Close() })
	}
	return len(data), nil
}

func startPair(t *testing.T) *testPair {
	p, tasks := &testPair{delivered: make(chan []byte, 1)}, concurrent.NewGroup()
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &breakingConnection{Conn: connection, pair: p}, err
	}
	var transports [2]*transport.Transport
	for i := range transports {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		transports[i] = transport.New(transport.Config{NodeID: transport.NodeID(i + 1), Listener: listener, Dial: dial})
		transports[0].SetAddress(transport.NodeID(i+1), listener.Addr().String())
		t.Cleanup(transports[i].Close)
	}
	t.Cleanup(tasks.Stop)
	p.sender, p.receiver = NewService(transports[0], tasks, p, 0), NewService(transports[1], tasks, p, 0)
	go func() { _ = transports[1].Serve() }()
	return p
}

func (p *testPair) send(t *testing.T, source Source) error {
	return p.sender.Send(t.Context(), 2, testHeader, source)
}

func TestTransferResumesAfterBrokenConnections(t *testing.T) {
	testtier.RequireIntegration(t)
	p, source := startPair(t), newTestSource(20<<20+5)
	p.connectionBytes = 5 << 20
	require.NoError(t, p.send(t, source))
	require.True(t, bytes.Equal(source.content, <-p.delivered))
	require.Less(t, p.sentBytes.Load(), int64(28<<20))
}

func TestResumeTimeoutRestartsAfterProgress(t *testing.T) {
	p, source := startPair(t), newTestSource(8<<20)
	p.connectionBytes = 5 << 20
	// A stream broke before the first chunk, more than resumeTimeout ago.
	transfer := &outgoingTransfer{
		service: p.sender, ctx: t.Context(), node: 2, request: request{transferID: 7, header: testHeader},
		recentChunks: make([][]byte, resendBytes/maxChunkBytes), interruptedAt: time.Now().Add(-resumeTimeout),
	}
	defer transfer.closeStream()
	require.NoError(t, transfer.openStream())
	transfer.request.isResumed = true
	require.NoError(t, transfer.writeSource(source))
	require.True(t, bytes.Equal(source.content, <-p.delivered))
}

func TestInterruptedTransferYieldsItsSlotToAWaitingOne(t *testing.T) {
	sender := startPair(t).sender
	canResumeAfter := func(interruption time.Duration) bool {
		return (&outgoingTransfer{service: sender, interruptedAt: time.Now().Add(-interruption)}).canResume(errStreamEnded)
	}
	for range maxConcurrentTransfers {
		_, isReserved := sender.TryReserveSend()
		require.True(t, isReserved)
	}
	require.True(t, canResumeAfter(contendedResumeTimeout), "while no transfer waits")
	_, isReserved := sender.TryReserveSend()
	require.False(t, isReserved)
	require.False(t, canResumeAfter(contendedResumeTimeout))
	require.True(t, canResumeAfter(0))
}

func TestContentOfAnySizeArrives(t *testing.T) {
	p := startPair(t)
	for _, byteCount := range []int{0, 1, maxChunkBytes, maxChunkBytes + 1} {
		source := newTestSource(byteCount)
		require.NoError(t, p.send(t, source))
		require.Equal(t, source.content, <-p.delivered)
	}
}

func TestFailedSourceDeliversNothingAndFreesTheRecipient(t *testing.T) {
	p, source := startPair(t), newTestSource(1<<20)
	source.err = errors.New("wrong digest")
	require.ErrorIs(t, p.send(t, source), source.err)
	require.Eventually(t, func() bool {
		p.receiver.mutex.Lock()
		defer p.receiver.mutex.Unlock()
		return len(p.receiver.receiving) == 0
	}, resumeTimeout/2, time.Millisecond)
	require.Empty(t, p.delivered)
}

func TestSenderLearnsWhyItWasRefused(t *testing.T) {
	p := startPair(t)
	p.stageError = errors.New("no disk space")
	require.ErrorContains(t, p.send(t, newTestSource(8<<20)), "no disk space")
}

func TestNewTransferReplacesOneThatLostItsSender(t *testing.T) {
	p := startPair(t)
	lost := &outgoingTransfer{
		service: p.sender, ctx: t.Context(), node: 2, request: request{transferID: 7, header: testHeader},
		recentChunks: make([][]byte, 2),
	}
	require.NoError(t, lost.openStream())
	require.NoError(t, lost.sendMessage([]byte("partial")))
	source := newTestSource(10)
	require.ErrorContains(t, p.send(t, source), "one per group")
	lost.closeStream()
	require.Eventually(t, func() bool { return p.send(t, source) == nil }, resumeTimeout/2, time.Millisecond)
	require.Equal(t, source.content, <-p.delivered)
	lost.request.isResumed = true
	require.ErrorContains(t, lost.openStream(), "has ended")
	lost.closeStream()
}

func TestNewTransferReplacesOneWhoseSenderIsCutOff(t *testing.T) {
	p, source := startPair(t), newTestSource(10)
	cutOff := &outgoingTransfer{
		service: p.sender, ctx: t.Context(), node: 2, request: request{transferID: 7, header: testHeader},
		recentChunks: make([][]byte, 2),
	}
	require.NoError(t, cutOff.openStream())
	defer cutOff.closeStream()
	p.receiver.mutex.Lock()
	p.receiver.receiving[testHeader.Group].progress.last.Store(new(time.Now().Add(-contendedResumeTimeout)))
	p.receiver.mutex.Unlock()
	for range 2 {
		require.ErrorContains(t, p.send(t, source), "one per group", "while the sender answers")
	}
	p.isSilent.Store(true)
	require.Eventually(t, func() bool { return p.send(t, source) == nil }, stallTimeout/2, time.Millisecond)
	require.Equal(t, source.content, <-p.delivered)
}

func TestTransferToARecipientThatIsCutOffYieldsItsSlot(t *testing.T) {
	testtier.RequireIntegration(t)
	p, result := startPair(t), make(chan error, 1)
	p.staging = make(chan struct{})
	defer close(p.staging)
	p.isSilent.Store(true)
	for range maxConcurrentTransfers {
		_, isReserved := p.sender.TryReserveSend()
		require.True(t, isReserved)
	}
	go func() { result <- p.send(t, newTestSource(10)) }()
	require.Eventually(t, func() bool {
		p.sender.TryReserveSend()
		return len(result) > 0
	}, resumeTimeout, 10*time.Millisecond)
	require.Error(t, <-result)
}

func TestTransferIsThrottled(t *testing.T) {
	p, start := startPair(t), time.Now()
	p.sender.limiter.SetLimit(10 << 20)
	require.NoError(t, p.send(t, newTestSource(3<<20)))
	require.Greater(t, time.Since(start), 190*time.Millisecond, "all but a burst of 1 MiB is paced")
}
