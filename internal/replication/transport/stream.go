package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	// streamPreface precedes TLS, and tells a Stream from a gRPC connection.
	streamPreface = "LAGB"
	// A frame is a little-endian length followed by that many bytes.
	lengthBytes     = 4
	readBufferBytes = 8 << 10
	// maxCopiedBytes is the largest frame that is copied to be sent in one write.
	maxCopiedBytes = 256<<10 - 2*lengthBytes - announcementBytes
	maxHelloBytes  = 4 << 10
	// A frame up to maxUnchargedFrameBytes is not charged to a budget, unless it is sent
	// behind a backlog. The receiver of a larger one waits at most frameBudgetTimeout for it.
	maxUnchargedFrameBytes = 32 << 10
	frameBudgetTimeout     = 50 * time.Millisecond
)

var errNoReply = errors.New("the address accepted the connection, and did not reply")

// Stream is a connection that carries frames. One goroutine may receive, and any
// number may send. journal/request-path.md compares it with a gRPC stream.
type Stream struct {
	socket *socket
	// writer is the socket, or TLS over it.
	writer    io.Writer
	reader    *bufio.Reader
	sendMutex sync.Mutex
	// budgets is nil if the caller accounts for the backlog. It is set before the
	// stream is shared.
	budgets *backlogBudgets
	frames  *frameClock
	// peer is 0 until the end of the handshake. It is set before the stream is shared.
	peer NodeID
	// stopWatching, if not nil, unregisters the stream from its incarnation. It is set before the stream is shared.
	stopWatching func() bool
	// announcer is nil unless both ends have handshakeVersion. It is set before the stream is shared.
	announcer *Transport
	// announced is the last SchemaStamp that was sent. sendMutex guards it.
	announced *SchemaStamp
}

// StreamHandler serves a Stream, which is closed when it returns or ctx ends.
type StreamHandler func(ctx context.Context, sender NodeID, stream *Stream) error

func newStream(base *socket, secured net.Conn, frames *frameClock) *Stream {
	return &Stream{socket: base, writer: secured, reader: bufio.NewReaderSize(secured, readBufferBytes), frames: frames}
}

// Send sends header and body as one frame. It never blocks, and retains neither.
// The caller must stop sending while GetBacklogBytes is high. A frame that does not
// fit the stream's budgets is refused whole, and the stream stays usable.
func (s *Stream) Send(header, body []byte) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	size, copiedBytes := len(header)+len(body), len(body)
	if size > maxCopiedBytes {
		copiedBytes = 0
	}
	buffer := BufferPool.Get(2*lengthBytes + announcementBytes + len(header) + copiedBytes)
	defer BufferPool.Put(buffer)
	start, stamp := s.appendAnnouncement((*buffer)[:0])
	start = append(append(binary.LittleEndian.AppendUint32(start, uint32(size)), header...), body[:copiedBytes]...)
	if s.budgets != nil && (size > maxUnchargedFrameBytes || s.GetBacklogBytes() > 0) {
		reserved, err := s.budgets.tryReserve(size)
		if err != nil {
			return err
		}
		defer s.socket.releaseAfterBacklog(reserved)
	}
	s.announced = stamp
	_, err := s.writer.Write(start)
	if err == nil && copiedBytes < len(body) {
		_, err = s.writer.Write(body)
	}
	return err
}

// GetBacklogBytes returns how many sent bytes wait for room in the kernel.
func (s *Stream) GetBacklogBytes() int64 { return s.socket.backlogBytes.Load() }

// WaitUntilDrained returns once there is no backlog, or the stream has failed.
func (s *Stream) WaitUntilDrained() { s.socket.waitUntilDrained() }

// Close fails the stream in both directions, and discards its backlog.
func (s *Stream) Close() {
	if s.stopWatching != nil {
		s.stopWatching()
	}
	s.closeSocket()
}

func (s *Stream) closeSocket() {
	_ = s.socket.Close() // Fails only if already closed.
}

// Receive passes the next frame to consume, which must not retain it.
func (s *Stream) Receive(consume func(frame []byte) error) error {
	size, err := s.readLength(MaxMessageBytes)
	if err != nil {
		return err
	}
	return s.readBody(size, consume)
}

// ReceiveOrSkip is Receive with a large frame charged to budget, which several
// streams share. It skips a frame that does not fit in time, so that a peer that
// stops inside a frame cannot block the small frames of others.
func (s *Stream) ReceiveOrSkip(budget *memory.Budget, consume func(frame []byte) error) error {
	size, err := s.readLength(MaxMessageBytes)
	if err != nil {
		return err
	}
	if size <= maxUnchargedFrameBytes {
		return s.readBody(size, consume)
	}
	charge := computeCharge(budget, size)
	if budget.Reserve(context.Background(), charge, frameBudgetTimeout) != nil {
		return s.skipBytes(size)
	}
	defer budget.Release(charge)
	// The timeout frees the reservation of a peer that stops, and allows 1 MiB/s.
	defer time.AfterFunc(stallTimeout+time.Duration(size>>20)*time.Second, s.Close).Stop()
	return s.readBody(size, consume)
}

func (s *Stream) readLength(limit int) (int, error) {
	header, err := s.reader.Peek(lengthBytes)
	for err == nil && s.announcer != nil && binary.LittleEndian.Uint32(header) == announcementLength {
		if err = s.readAnnouncement(); err == nil {
			header, err = s.reader.Peek(lengthBytes)
		}
	}
	if err != nil {
		return 0, err
	}
	s.frames.recordFrame(s.peer)
	size := int(binary.LittleEndian.Uint32(header))
	if size > limit {
		return 0, fmt.Errorf("a frame has %d bytes, expected at most %d", size, limit)
	}
	return size, s.skipBytes(lengthBytes)
}

func (s *Stream) skipBytes(size int) error {
	_, err := s.reader.Discard(size)
	return err
}

func (s *Stream) readBody(size int, consume func([]byte) error) error {
	buffer := BufferPool.Get(size)
	defer BufferPool.Put(buffer)
	if _, err := io.ReadFull(s.reader, *buffer); err != nil {
		return err
	}
	return consume(*buffer)
}

// OpenStream connects to the handler that node registered as name. ctx bounds
// only the handshake. The caller must close the stream.
func (t *Transport) OpenStream(ctx context.Context, node NodeID, name string) (*Stream, error) {
	address, err := t.findAddress(node)
	if err != nil {
		return nil, err
	}
	own := t.incarnation.Load()
	stream, err := t.dialStream(ctx, address, t.encodeIdentity(node), name)
	if err == nil {
		stream.peer = node
		stream.stopWatching = context.AfterFunc(own.ctx, stream.closeSocket)
	}
	return stream, err
}

func (t *Transport) dialWithHeader(ctx context.Context, address, header, name string) (*Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	connection, err := t.config.Dial(ctx, address)
	if err != nil {
		return nil, dialError{err}
	}
	if onConnect, exists := ctx.Value(connectHookKey{}).(func()); exists {
		onConnect()
	}
	base := newSocket(connection)
	stream := newStream(base, t.wrapClientTLS(base, address), &t.frames)
	stop := context.AfterFunc(ctx, stream.Close)
	err = sendHello(stream, header, name)
	if !stop() {
		err = fmt.Errorf("%w: %w", errNoReply, ctx.Err())
	}
	if err != nil {
		stream.Close()
		return nil, err
	}
	t.enableAnnouncements(stream, header)
	return stream, nil
}

func (t *Transport) wrapClientTLS(base *socket, address string) net.Conn {
	config := t.config.ClientTLS
	if config == nil {
		return base
	}
	if host, _, err := net.SplitHostPort(address); err == nil && config.ServerName == "" {
		config = config.Clone()
		config.ServerName = host
	}
	return tls.Client(base, config)
}

// sendHello names the handler and the caller. The reply is empty, or a refusal.
func sendHello(stream *Stream, header, name string) error {
	if err := setUserTimeout(stream.socket.Conn); err != nil {
		return err
	}
	if _, err := io.WriteString(stream.socket, streamPreface); err != nil {
		return err
	}
	if err := stream.Send(wire.AppendBytes(nil, name), []byte(header)); err != nil {
		return err
	}
	return stream.Receive(func(refusal []byte) error {
		if string(refusal) == errStarting.Error() {
			return errStarting
		}
		if len(refusal) > 0 {
			return status.Error(codes.FailedPrecondition, string(refusal))
		}
		return nil
	})
}
