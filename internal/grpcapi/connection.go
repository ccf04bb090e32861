package grpcapi

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/peer"

	"github.com/lagbound/lagbound/internal/inflight"
)

// limitingCredentials applies the connection limit in the handshake, which is
// the only hook that a grpc.Server has before it allocates a transport.
type limitingCredentials struct {
	credentials.TransportCredentials
	limiter *inflight.Limiter
}

func newCredentials(tlsConfig *tls.Config, limiter *inflight.Limiter) limitingCredentials {
	if tlsConfig == nil {
		return limitingCredentials{insecure.NewCredentials(), limiter}
	}
	return limitingCredentials{credentials.NewTLS(tlsConfig), limiter}
}

func (c limitingCredentials) Clone() credentials.TransportCredentials {
	return limitingCredentials{c.TransportCredentials.Clone(), c.limiter}
}

func (c limitingCredentials) ServerHandshake(socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	slot := c.limiter.AddConnection(socket)
	if slot == nil {
		return nil, nil, errors.New("the connection limit is reached, and no connection is idle")
	}
	securedSocket, authInfo, err := c.TransportCredentials.ServerHandshake(socket)
	if err != nil {
		slot.Remove()
		return nil, nil, err
	}
	connection := &connection{Conn: securedSocket, AuthInfo: authInfo, socket: socket, slot: slot}
	connection.ctx, connection.cancel = context.WithCancel(context.Background())
	return connection, connection, nil
}

// connection is also its own AuthInfo, through which a call finds it.
type connection struct {
	net.Conn
	credentials.AuthInfo
	// socket is the connection below TLS. Closing it never blocks.
	socket net.Conn
	slot   *inflight.Connection
	// ctx ends when the connection is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// hasBacklog is set if the latest read filled its buffer.
	hasBacklog bool
}

func getConnection(ctx context.Context) *connection {
	client, _ := peer.FromContext(ctx)
	return client.AuthInfo.(*connection)
}

// Read yields while the socket has a backlog. Otherwise grpc-go's reader buffers
// thousands of new calls before any handler runs to refuse them.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.hasBacklog {
		runtime.Gosched()
	}
	count, err := c.Conn.Read(buffer)
	c.hasBacklog = count == len(buffer)
	return count, err
}

func (c *connection) Close() error {
	defer c.slot.Remove()
	defer c.cancel()
	return c.Conn.Close()
}
