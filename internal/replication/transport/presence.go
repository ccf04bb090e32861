package transport

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/status"
)

// dialError is the failure to make a connection.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

type connectHookKey struct{}

// PresenceMonitor infers from the attempts to open a Stream whether a node runs. It is safe for concurrent use.
type PresenceMonitor struct {
	// isUnreachable ends with a connection, and isRefused only with an attempt, because each refusal follows a connection.
	isUnreachable, isRefused atomic.Bool
}

// OpenStream is Transport.OpenStream.
func (m *PresenceMonitor) OpenStream(ctx context.Context, t *Transport, node NodeID, name string) (*Stream, error) {
	stream, err := t.OpenStream(context.WithValue(ctx, connectHookKey{}, func() { m.isUnreachable.Store(false) }), node, name)
	switch {
	case ctx.Err() != nil:
	case errors.As(err, &dialError{}):
		m.isUnreachable.Store(true)
		m.isRefused.Store(false)
	default:
		m.isRefused.Store(err != nil && !errors.Is(err, errNoReply) && status.Convert(err).Message() != errStarting.Error())
	}
	return stream, err
}

// IsAbsent reports whether the node's address is unknown, takes no connection, or leads to another node.
// It is false before the first attempt has ended, and for a process that is starting, slow or paused.
func (m *PresenceMonitor) IsAbsent() bool { return m.isUnreachable.Load() || m.isRefused.Load() }
