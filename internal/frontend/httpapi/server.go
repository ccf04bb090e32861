// Package httpapi serves the public service as JSON over HTTP/1.1.
package httpapi

import (
	"context"
	"crypto/tls"
	"log"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/spill"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/metrics"
	"github.com/lagbound/lagbound/internal/frontend/tracing"
)

const (
	// connectionBytes covers the buffers and goroutines of a connection, without TLS.
	connectionBytes   = 32 << 10
	maxHeaderBytes    = 8 << 10
	readHeaderTimeout = 10 * time.Second
	// readTimeout is a backstop behind the minimum transfer rate.
	readTimeout = 5 * time.Minute
	idleTimeout = 5 * time.Minute
)

// Config describes a server. Service, Budget and Logger are required.
type Config struct {
	Service lagboundv1.LagboundServer
	// Budget bounds requests and responses in progress.
	Budget *memory.Budget
	// Connections may be shared with other servers. If it is nil, connections get as much memory as Budget.
	Connections *inflight.ConnectionSet
	Logger      *slog.Logger
	// Spill, if not nil, holds the records of responses that are large for Budget.
	Spill *spill.Area
	// AdmitWrite, if not nil, may refuse a write before its body is read.
	AdmitWrite func() error
	// CheckReady returns why /readyz should fail, or nil.
	CheckReady func() error
	// GetSlowCause, if not nil, returns the value of lagboundv1.SlowHeader, or "".
	GetSlowCause func() string
	// GetCluster, if not nil, describes the node's cluster.
	GetCluster func() auth.Cluster
	// Metrics, if not nil, records the requests to Service, and is served at /metrics.
	Metrics *metrics.Metrics
	// Tracer, if not nil, observes the requests to Service.
	Tracer *tracing.Tracer
	// Dashboard serves "/" and the paths under /assets/, without a token.
	Dashboard http.Handler
	// Tokens authorizes requests. If it is nil, every request is allowed except
	// those from foreign web pages.
	Tokens *auth.Tokens
	// TLS makes Serve use HTTPS.
	TLS *tls.Config
	// AllowedHosts lists the names, besides localhost, this machine's name and IP
	// addresses, that a loopback request without Tokens may have as its Host.
	AllowedHosts []string
}

// NewServer returns a server to pass to Serve.
func NewServer(config Config) *http.Server {
	size := inflight.GetConnectionBytes(connectionBytes, config.TLS != nil)
	limiter := inflight.NewLimiter(config.Budget, config.Connections, size)
	limiter.AdmitWrite = config.AdmitWrite
	tracker := &connectionTracker{limiter: limiter}
	// HTTP/2 would buffer request bodies before they are admitted.
	protocols := &http.Protocols{}
	protocols.SetHTTP1(true)
	return &http.Server{
		Handler:           newHandler(config, limiter),
		TLSConfig:         config.TLS,
		Protocols:         protocols,
		MaxHeaderBytes:    maxHeaderBytes,
		ReadHeaderTimeout: readHeaderTimeout,
		ReadTimeout:       readTimeout,
		IdleTimeout:       idleTimeout,
		ConnContext:       tracker.addConnection,
		ConnState:         tracker.updateState,
		ErrorLog:          log.New(errorLog{config.Logger}, "", 0),
	}
}

// errorLog passes on the messages of net/http. Failed handshakes are not warnings,
// since every TCP health check and port scan causes one.
type errorLog struct{ logger *slog.Logger }

func (l errorLog) Write(line []byte) (int, error) {
	if message := strings.TrimSpace(string(line)); strings.HasPrefix(message, "http: TLS handshake error") {
		l.logger.Debug(message)
	} else {
		l.logger.Warn(message)
	}
	return len(line), nil
}

// Serve runs server on listener, with TLS if its Config had it.
func Serve(server *http.Server, listener net.Listener) error {
	if server.TLSConfig != nil {
		return server.ServeTLS(listener, "", "")
	}
	return server.Serve(listener)
}

type connectionKey struct{}

type closerFunc func() error

func (f closerFunc) Close() error { return f() }

type connectionTracker struct {
	limiter *inflight.Limiter
	// connections maps each net.Conn to its *inflight.Connection.
	connections sync.Map
}

// addConnection runs in the accept loop, so while it waits for a slot, further
// connections queue in the kernel.
func (t *connectionTracker) addConnection(ctx context.Context, socket net.Conn) context.Context {
	// Otherwise the clients of evicted connections would add handlers without a bound while those wait for the throttle.
	t.limiter.ThrottleInput(connectionBytes)
	rawSocket := socket
	if tlsSocket, ok := socket.(*tls.Conn); ok {
		// Closing a TLS connection writes to it, which can block.
		rawSocket = tlsSocket.NetConn()
	}
	connection := t.limiter.AddConnection(closerFunc(func() error {
		// net/http can take 500 ms to report the close, and holds little meanwhile.
		t.updateState(socket, http.StateClosed)
		return rawSocket.Close()
	}))
	if connection == nil {
		_ = rawSocket.Close()
		return ctx
	}
	t.connections.Store(socket, connection)
	return context.WithValue(inflight.WithSocket(ctx, rawSocket), connectionKey{}, connection)
}

func (t *connectionTracker) updateState(socket net.Conn, state http.ConnState) {
	if state != http.StateClosed && state != http.StateHijacked {
		return
	}
	if connection, exists := t.connections.LoadAndDelete(socket); exists {
		connection.(*inflight.Connection).Remove()
	}
}
