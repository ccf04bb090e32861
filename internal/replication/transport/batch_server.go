package transport

import (
	"context"
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A message gets a worker for each workPerWorker that its calls are expected to take.
	workPerWorker = 250 * time.Microsecond
	// Once no call of a message has finished for its stall timeout, the finished ones are answered, and each
	// waiting one gets a worker. The timeout grows with the number of calls, which only a load makes large.
	stallTimeoutPerCall              = 250 * time.Microsecond
	minStallTimeout, maxStallTimeout = time.Millisecond, 4 * time.Millisecond
	// No response waits for others longer than maxResponseStallCount timeouts.
	maxResponseStallCount = 4
	// Each call moves the mean duration of its method by 1/durationSampleWeight of the difference.
	durationSampleWeight = 16
)

// inboundCall is one call of an inboundBatch, whose mutex guards the fields after request.
type inboundCall struct {
	method  *unaryMethod
	request []byte
	// cancel is set while the call runs.
	cancel     context.CancelFunc
	isCanceled bool
}

// inboundBatch runs the calls of one batch message in order, on few goroutines. A call has no context, timer,
// frame or wake-up of its own.
type inboundBatch struct {
	server *callServer
	ctx    context.Context
	id     uint64
	calls  []inboundCall
	// release is called once all calls have finished.
	release func()

	mutex                       sync.Mutex
	startedCount, finishedCount int
	lastProgress                time.Time
	timer                       *time.Timer
	// responses is nil, or the body of a responseBatch frame that has been held since heldSince.
	responses *[]byte
	heldSince time.Time
}

// startBatch calls release unless it returns an error. The message counts as one inbound call so far.
func (s *callServer) startBatch(ctx context.Context, id uint64, message wire.Decoder, release func()) error {
	t, now := s.transport, time.Now()
	message.ReadUvarint()
	message.ReadBytes()
	if _, err := t.checkIdentity(string(message.ReadBytes()), t.getClusterID(), false); err != nil {
		return notSentError{status.Error(codes.FailedPrecondition, err.Error())}
	}
	calls, expectedWork, err := t.decodeCalls(message)
	if err != nil {
		return err
	}
	// Every read of the batch began before the message was sent, and so before now. They share later read barriers.
	ctx = peerpb.WithBatchSize(peerpb.WithStartTime(ctx, now), len(calls))
	b := &inboundBatch{server: s, ctx: ctx, id: id, calls: calls, release: release, lastProgress: now}
	t.inboundCount.Add(int64(len(calls) - 1))
	t.batchMessageCount.Add(1)
	t.batchedCallCount.Add(uint64(len(calls)))
	s.mutex.Lock()
	s.batches = append(s.batches, b)
	s.mutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(calls) > 1 {
		b.timer = time.AfterFunc(b.getStallTimeout(), b.checkProgress)
	}
	b.startWorkersLocked(max(1, min(int(expectedWork/workPerWorker), runtime.GOMAXPROCS(0)*7/8)))
	return nil
}

func (t *Transport) decodeCalls(message wire.Decoder) (calls []inboundCall, expectedWork time.Duration, _ error) {
	callCount := 0
	for counter := message; counter.HasMore(); callCount++ {
		counter.ReadBytes()
		counter.ReadBytes()
	}
	if callCount == 0 || callCount > maxCallsPerMessage {
		return nil, 0, status.Errorf(codes.Internal, "a batch has %d calls, expected 1 to %d", callCount, maxCallsPerMessage)
	}
	calls = make([]inboundCall, callCount)
	for i := range calls {
		name := message.ReadBytes()
		calls[i] = inboundCall{method: t.methods[string(name)], request: message.ReadBytes(), isCanceled: len(name) == 0}
		if method := calls[i].method; method != nil {
			expectedWork += time.Duration(method.meanDuration.Load())
		}
	}
	if err := message.Err(); err != nil {
		return nil, 0, newDecodingError(err)
	}
	return calls, expectedWork, nil
}

// startWorkersLocked cannot overlap Pool.Wait after the first time, because waiting calls imply a running worker.
func (b *inboundBatch) startWorkersLocked(count int) {
	for range min(count, len(b.calls)-b.startedCount) {
		index := b.startedCount
		b.startedCount++
		b.server.transport.workers.Go(func() { b.runCalls(index) })
	}
}

// runCalls starts with the call at index. Its calls share a context until one of them is canceled.
func (b *inboundBatch) runCalls(index int) {
	for index < len(b.calls) {
		ctx, cancel := context.WithCancel(b.ctx)
		for isCanceled := false; index < len(b.calls) && !isCanceled; {
			index, isCanceled = b.runCall(ctx, cancel, index)
		}
		cancel()
	}
}

// runCall returns the index of the worker's next call, which is len(b.calls) if there is none.
func (b *inboundBatch) runCall(ctx context.Context, cancel context.CancelFunc, index int) (next int, isCanceled bool) {
	call, start := &b.calls[index], time.Now()
	b.mutex.Lock()
	call.cancel, isCanceled = cancel, call.isCanceled
	b.mutex.Unlock()
	if !isCanceled {
		response, err := b.server.transport.invokeMethod(ctx, call.method, call.request)
		if call.method != nil {
			mean := call.method.meanDuration.Load()
			call.method.meanDuration.Store(mean + (int64(min(time.Since(start), maxStallTimeout))-mean)/durationSampleWeight)
		}
		b.addResponse(index, response, err)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	call.cancel, b.lastProgress = nil, time.Now()
	if b.finishedCount++; b.finishedCount == len(b.calls) {
		b.finishLocked()
	} else {
		b.server.transport.inboundCount.Add(-1)
	}
	next = b.startedCount
	b.startedCount = min(next+1, len(b.calls))
	return next, call.isCanceled
}

func (b *inboundBatch) addResponse(index int, response any, err error) {
	sendErr := encodeResponse(response, err, func(kind responseKind, body []byte) error {
		var prefix [2*binary.MaxVarintLen32 + 1]byte
		header := append(wire.AppendUvarints(prefix[:0], uint64(index), uint64(1+len(body))), byte(kind))
		if len(header)+len(body) > maxUnchargedFrameBytes/2 {
			return b.server.stream.Send(append(newResponseHeader(b.id, responseBatch), header...), body)
		}
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.responses != nil && len(*b.responses)+len(header)+len(body) > maxUnchargedFrameBytes-responseHeaderBytes {
			b.flushLocked()
		}
		if b.responses == nil {
			b.responses, b.heldSince = BufferPool.Get(maxUnchargedFrameBytes), time.Now()
			*b.responses = (*b.responses)[:0]
		}
		*b.responses = append(append(*b.responses, header...), body...)
		return nil
	})
	if sendErr != nil {
		b.server.stream.Close()
	}
}

func (b *inboundBatch) flushLocked() {
	if b.responses == nil {
		return
	}
	if err := b.server.stream.Send(newResponseHeader(b.id, responseBatch), *b.responses); err != nil {
		b.server.sendResponse(b.id, nil, err)
	}
	BufferPool.Put(b.responses)
	b.responses = nil
}

func (b *inboundBatch) finishLocked() {
	if b.flushLocked(); b.timer != nil {
		b.timer.Stop()
	}
	b.server.mutex.Lock()
	b.server.batches = slices.DeleteFunc(b.server.batches, func(other *inboundBatch) bool { return other == b })
	b.server.mutex.Unlock()
	b.release()
}

func (b *inboundBatch) getStallTimeout() time.Duration {
	return min(max(time.Duration(len(b.calls))*stallTimeoutPerCall, minStallTimeout), maxStallTimeout)
}

// checkProgress keeps a slow call from delaying the others.
func (b *inboundBatch) checkProgress() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.finishedCount == len(b.calls) {
		return
	}
	timeout := b.getStallTimeout()
	delay := timeout - time.Since(b.lastProgress)
	if delay <= 0 || time.Since(b.heldSince) >= (maxResponseStallCount-1)*timeout {
		b.flushLocked()
	}
	if delay <= 0 {
		b.startWorkersLocked(len(b.calls))
		delay = timeout
	}
	if b.responses != nil || b.finishedCount < len(b.calls)-1 {
		b.timer.Reset(delay)
	}
}

// cancelBatchedCall ignores an id that names no call of a running batch.
func (s *callServer) cancelBatchedCall(id uint64) {
	s.mutex.Lock()
	index := slices.IndexFunc(s.batches, func(b *inboundBatch) bool { return id > b.id && id-b.id <= uint64(len(b.calls)) })
	if index < 0 {
		s.mutex.Unlock()
		return
	}
	b := s.batches[index]
	s.mutex.Unlock()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	call := &b.calls[id-b.id-1]
	if call.isCanceled = true; call.cancel != nil {
		call.cancel()
	}
}
