package grpcapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/lagbound/lagbound/internal/coordinator/inflight"
)

// prefaceBytes is a client's HTTP/2 preface and the header of its first frame.
const prefaceBytes = 24 + 9

// stopListener accepts no connection. Closing its listeners is the only sign that a
// grpc.Server gives of a stop before it waits for all handshakes in progress.
type stopListener struct {
	ctx    context.Context
	cancel context.CancelFunc
	// registered receives a value once the server has the listener, and so will close it when it stops.
	registered chan<- struct{}
}

// registerStopListener returns once a stop of server is certain to call cancel, which ends ctx, before it sends a GOAWAY.
func registerStopListener(ctx context.Context, cancel context.CancelFunc, server *grpc.Server) {
	registered := make(chan struct{})
	go func() { _ = server.Serve(stopListener{ctx, cancel, registered}) }() // Fails only if the server has stopped.
	<-registered
}

// Accept is called once, since its error is not temporary.
func (l stopListener) Accept() (net.Conn, error) {
	l.registered <- struct{}{}
	<-l.ctx.Done()
	return nil, net.ErrClosed
}

func (l stopListener) Close() error {
	l.cancel()
	return nil
}

func (stopListener) Addr() net.Addr { return &net.TCPAddr{} }

// limitingCredentials applies the connection limit in the handshake, which is
// the only hook that a grpc.Server has before it allocates a transport.
type limitingCredentials struct {
	credentials.TransportCredentials
	limiter *inflight.Limiter
	// ctx ends when the server begins to stop.
	ctx        context.Context
	startQueue *startQueue
}

func newCredentials(
	ctx context.Context, tlsConfig *tls.Config, limiter *inflight.Limiter, queue *startQueue,
) limitingCredentials {
	if tlsConfig == nil {
		return limitingCredentials{insecure.NewCredentials(), limiter, ctx, queue}
	}
	return limitingCredentials{credentials.NewTLS(tlsConfig), limiter, ctx, queue}
}

func (c limitingCredentials) Clone() credentials.TransportCredentials {
	return limitingCredentials{c.TransportCredentials.Clone(), c.limiter, c.ctx, c.startQueue}
}

func (c limitingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	slot := c.limiter.AddConnection(socket)
	if slot == nil {
		return nil, nil, errors.New("the connection limit is reached, and no connection is idle")
	}
	// If grpc-go fails before it reads the preface, it may close only socket.
	handshakeContext, cancel := context.WithTimeout(c.ctx, handshakeTimeout)
	stopAbort := context.AfterFunc(handshakeContext, func() {
		_ = socket.Close() // Fails only if already closed.
		slot.Remove()
	})
	endHandshake := func() {
		stopAbort()
		cancel()
	}
	securedSocket, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		endHandshake()
		slot.Remove()
		return nil, nil, err
	}
	connection := &connection{
		Conn: securedSocket, AuthInfo: authInfo, socket: socket,
		slot: slot, limiter: c.limiter, endHandshake: endHandshake, serverContext: c.ctx, startQueue: c.startQueue,
	}
	connection.input = bufio.NewReaderSize(socketReader{connection}, readBufferBytes)
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	return connection, connection, nil
}

// connection is also its own AuthInfo, through which a call finds it.
type connection struct {
	net.Conn
	credentials.AuthInfo
	// socket is the connection below TLS. Closing it never blocks.
	socket     net.Conn
	input      *bufio.Reader
	slot       *inflight.Connection
	limiter    *inflight.Limiter
	startQueue *startQueue
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// serverContext ends when the server begins to stop, before grpc-go sends a GOAWAY of its own.
	serverContext context.Context
	// endHandshake is called when readBytes reaches prefaceBytes, or at Close.
	endHandshake func()
	readBytes    int
	// activeReadCount counts the running handlers of reads.
	activeReadCount atomic.Int32
	// hasBacklog is set if the latest read filled its buffer.
	hasBacklog bool
	// needsGoAway is set by a call, and hasSentGoAway by the one goroutine that writes.
	needsGoAway   atomic.Bool
	hasSentGoAway bool
}

func getConnection(ctx context.Context) *connection {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(*connection)
}

// Read waits for room in the startQueue. grpc-go has no buffer of its own and reads one frame at a time, so a
// connection adds at most one call to a full queue. With a check for each buffer, it would add all calls in that.
func (c *connection) Read(buffer []byte) (int, error) {
	count, err := c.input.Read(buffer)
	c.startQueue.waitForRoom()
	return count, err
}

// socketReader fills the buffer of a connection.
type socketReader struct{ *connection }

// Read yields while the socket has a backlog, so that the other connections get their turns.
func (c socketReader) Read(buffer []byte) (int, error) {
	if c.hasBacklog {
		runtime.Gosched()
	}
	count, err := c.Conn.Read(buffer)
	c.limiter.ThrottleInput(count)
	c.hasBacklog = count == len(buffer)
	if c.readBytes < prefaceBytes {
		if c.readBytes += count; c.readBytes >= prefaceBytes {
			c.endHandshake()
		}
	}
	return count, err
}

func (c *connection) Close() error {
	defer c.slot.Remove()
	defer c.cancel()
	c.endHandshake()
	return c.Conn.Close()
}
