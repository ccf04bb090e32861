package transport

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	// After a failed connection, calls fail at once for redialDelay, and then wait
	// at most redialTimeout for each further attempt.
	redialDelay   = 10 * time.Millisecond
	redialTimeout = 50 * time.Millisecond
)

// callClient is one attempt to connect to an address, and then its calls.
type callClient struct {
	cancel context.CancelFunc
	// previousErr is the error of the previous attempt, if it did not connect.
	previousErr error
	// stream is readable once dialed is closed, and is nil if the attempt failed.
	dialed chan struct{}
	stream *Stream
	// isAwaited is set by each attempted call, and cleared by each response.
	// hasNewResponse is set by each response, and cleared by ProbeIfSilent.
	isAwaited, hasNewResponse atomic.Bool

	mutex    sync.Mutex
	lastID   uint64
	pending  map[uint64]chan *[]byte
	err      error
	failedAt time.Time
}

// Invoke implements grpc.ClientConnInterface. It ignores call options.
func (c *client) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	calls, err := c.connect(ctx)
	if err != nil {
		return notSentError{err}
	}
	delay := getRequestDelay(ctx)
	id, responses, err := calls.addCall(delay > 0)
	if err != nil {
		return notSentError{err}
	}
	var timeout time.Duration
	if deadline, exists := ctx.Deadline(); exists {
		timeout = max(time.Until(deadline), time.Microsecond)
	}
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, 160), id)
	header = wire.AppendUvarints(header, uint64(timeout.Microseconds()), uint64(c.relayTo))
	header = wire.AppendBytes(wire.AppendBytes(header, method), c.transport.encodeIdentity(c.recipient))
	if err := withEncoding(request, func(body []byte) error { return calls.stream.sendWithin(delay, header, body) }); err != nil {
		// The peer reads no incomplete frame.
		calls.removeCall(id)
		return notSentError{newConnectionError(err)}
	}
	select {
	case response := <-responses:
		if response == nil {
			return calls.err
		}
		defer BufferPool.Put(response)
		return decodeResponse(*response, reply)
	case <-ctx.Done():
		if calls.removeCall(id) != nil {
			// The call also ends at its deadline, or with the stream.
			_ = calls.stream.sendWithin(getRequestDelay(ctx), header[:callIDBytes], nil)
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

func newConnectionError(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	return status.Errorf(codes.Unavailable, "the peer connection failed: %v", err)
}

// connect returns a client whose stream is open.
func (c *client) connect(ctx context.Context) (*callClient, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	address, err := c.findAddress()
	if err != nil {
		return nil, err
	}
	calls, err := c.transport.getCallClient(address)
	if err != nil {
		return nil, err
	}
	calls.isAwaited.Store(true)
	if !calls.isDialed() {
		var timeout <-chan time.Time
		if calls.previousErr != nil {
			timeout = time.After(redialTimeout)
		}
		select {
		case <-calls.dialed:
		case <-timeout:
			return nil, calls.previousErr
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
	if calls.stream == nil {
		return nil, calls.err
	}
	if backlog := calls.stream.GetBacklogBytes(); backlog > maxBacklogBytes {
		return nil, apierror.NewOverloaded(overloadRetryDelay, "%d bytes wait to be sent to %s, and the limit is %d", backlog, address, maxBacklogBytes)
	}
	return calls, nil
}

func (c *callClient) isDialed() bool {
	select {
	case <-c.dialed:
		return true
	default:
		return false
	}
}

// isReplaceable reports whether it is time for another attempt to connect.
func (c *callClient) isReplaceable() bool {
	if !c.isDialed() {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.err != nil && (c.stream != nil || time.Since(c.failedAt) >= redialDelay)
}

func (t *Transport) getCallClient(address string) (*callClient, error) {
	t.mutex.RLock()
	previous := t.callClients[address]
	t.mutex.RUnlock()
	if previous != nil && !previous.isReplaceable() {
		return previous, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed() {
		return nil, newConnectionError(net.ErrClosed)
	}
	if current := t.callClients[address]; current != previous && current != nil {
		return current, nil
	}
	ctx, cancel := context.WithCancel(t.ctx)
	calls := &callClient{cancel: cancel, dialed: make(chan struct{}), pending: map[uint64]chan *[]byte{}}
	if previous != nil && previous.stream == nil {
		calls.previousErr = previous.err
	}
	t.callClients[address] = calls
	t.tasks.Start(func(context.Context) { calls.run(ctx, t, address) })
	return calls, nil
}

func (c *callClient) run(ctx context.Context, t *Transport, address string) {
	defer c.cancel()
	var err error
	if c.stream, err = t.dialStream(ctx, address, t.encodeIdentity(0), callStreamName); err != nil {
		c.failCalls(err)
		close(c.dialed)
		return
	}
	c.stream.budgets = t.backlogs
	close(c.dialed)
	context.AfterFunc(ctx, c.stream.Close)
	for err == nil {
		err = c.readResponse()
	}
	c.failCalls(err)
}

func (c *callClient) readResponse() error {
	id, size, err := c.stream.readCallID()
	if err != nil {
		return err
	}
	c.isAwaited.Store(false)
	c.hasNewResponse.Store(true)
	c.mutex.Lock()
	responses := c.pending[id]
	c.mutex.Unlock()
	if responses == nil {
		return c.stream.skipBytes(size)
	}
	buffer := BufferPool.Get(size)
	if _, err := io.ReadFull(c.stream.reader, *buffer); err != nil {
		return err
	}
	c.removeCall(id)
	responses <- buffer
	return nil
}

func (c *callClient) addCall(isBatched bool) (id uint64, responses chan *[]byte, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return 0, nil, c.err
	}
	c.lastID++
	id = c.lastID
	if isBatched {
		id |= batchedCallBit
	}
	responses = make(chan *[]byte, 1)
	c.pending[id] = responses
	return id, responses, nil
}

// removeCall returns nil if the call has ended already.
func (c *callClient) removeCall(id uint64) chan *[]byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	responses := c.pending[id]
	delete(c.pending, id)
	return responses
}

func (c *callClient) failCalls(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.err, c.failedAt = newConnectionError(err), time.Now()
	for _, responses := range c.pending {
		close(responses)
	}
	c.pending = nil
}
