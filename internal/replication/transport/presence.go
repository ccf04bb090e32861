package transport

import (
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// dialError is the failure to make a connection.
type dialError struct{ error }

func (e dialError) Unwrap() error { return e.error }

// unansweredError is the status of a call whose connection has found a process that is starting, slow or paused.
type unansweredError struct{ error }

func (e unansweredError) GRPCStatus() *status.Status { return status.Convert(e.error) }

// IsUnanswered reports whether a call or a Stream has failed without showing that its recipient is absent.
func IsUnanswered(err error) bool {
	code := status.Code(err)
	return errors.Is(err, errNoReply) || errors.Is(err, errStarting) || errors.As(err, &unansweredError{}) ||
		code == codes.DeadlineExceeded || code == codes.Canceled
}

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
		m.isRefused.Store(err != nil && !IsUnanswered(err))
	}
	return stream, err
}

// IsAbsent reports whether the node's address is unknown, takes no connection, or leads to another node.
// It is false before the first attempt has ended, and for a process that is starting, slow or paused.
func (m *PresenceMonitor) IsAbsent() bool { return m.isUnreachable.Load() || m.isRefused.Load() }
