package transport

import (
	"context"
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
)

// Unary calls share one Stream per recipient. Every frame starts with a call ID. A
// request continues with a timeout in microseconds, the node to relay it to, the
// method, the caller's identity and the message. An ID alone cancels its call. A
// response continues with a responseKind, and a message or a status.
const (
	callStreamName      = "calls"
	callIDBytes         = 8
	responseHeaderBytes = callIDBytes + 1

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
	// meanDuration is a moving average of its batched calls, in nanoseconds. Concurrent updates may drop a sample.
	meanDuration atomic.Int64
}

// callServer serves the calls of one stream.
type callServer struct {
	transport *Transport
	stream    *Stream
	mutex     sync.Mutex
	cancels   map[uint64]context.CancelFunc
	// batches are those that have unfinished calls.
	batches []*inboundBatch
}

func (t *Transport) serveCalls(ctx context.Context, _ NodeID, stream *Stream) (err error) {
	// The server tracks its calls, so their parent context need not. The stream is closed when ctx ends.
	ctx = context.WithoutCancel(ctx)
	stream.budgets = t.backlogs
	server := &callServer{transport: t, stream: stream, cancels: map[uint64]context.CancelFunc{}}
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
	t, isBatched := s.transport, id&batchMessageBit != 0
	if size == 0 {
		if isBatched {
			s.cancelBatchedCall(id)
		} else {
			s.cancelCall(id)
		}
		return nil
	}
	if s.stream.GetBacklogBytes() > maxBacklogBytes {
		s.stream.WaitUntilDrained()
	}
	if err := t.admitCall(size, isBatched); err != nil {
		s.sendResponse(id, nil, notSentError{
			apierror.NewOverloaded(overloadRetryDelay, "node %s: %v", t.config.AdvertiseAddress, err),
		})
		return s.stream.skipBytes(size)
	}
	buffer := BufferPool.Get(size)
	if _, err := io.ReadFull(s.stream.reader, *buffer); err != nil {
		t.releaseCall(size)
		return err
	}
	decoder := wire.NewDecoder(*buffer)
	ctx = s.addCall(ctx, id, time.Duration(decoder.ReadUvarint())*time.Microsecond)
	release := func() {
		s.cancelCall(id)
		BufferPool.Put(buffer)
		t.releaseCall(size)
	}
	if !isBatched {
		t.workers.Go(func() {
			defer release()
			response, err := t.invokeHandler(ctx, decoder)
			s.sendResponse(id, response, err)
		})
	} else if err := s.startBatch(ctx, id, decoder, release); err != nil {
		s.sendResponse(id, nil, err)
		release()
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
	allowsAnonymous := exists && method.allowsAnonymous && relayTo == 0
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
	return t.invokeMethod(ctx, method, request.Remaining())
}

func (t *Transport) invokeMethod(ctx context.Context, method *unaryMethod, request []byte) (any, error) {
	if method == nil {
		return nil, notSentError{
			status.Errorf(codes.Unimplemented, "%s lacks the method of a batched call", t.config.AdvertiseAddress),
		}
	}
	response, err := method.handler(method.implementation, ctx, func(message any) error {
		return decodeRequest(request, message)
	}, nil)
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
	send := func(kind responseKind, body []byte) error { return s.stream.Send(newResponseHeader(id, kind), body) }
	if encodeResponse(response, err, send) != nil {
		s.stream.Close()
	}
}
