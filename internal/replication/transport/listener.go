package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	helloTimeout     = 10 * time.Second
	acceptRetryDelay = 50 * time.Millisecond
)

// errStarting is a refusal, whose text is part of the wire format.
var errStarting = errors.New("the node is starting")

// grpcListener hands the connections that are not Streams to the gRPC server.
type grpcListener struct {
	net.Listener
	ctx         context.Context
	connections chan net.Conn
}

func (l grpcListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

// replayingConnection returns the bytes that were read to identify it first.
type replayingConnection struct {
	net.Conn
	reader io.Reader
	// cancel releases the context whose end closes the connection.
	cancel context.CancelFunc
}

func (c replayingConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

func (c replayingConnection) Close() error {
	defer c.cancel()
	return c.Conn.Close()
}

// Serve blocks while it accepts calls, and returns nil after Close.
func (t *Transport) Serve() error {
	t.tasks.Start(func(context.Context) {
		_ = t.server.Serve(t.grpcListener) // Fails only once the transport is closed.
	})
	t.isServing.Store(true)
	t.StartAccepting()
	return <-t.acceptResult
}

// StartAccepting makes the transport end each connection until Serve, so that a probe of its address is not Silent.
func (t *Transport) StartAccepting() {
	t.acceptLoopOnce.Do(func() {
		go func() { t.acceptResult <- t.runAcceptLoop() }()
	})
}

func (t *Transport) runAcceptLoop() error {
	var unidentified unidentifiedSet
	maxCount := min(cmp.Or(t.config.MaxUnidentifiedCount, maxUnidentifiedCount), maxUnidentifiedCount)
	for {
		connection, err := t.config.Listener.Accept()
		switch {
		case err == nil:
			onPreface := unidentified.add(connection, maxCount)
			if !t.tasks.Start(func(context.Context) { t.serveConnection(connection, onPreface) }) {
				_ = connection.Close() // Nothing was sent on it.
			}
		case t.isClosed():
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default:
			t.config.Logger.Warn("could not accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (t *Transport) serveConnection(connection net.Conn, onPreface func()) {
	closeConnection := func() { _ = connection.Close() } // Fails only if already closed.
	// This also covers a gRPC connection, since Server.Stop would wait for its handshake.
	ctx, cancel := context.WithCancel(t.ctx)
	context.AfterFunc(ctx, closeConnection)
	timeout := time.AfterFunc(helloTimeout, closeConnection)
	defer timeout.Stop()
	preface := make([]byte, len(streamPreface))
	_, err := io.ReadFull(connection, preface)
	onPreface()
	switch err = errors.Join(err, setUserTimeout(connection)); {
	case err != nil:
	case string(preface) == streamPreface:
		err = t.serveStream(newSocket(connection), timeout)
	case t.isServing.Load():
		select {
		case t.grpcListener.connections <- replayingConnection{
			connection, io.MultiReader(bytes.NewReader(preface), connection), cancel,
		}:
			return
		case <-t.ctx.Done():
		}
	}
	t.config.Logger.Debug("closed a peer connection", "address", connection.RemoteAddr(), "error", err)
	cancel()
}

func (t *Transport) serveStream(base *socket, timeout *time.Timer) error {
	var secured net.Conn = base
	if t.config.ServerTLS != nil {
		secured = tls.Server(base, t.config.ServerTLS)
	}
	stream := newStream(base, secured, &t.frames)
	size, err := stream.readLength(maxHelloBytes)
	if err != nil {
		return err
	}
	var name, header string
	if err := stream.readBody(size, func(hello []byte) error {
		decoder := wire.NewDecoder(hello)
		name = string(decoder.ReadBytes())
		header = string(decoder.Remaining())
		return decoder.Err()
	}); err != nil {
		return err
	}
	if !t.isServing.Load() {
		defer stream.WaitUntilDrained()
		return errors.Join(errStarting, stream.Send(nil, []byte(errStarting.Error())))
	}
	// Each unary call has its own identity.
	own, isCallStream := t.incarnation.Load(), name == callStreamName
	sender, refusal := t.checkHandshake(header, own.id, isCallStream)
	handler := t.streamHandlers[name]
	if refusal != nil && t.reportRefusal(header) && isCallStream {
		refusal, handler = nil, t.serveUntilIdentified
	}
	if refusal == nil && handler == nil {
		refusal = fmt.Errorf("%s has no stream handler %q", t.config.AdvertiseAddress, name)
	}
	if refusal != nil {
		defer stream.WaitUntilDrained()
		return errors.Join(refusal, stream.Send(nil, []byte(refusal.Error())))
	}
	if !isCallStream {
		defer context.AfterFunc(own.ctx, stream.Close)()
	}
	timeout.Stop()
	stream.peer = sender
	if err := stream.Send(nil, nil); err != nil {
		return err
	}
	t.enableAnnouncements(stream, header)
	return handler(t.ctx, sender, stream)
}
