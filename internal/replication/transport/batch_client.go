package transport

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/wire"
)

// A batch message is a call whose ID has batchMessageBit, and whose method is empty. Its body is a method and a
// request for each of its calls. The ID plus 1 plus the index of a call cancels that call. Any number of
// responseBatch frames follow, with the index and the response of some calls. An error fails all that remain.
const (
	batchMessageBit = 1 << 62

	maxCallsPerMessage = 128
	// maxBatchMessageBytes bounds the body, which is then sent in one write.
	maxBatchMessageBytes = maxCopiedBytes - maxHelloBytes
	// A request above maxBatchedRequestBytes is sent alone.
	maxBatchedRequestBytes = 32 << 10
)

// batchedCall is one call of a batchMessage, whose mutex guards the fields after it.
type batchedCall struct {
	member       *batchMember
	method       string
	request      proto.Message
	requestBytes int
	// deadline is zero if there is none.
	deadline   time.Time
	reply      any
	completion Completion
	index      int
	message    *batchMessage

	isDone bool
	err    error
	// done is nil until a waiter needs it.
	done chan struct{}
}

// batchMessage is the calls of one step to one peer. Until it is sent, the mutex of batch guards calls and bodyBytes.
type batchMessage struct {
	batch     *Batch
	sender    client
	client    *callClient
	calls     []*batchedCall
	bodyBytes int

	mutex sync.Mutex
	// id is 0 until the message is sent.
	id        uint64
	doneCount int
}

func (c *batchedCall) measure() int { return len(c.method) + c.requestBytes + 2*binary.MaxVarintLen32 }

func (m *batchMessage) hasRoomFor(call *batchedCall) bool {
	return len(m.calls) < maxCallsPerMessage && m.bodyBytes+call.measure() <= maxBatchMessageBytes
}

func (m *batchMessage) appendCall(call *batchedCall) {
	call.message, call.index = m, len(m.calls)
	m.calls, m.bodyBytes = append(m.calls, call), m.bodyBytes+call.measure()
}

func (m *batchMessage) send() {
	if err := m.trySend(); err != nil {
		m.failCalls(notSentError{newConnectionError(err)})
	}
}

// trySend holds the mutex, so that no cancellation precedes the message on the stream.
func (m *batchMessage) trySend() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.doneCount == len(m.calls) {
		return nil
	}
	buffer := BufferPool.Get(m.bodyBytes)
	defer BufferPool.Put(buffer)
	body, deadline := (*buffer)[:0], m.calls[0].deadline
	for _, call := range m.calls {
		if call.deadline.IsZero() || !deadline.IsZero() && call.deadline.After(deadline) {
			deadline = call.deadline
		}
		if call.isDone {
			body = append(body, 0, 0) // A canceled call keeps its index.
			continue
		}
		body = binary.AppendUvarint(wire.AppendBytes(body, call.method), uint64(call.requestBytes))
		if body, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(body, call.request); err != nil {
			return newEncodingError(err)
		}
	}
	if m.id, err = m.client.addTarget(m, batchMessageBit, len(m.calls)); err != nil {
		return err
	}
	return m.client.stream.Send(m.sender.encodeHeader(m.id, deadline, ""), body)
}

// deliverResponse implements responseTarget.
func (m *batchMessage) deliverResponse(response *[]byte) {
	if response == nil {
		m.failCalls(m.client.err)
		return
	}
	defer BufferPool.Put(response)
	if len(*response) == 0 || responseKind((*response)[0]) != responseBatch {
		m.failCalls(decodeError(*response))
		return
	}
	// The first member to wake must not send its next step before the others are runnable.
	m.batch.addRunnableCount(1)
	defer m.batch.addRunnableCount(-1)
	if err := m.decodeResponses(wire.NewDecoder((*response)[1:])); err != nil {
		m.failCalls(newDecodingError(err))
	}
}

func (m *batchMessage) decodeResponses(decoder wire.Decoder) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for decoder.HasMore() {
		index, response := decoder.ReadUvarint(), decoder.ReadBytes()
		if decoder.Err() != nil || index >= uint64(len(m.calls)) {
			decoder.Fail()
		} else if call := m.calls[index]; !call.isDone {
			m.finishCallLocked(call, decodeResponse(response, call.reply), true)
		}
	}
	return decoder.Err()
}

func (m *batchMessage) failCalls(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, call := range m.calls {
		if !call.isDone {
			m.finishCallLocked(call, err, false)
		}
	}
}

func (m *batchMessage) finishCallLocked(call *batchedCall, err error, hasResponse bool) {
	// A slow call must not keep the requests and replies of the others in memory.
	call.isDone, call.err, call.request, call.reply = true, err, nil, nil
	if m.doneCount++; m.id != 0 && m.doneCount == len(m.calls) {
		m.client.removeCall(m.id)
	}
	call.member.finishCall(hasResponse)
	if call.done != nil {
		close(call.done)
	}
	call.completion.signal()
}

// Wait implements Call.
func (c *batchedCall) Wait(ctx context.Context) error {
	m := c.message
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if c.isDone {
		return c.err
	}
	c.done = make(chan struct{})
	m.mutex.Unlock()
	select {
	case <-c.done:
	case <-ctx.Done():
	}
	if m.mutex.Lock(); !c.isDone {
		m.finishCallLocked(c, status.FromContextError(ctx.Err()).Err(), false)
		if m.id != 0 {
			m.client.sendCancellation(m.id + 1 + uint64(c.index))
		}
	}
	return c.err
}
