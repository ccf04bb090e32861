package inflight

import (
	"context"
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/net/netutil"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

// maxSocketWait is how long a request that changes anything may wait in a socket. After a longer wait, its
// client may have completed it at another node, so long ago that the cluster has forgotten its idempotency key.
const maxSocketWait = 15 * time.Second

// listener bounds how long the requests of each connection can have waited in the kernel:
// in the accept queue, or while the process was paused.
type listener struct {
	net.Listener
	// socket is nil in a simulated network, which has no accept queue.
	socket *net.TCPListener
	pauses *pauseDetector
	queue  acceptQueue
}

// NewListener returns a listener whose connections CheckSocket can judge. socket was not bound before boundAt.
// Unless maxCount is 0, it limits the open connections. One goroutine at a time may call Accept.
func NewListener(socket net.Listener, boundAt time.Time, maxCount int) net.Listener {
	l := &listener{Listener: socket, pauses: startPauseDetector(), queue: acceptQueue{openedAfter: boundAt}}
	l.socket, _ = socket.(*net.TCPListener)
	if maxCount > 0 {
		l.Listener = netutil.LimitListener(socket, maxCount)
	}
	return l
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		l.pollQueue()
		connection, err := l.Listener.Accept()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		}
		if err != nil || l.socket == nil {
			return connection, err
		}
		l.queue.acceptedCount++
		accepted := &acceptedSocket{Conn: connection, pauses: l.pauses, openedAfter: l.queue.openedAfter}
		accepted.recordWait(accepted.openedAfter)
		return accepted, nil
	}
}

// pollQueue updates queue, and makes the next accept time out when the next poll is due.
// Its calls fail only on a closed socket, which that accept reports.
func (l *listener) pollQueue() {
	if l.socket == nil {
		return
	}
	l.pauses.recordRunning() // A pause that has ended precedes the new sample.
	now := time.Now()
	_ = l.socket.SetDeadline(now.Add(concurrent.GetTickDelay(tickInterval)))
	if length, isKnown := measureQueue(l.socket); isKnown {
		l.queue.recordLength(length, now)
	}
}

func (l *listener) Close() error {
	l.pauses.stop()
	return l.Listener.Close()
}

type acceptedSocket struct {
	net.Conn
	pauses *pauseDetector
	// The client connected after openedAfter.
	openedAfter time.Time
	// isOutdated is set once the socket may have been unread for more than maxSocketWait.
	isOutdated atomic.Bool
	// refusalTimes has the last RecordRefusal of each call ID. The mutex of pauses guards it.
	refusalTimes map[uint64]time.Time
}

func (s *acceptedSocket) recordWait(start time.Time) {
	if time.Since(start) > maxSocketWait {
		s.isOutdated.Store(true)
	}
}

// CloseWrite lets net/http deliver a response before it closes a socket with unread data.
func (s *acceptedSocket) CloseWrite() error {
	if socket, isTCP := s.Conn.(*net.TCPConn); isTCP {
		return socket.CloseWrite()
	}
	return nil
}

type socketKey struct{}

// WithSocket returns the context of a request that arrives on socket.
func WithSocket(ctx context.Context, socket net.Conn) context.Context {
	return context.WithValue(ctx, socketKey{}, socket)
}

// RecordWait tells CheckSocket that the request of ctx has been blocked since start. A server calls it after
// a step without a timeout, such as authorization, which reads a file.
func RecordWait(ctx context.Context, start time.Time) {
	if socket, exists := ctx.Value(socketKey{}).(*acceptedSocket); exists {
		socket.recordWait(start)
	}
}

// CheckSocket returns an error if the request of ctx may have waited for more than maxSocketWait.
// It then does so for all later requests of that socket, which the server should close.
func CheckSocket(ctx context.Context) error {
	socket, _ := ctx.Value(socketKey{}).(*acceptedSocket)
	if socket == nil || !socket.isOutdated.Load() && !socket.pauses.hasPausedSince(socket.openedAfter) {
		return nil
	}
	return apierror.New(apierror.Unavailable,
		"this node did not read the connection for more than %s, so the request may be outdated; send it again", maxSocketWait)
}
