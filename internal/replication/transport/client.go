package transport

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

const (
	connectTimeout    = 2 * time.Second
	reconnectInterval = 150 * time.Millisecond
)

// notSentError wraps the error of a call that never reached a handler.
type notSentError struct{ cause error }

func (e notSentError) Error() string              { return e.cause.Error() }
func (e notSentError) Unwrap() error              { return e.cause }
func (e notSentError) GRPCStatus() *status.Status { return status.Convert(e.cause) }

// WasNotSent reports whether err proves that the call never reached the peer's
// handler, so that repeating it cannot apply it twice.
func WasNotSent(err error) bool {
	return errors.As(err, &notSentError{})
}

// GetConnection returns a handle for calls to node. It connects on first use,
// follows address changes, and fails fast while the node is unreachable.
func (t *Transport) GetConnection(node NodeID) grpc.ClientConnInterface {
	return &client{transport: t, recipient: node}
}

// GetConnectionByAddress returns a handle for calls to whichever node listens
// at address.
func (t *Transport) GetConnectionByAddress(address string) grpc.ClientConnInterface {
	return &client{transport: t, address: address, dial: t.dialStream}
}

// GetForeignConnection is GetConnectionByAddress for unary calls to a node in the incarnation clusterID,
// which need not be this node's. The recipient learns no address. With a clusterID of 0, the calls are anonymous.
func (t *Transport) GetForeignConnection(address string, clusterID uint64) grpc.ClientConnInterface {
	header := identity{clusterID: clusterID, sender: t.config.NodeID}.encode()
	return &client{transport: t, address: address, header: header, dial: t.dialStream}
}

// GetRelayedConnection returns a handle for unary calls to node that pass
// through relay, for when only the direct path to node has failed.
func (t *Transport) GetRelayedConnection(relay, node NodeID) grpc.ClientConnInterface {
	return &client{transport: t, recipient: relay, relayTo: node}
}

// client sets either recipient or address.
type client struct {
	transport          *Transport
	recipient, relayTo NodeID
	address            string
	// header, if not empty, replaces this node's identity.
	header string
	// dial is set with address.
	dial streamDialer
}

func (c *client) encodeIdentity() string {
	if c.header != "" {
		return c.header
	}
	return c.transport.encodeIdentity(c.recipient)
}

func (c *client) findAddress() (string, error) {
	if c.address != "" {
		return c.address, nil
	}
	return c.transport.findAddress(c.recipient)
}

// NewStream implements grpc.ClientConnInterface. Streaming calls are few and long. Each has its own
// connection, because gRPC would keep a shared one to a node that refuses every call.
func (c *client) NewStream(
	ctx context.Context, description *grpc.StreamDesc, method string, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	t := c.transport
	address, err := c.findAddress()
	if err != nil {
		return nil, notSentError{err}
	}
	connection, err := t.openConnection(address)
	if err != nil {
		return nil, notSentError{status.Errorf(codes.Unavailable, "connect to %s: %v", address, err)}
	}
	isFinished := make(chan struct{})
	finish := sync.OnceFunc(func() { close(isFinished) })
	closeWhenFinished := func(ctx context.Context) {
		select {
		case <-isFinished:
		case <-ctx.Done():
		}
		_ = connection.Close() // Fails only if already closed.
	}
	if !t.tasks.Start(closeWhenFinished) {
		closeWhenFinished(t.ctx)
	}
	options = append(slices.Clip(options), grpc.OnFinish(func(error) { finish() }))
	header := t.encodeIdentity(c.recipient)
	stream, err := connection.NewStream(metadata.AppendToOutgoingContext(ctx, identityHeader, header),
		description, method, options...)
	if err != nil {
		finish()
		return nil, notSentError{err}
	}
	return stream, nil
}

func (t *Transport) openConnection(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		grpc.WithTransportCredentials(newCredentials(t.config.ClientTLS)),
		grpc.WithContextDialer(t.config.Dial),
		grpc.WithStaticStreamWindowSize(streamWindowBytes),
		grpc.WithStaticConnWindowSize(connectionWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(MaxMessageBytes), grpc.MaxCallSendMsgSize(MaxMessageBytes)),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: reconnectInterval / 8, Multiplier: 1.6, Jitter: 0.2, MaxDelay: reconnectInterval,
			},
			MinConnectTimeout: connectTimeout,
		}),
	)
}

// dialTCP starts another attempt every reconnectInterval and returns the first
// result. The kernel alone retransmits a lost SYN only after a second.
func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result)
	ticker := time.NewTicker(reconnectInterval)
	defer ticker.Stop()
	for {
		go func() {
			connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
			select {
			case results <- result{connection, err}:
			case <-ctx.Done():
				if err == nil {
					_ = connection.Close() // Nothing was sent on it.
				}
			}
		}()
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticker.C:
		}
	}
}
