package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// Unary calls share one Stream per recipient. Every frame starts with a call ID. A
// request continues with a timeout in microseconds, the node to relay it to, the
// method, the caller's identity and the message. An ID alone cancels its call. A
// response continues with a responseKind, and a message or a status.
const (
	callStreamName = "calls"
	callIDBytes    = 8

	// All peers together may have one call in progress for each budgetBytesPerCall, within these bounds.
	minInboundLimit, maxInboundLimit = 1024, 8192
	budgetBytesPerCall               = 32 << 10
	// A request up to smallRequestBytes is not charged to the budget, so that
	// reports and membership calls pass during an overload.
	smallRequestBytes = 1 << 10
	// frameCopies counts a frame and its decoded message.
	frameCopies = 2
	// maxBacklogBytes is the backlog at which a stream takes no further call.
	maxBacklogBytes    = 4 << 20
	overloadRetryDelay = 50 * time.Millisecond
)

type unaryMethod struct {
	handler         grpc.MethodHandler
	implementation  any
	allowsAnonymous bool
	callCount       *atomic.Uint64
}

// callServer serves the calls of one stream.
type callServer struct {
	transport *Transport
	stream    *Stream
	// batchContext is the parent context of batched calls.
	batchContext context.Context
	batchedCalls *callQueue
	// batchedCount counts the batched calls that have no response yet.
	batchedCount atomic.Int64
	mutex        sync.Mutex
	cancels      map[uint64]context.CancelFunc
}

func (t *Transport) serveCalls(ctx context.Context, _ NodeID, stream *Stream) (err error) {
	// The server tracks its calls, so their parent context need not. The stream is closed when ctx ends.
	ctx = context.WithoutCancel(ctx)
	stream.budgets = t.backlogs
	server := &callServer{
		transport: t, stream: stream, batchContext: peerpb.WithBatchedCall(ctx), cancels: map[uint64]context.CancelFunc{},
		batchedCalls: newCallQueue(t.workers),
	}
	defer server.batchedCalls.startAllCalls() // Close waits only for workers that a task has started.
	defer server.cancelAllCalls()
	for err == nil {
		err = server.readRequest(ctx)
	}
	return err
}

// readRequest admits a request before it reads the message into memory.
func (s *callServer) readRequest(ctx context.Context) error {
	id, size, err := s.stream.readCallID()
	if err != nil {
		return err
	}
	if size == 0 {
		s.cancelCall(id)
		return nil
	}
	if s.stream.GetBacklogBytes() > maxBacklogBytes {
		s.stream.WaitUntilDrained()
	}
	t, isBatched := s.transport, id&batchedCallBit != 0
	if isBatched {
		s.batchedCount.Add(1)
		// Calls that arrive together get equal start times, and so share their read barriers.
		ctx = peerpb.WithStartTime(s.batchContext, s.stream.input.lastRead)
	}
	if err := t.admitCall(size, isBatched); err != nil {
		s.sendResponse(id, nil, notSentError{apierror.NewOverloaded(overloadRetryDelay, "node %s: %v", t.config.AdvertiseAddress, err)})
		return s.stream.skipBytes(size)
	}
	buffer := BufferPool.Get(size)
	if _, err := io.ReadFull(s.stream.reader, *buffer); err != nil {
		t.releaseCall(size)
		return err
	}
	decoder := wire.NewDecoder(*buffer)
	ctx = s.addCall(ctx, id, time.Duration(decoder.ReadUvarint())*time.Microsecond)
	call := func() {
		defer t.releaseCall(size)
		defer BufferPool.Put(buffer)
		defer s.cancelCall(id)
		response, err := t.invokeHandler(ctx, decoder)
		s.sendResponse(id, response, err)
	}
	if isBatched {
		s.batchedCalls.addCall(call)
	} else {
		t.workers.Go(call)
	}
	return nil
}

func (t *Transport) admitCall(size int, isBatched bool) (err error) {
	limit := min(max(t.config.Budget.Limit()/budgetBytesPerCall, minInboundLimit), maxInboundLimit)
	if isBatched {
		limit -= limit / 4 // Bursts of reads leave room for writes and reports.
	}
	if t.inboundCount.Add(1) > limit {
		err = fmt.Errorf("the limit of %d peer calls in progress is reached", limit)
	} else if size > smallRequestBytes {
		err = t.config.Budget.TryReserve(computeCharge(t.config.Budget, size))
	}
	if err != nil {
		t.inboundCount.Add(-1)
	}
	return err
}

func (t *Transport) releaseCall(size int) {
	if size > smallRequestBytes {
		t.config.Budget.Release(computeCharge(t.config.Budget, size))
	}
	t.inboundCount.Add(-1)
}

// computeCharge is capped, so that any valid message fits an unused budget.
func computeCharge(budget *memory.Budget, size int) int64 {
	return min(int64(frameCopies*size), budget.Limit()/2)
}

func (s *callServer) addCall(ctx context.Context, id uint64, timeout time.Duration) context.Context {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if timeout > 0 {
		ctx, s.cancels[id] = context.WithTimeout(ctx, timeout)
	} else {
		ctx, s.cancels[id] = context.WithCancel(ctx)
	}
	return ctx
}

func (s *callServer) cancelCall(id uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cancel := s.cancels[id]; cancel != nil {
		delete(s.cancels, id)
		cancel()
	}
}

func (s *callServer) cancelAllCalls() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, cancel := range s.cancels {
		cancel()
	}
}

func (t *Transport) invokeHandler(ctx context.Context, request wire.Decoder) (any, error) {
	relayTo, name := NodeID(request.ReadUvarint()), request.ReadBytes()
	method, exists := t.methods[string(name)]
	allowsAnonymous := method.allowsAnonymous && relayTo == 0
	if _, err := t.checkIdentity(string(request.ReadBytes()), t.getClusterID(), allowsAnonymous); err != nil {
		return nil, notSentError{status.Error(codes.FailedPrecondition, err.Error())}
	}
	if relayTo != 0 {
		var response encodedMessage
		err := t.GetConnection(relayTo).Invoke(ctx, string(name), new(encodedMessage(request.Remaining())), &response)
		return &response, err
	}
	if !exists {
		return nil, notSentError{status.Errorf(codes.Unimplemented, "%s has no method %q", t.config.AdvertiseAddress, name)}
	}
	method.callCount.Add(1)
	response, err := method.handler(method.implementation, ctx, func(message any) error { return decodeMessage(request.Remaining(), message) }, nil)
	if err != nil {
		// A handler may return the error of a call of its own that was not sent.
		return nil, convertToStatus(err).Err()
	}
	return response, nil
}

func convertToStatus(err error) *status.Status {
	if converted, ok := status.FromError(err); ok {
		return converted
	}
	return status.FromContextError(err)
}

func (s *callServer) sendResponse(id uint64, response any, err error) {
	var header [callIDBytes + 1]byte
	binary.LittleEndian.PutUint64(header[:], id)
	var delay time.Duration
	if id&batchedCallBit != 0 && s.batchedCount.Add(-1) > 0 {
		delay = maxResponseDelay
	}
	send := func(body []byte) error { return s.stream.sendWithin(delay, header[:], body) }
	if err == nil {
		err = withEncoding(response, send)
	}
	if err == nil {
		return
	}
	if header[callIDBytes] = byte(responseError); WasNotSent(err) {
		header[callIDBytes] = byte(responseRefusal)
	}
	if withEncoding(convertToStatus(err).Proto(), send) != nil {
		s.stream.Close()
	}
}
