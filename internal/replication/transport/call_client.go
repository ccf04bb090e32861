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
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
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
	address string
	cancel  context.CancelFunc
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
	pending  map[uint64]responseTarget
	err      error
	failedAt time.Time
}

// Completion lets one goroutine wait for many calls. Queue receives Tag once Call.Wait would not
// block, and must have room for it. It may receive nothing for a canceled call.
type Completion struct {
	Queue chan<- int
	Tag   int
}

func (c Completion) signal() {
	if c.Queue != nil {
		c.Queue <- c.Tag
	}
}

type responseTarget interface {
	// deliverResponse takes a buffer of BufferPool, or nil if the connection has failed.
	deliverResponse(response *[]byte)
}

// Call is a unary call whose request was sent or queued.
type Call interface {
	// Wait returns once the reply is decoded. If ctx ends first, it cancels the call.
	Wait(ctx context.Context) error
}

// singleCall is a Call with a frame of its own.
type singleCall struct {
	client     *callClient
	id         uint64
	reply      any
	responses  chan *[]byte
	completion Completion
}

func (c *singleCall) deliverResponse(response *[]byte) {
	c.responses <- response
	c.completion.signal()
}

// Invoke implements grpc.ClientConnInterface. It ignores call options.
func (c *client) Invoke(ctx context.Context, method string, request, reply any, _ ...grpc.CallOption) error {
	calls, err := c.findCallClient(ctx)
	if err != nil {
		return notSentError{err}
	}
	// A connection that names no recipient is not reused, because its address may have a new owner by then.
	if c.address != "" {
		defer calls.cancel()
	}
	if err := calls.waitUntilOpen(ctx); err != nil {
		return notSentError{err}
	}
	call, err := c.startCall(ctx, calls, method, request, reply, Completion{})
	if err != nil {
		return notSentError{err}
	}
	EndBatchStep(ctx)
	return call.Wait(ctx)
}

// TryStartCall starts a call without blocking. The caller must then call Wait. If it reports false,
// nothing was sent, and a call through GetConnection waits for the connection or returns the cause.
func (t *Transport) TryStartCall(
	ctx context.Context, node NodeID, method string, request, reply any, completion Completion,
) (Call, bool) {
	c := client{transport: t, recipient: node}
	calls, err := c.findCallClient(ctx)
	if err != nil || !calls.isDialed() || calls.stream == nil {
		return nil, false
	}
	call, _ := c.startCall(ctx, calls, method, request, reply, completion)
	return call, call != nil
}

// startCall has sent nothing if it fails, because the peer reads no incomplete frame. It then
// returns a call only if the failure of the connection has completed it.
func (c *client) startCall(
	ctx context.Context, calls *callClient, method string, request, reply any, completion Completion,
) (Call, error) {
	if backlog := calls.stream.GetBacklogBytes(); backlog > maxBacklogBytes {
		return nil, apierror.NewOverloaded(overloadRetryDelay,
			"%d bytes wait to be sent to %s, and the limit is %d", backlog, calls.address, maxBacklogBytes)
	}
	deadline, _ := ctx.Deadline()
	if member := getBatchMember(ctx); member != nil && c.relayTo == 0 {
		if message, isMessage := request.(proto.Message); isMessage {
			call := &batchedCall{
				member: member, method: method, request: message, requestBytes: proto.Size(message), deadline: deadline,
				reply: reply, completion: completion,
			}
			if call.requestBytes <= maxBatchedRequestBytes {
				member.batch.addCall(c, calls, call)
				return call, nil
			}
		}
	}
	call := &singleCall{client: calls, reply: reply, responses: make(chan *[]byte, 1), completion: completion}
	var err error
	if call.id, err = calls.addTarget(call, 0, 0); err != nil {
		return nil, err
	}
	header := c.encodeHeader(call.id, deadline, method)
	send := func(body []byte) error { return calls.stream.Send(header, body) }
	if err := c.transport.withRequestEncoding(request, send); err != nil {
		if calls.removeCall(call.id) {
			return nil, newConnectionError(err)
		}
		return call, newConnectionError(err)
	}
	return call, nil
}

// encodeHeader takes a zero deadline if there is none.
func (c *client) encodeHeader(id uint64, deadline time.Time, method string) []byte {
	var timeout time.Duration
	if !deadline.IsZero() {
		timeout = max(time.Until(deadline), time.Microsecond)
	}
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, 160), id)
	header = wire.AppendUvarints(header, uint64(timeout.Microseconds()), uint64(c.relayTo))
	return wire.AppendBytes(wire.AppendBytes(header, method), c.encodeIdentity())
}

// Wait implements Call.
func (c *singleCall) Wait(ctx context.Context) error {
	if len(c.responses) > 0 {
		return c.decodeResponse(<-c.responses)
	}
	select {
	case response := <-c.responses:
		return c.decodeResponse(response)
	case <-ctx.Done():
		if c.client.removeCall(c.id) {
			c.client.sendCancellation(c.id)
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

func (c *singleCall) decodeResponse(response *[]byte) error {
	if response == nil {
		return c.client.err
	}
	defer BufferPool.Put(response)
	return decodeResponse(*response, c.reply)
}

func (c *callClient) sendCancellation(id uint64) {
	// The call also ends at its deadline, or with the stream.
	_ = c.stream.Send(binary.LittleEndian.AppendUint64(nil, id), nil)
}

func newConnectionError(err error) error {
	if _, ok := status.FromError(err); ok {
		return err
	}
	converted := status.Errorf(codes.Unavailable, "the peer connection failed: %v", err)
	if IsUnanswered(err) {
		return unansweredError{converted}
	}
	return converted
}

// findCallClient starts to connect if necessary.
func (c *client) findCallClient(ctx context.Context) (*callClient, error) {
	if err := ctx.Err(); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	if c.address != "" {
		return c.transport.startCallClient(c.dial, 0, c.address, nil)
	}
	calls, err := c.transport.getCallClient(c.recipient)
	if err != nil {
		return nil, err
	}
	calls.isAwaited.Store(true)
	return calls, nil
}

func (c *callClient) waitUntilOpen(ctx context.Context) error {
	if !c.isDialed() {
		var timeout <-chan time.Time
		if c.previousErr != nil {
			timeout = time.After(redialTimeout)
		}
		select {
		case <-c.dialed:
		case <-timeout:
			return c.previousErr
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	if c.stream == nil {
		return c.err
	}
	return nil
}

// WaitForDial returns once node is connected, an attempt that began after this call has failed, or ctx has ended.
// The next call to node therefore does not fail with the error of an earlier attempt.
func (t *Transport) WaitForDial(ctx context.Context, node NodeID) {
	for _, delay := range []time.Duration{0, redialDelay} {
		if !concurrent.Sleep(ctx, delay) {
			return
		}
		calls, err := t.getCallClient(node)
		if err != nil {
			return
		}
		select {
		case <-calls.dialed:
			if calls.stream != nil {
				return
			}
		case <-ctx.Done():
		}
	}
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

func (t *Transport) getCallClient(node NodeID) (*callClient, error) {
	t.mutex.RLock()
	previous := t.callClients[node]
	t.mutex.RUnlock()
	if previous != nil && !previous.isReplaceable() {
		return previous, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if current := t.callClients[node]; current != previous && current != nil {
		return current, nil
	}
	address, err := t.findAddressLocked(node)
	if err != nil {
		return nil, err
	}
	var previousErr error
	if previous != nil && previous.stream == nil {
		previousErr = previous.err
	}
	t.callClients[node], err = t.startCallClient(t.dialStream, node, address, previousErr)
	return t.callClients[node], err
}

func (t *Transport) startCallClient(
	dial streamDialer, recipient NodeID, address string, previousErr error,
) (*callClient, error) {
	ctx, cancel := context.WithCancel(t.ctx)
	calls := &callClient{
		address: address, cancel: cancel, previousErr: previousErr,
		dialed: make(chan struct{}), pending: map[uint64]responseTarget{},
	}
	if !t.tasks.Start(func(context.Context) { calls.run(ctx, t, dial, recipient) }) {
		cancel()
		return nil, newConnectionError(net.ErrClosed)
	}
	return calls, nil
}

func (c *callClient) run(ctx context.Context, t *Transport, dial streamDialer, recipient NodeID) {
	defer c.cancel()
	// Any other node refuses the connection, so the next attempt resolves the address again.
	// The recipient learns this node's address only from a call.
	hello := identity{sender: t.config.NodeID, recipient: recipient}
	if recipient != 0 {
		hello.clusterID = t.getClusterID()
	}
	var err error
	c.stream, err = dial(ctx, c.address, hello.encode(), callStreamName)
	if err != nil {
		c.failCalls(err)
		close(c.dialed)
		return
	}
	c.stream.budgets, c.stream.peer = t.backlogs, recipient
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
	target, isPending := c.pending[id]
	c.mutex.Unlock()
	if !isPending {
		return c.stream.skipBytes(size)
	}
	buffer := BufferPool.Get(size)
	if _, err := io.ReadFull(c.stream.reader, *buffer); err != nil {
		return err
	}
	if id&batchMessageBit == 0 {
		c.removeCall(id)
	}
	target.deliverResponse(buffer)
	return nil
}

// addTarget returns a new ID with the bits of flags, and reserves the next extraIDCount ones.
func (c *callClient) addTarget(target responseTarget, flags uint64, extraIDCount int) (id uint64, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	id = (c.lastID + 1) | flags
	c.lastID += 1 + uint64(extraIDCount)
	c.pending[id] = target
	return id, nil
}

// removeCall reports false if the call has ended already.
func (c *callClient) removeCall(id uint64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isPending := c.pending[id]
	delete(c.pending, id)
	return isPending
}

func (c *callClient) failCalls(err error) {
	c.mutex.Lock()
	targets := c.pending
	c.err, c.failedAt, c.pending = newConnectionError(err), time.Now(), nil
	c.mutex.Unlock()
	for _, target := range targets {
		target.deliverResponse(nil)
	}
}
