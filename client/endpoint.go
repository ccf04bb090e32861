package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/concurrent"
)

const (
	// keepaliveInterval is the shortest that gRPC allows.
	keepaliveInterval = 10 * time.Second
	probeTimeout      = 5 * time.Second
	// quarantineDuration is how long a failed endpoint is avoided before a probe may restore it.
	quarantineDuration = time.Second
	// discoveredEndpointTTL exceeds MaxWriteTimeout, so closing an expired endpoint interrupts no write.
	discoveredEndpointTTL = 2 * MaxWriteTimeout
	windowBytes           = 4 << 20
)

var clockOrigin = time.Now()

// readClock returns monotonic nanoseconds, a form of time that fits an atomic integer.
func readClock() int64 { return int64(time.Since(clockOrigin)) }

// endpoint is the connection to one node, with its health.
type endpoint struct {
	address    string
	connection *grpc.ClientConn
	service    lagboundv1.LagboundClient

	isDown       atomic.Bool
	isProbing    atomic.Bool
	lastFailure  atomic.Int64
	lastResponse atomic.Int64
	lastRouted   atomic.Int64
	// minProbeDuration estimates the round-trip time. It is 0 until a probe succeeds.
	minProbeDuration atomic.Int64
}

func (e *endpoint) markDown() {
	e.lastFailure.Store(readClock())
	e.isDown.Store(true)
}

// checkResponsive is like checkHealth, but includes an endpoint that has responded
// since it was marked down, as one does that lost a hedge under load.
func (e *endpoint) checkResponsive() bool {
	return e.checkHealth() || e.lastResponse.Load() > e.lastFailure.Load()
}

// checkHealth reports whether e should receive requests, and probes it if it is down.
func (e *endpoint) checkHealth() bool {
	if !e.isDown.Load() {
		return true
	}
	if readClock()-e.lastFailure.Load() >= int64(quarantineDuration) {
		e.startProbe()
	}
	return false
}

// startProbe sends a health check in the background, unless one is in flight.
// Any status from the node, also an error, shows that it responds.
func (e *endpoint) startProbe() {
	if !e.isProbing.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer e.isProbing.Store(false)
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		start := readClock()
		_, err := grpc_health_v1.NewHealthClient(e.connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled {
			e.markDown()
			return
		}
		end := readClock()
		if shortest := e.minProbeDuration.Load(); shortest == 0 || end-start < shortest {
			e.minProbeDuration.Store(end - start)
		}
		e.lastResponse.Store(end)
		e.isDown.Store(false)
	}()
}

// waitWhileResponsive returns after timeout, or earlier if ctx ends, e is down or
// e responds to nothing, a probe included, for readProbeDelay and two round trips.
func (e *endpoint) waitWhileResponsive(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && !e.isDown.Load() {
		start := readClock()
		e.startProbe()
		concurrent.Sleep(ctx, readProbeDelay+2*time.Duration(e.minProbeDuration.Load()))
		if e.lastResponse.Load() < start {
			return
		}
	}
}

// endpointPool owns the configured endpoints and those that routes name.
type endpointPool struct {
	config      Config
	dialOptions []grpc.DialOption
	configured  []*endpoint
	rotation    atomic.Uint64
	isClosed    atomic.Bool

	mutex      sync.Mutex
	discovered map[string]*endpoint
}

func newEndpointPool(config Config) (*endpointPool, error) {
	pool := &endpointPool{config: config, dialOptions: buildDialOptions(config), discovered: map[string]*endpoint{}}
	pool.rotation.Store(uint64(rand.Uint32()))
	for _, address := range config.Endpoints {
		target, err := pool.dial(address)
		if err != nil {
			return nil, errors.Join(err, pool.close())
		}
		pool.configured = append(pool.configured, target)
	}
	return pool, nil
}

func buildDialOptions(config Config) []grpc.DialOption {
	transport := insecure.NewCredentials()
	if config.TLS != nil {
		transport = credentials.NewTLS(config.TLS)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transport),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
			MinConnectTimeout: probeTimeout,
		}),
		// TCP alone takes minutes to abandon a connection that a firewall has dropped.
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveInterval, Timeout: keepaliveInterval}),
		// Fixed windows turn off gRPC's bandwidth estimation, which sends a ping per response.
		grpc.WithInitialWindowSize(windowBytes),
		grpc.WithInitialConnWindowSize(4 * windowBytes),
		// The limits on k, limit and payload bound a response.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)),
	}
	if config.Token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearerToken{"authorization": "Bearer " + config.Token}))
	}
	return options
}

type bearerToken map[string]string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return t, nil
}

func (bearerToken) RequireTransportSecurity() bool { return false }

func (p *endpointPool) dial(address string) (*endpoint, error) {
	if p.config.exposesToken(address) && !p.config.Insecure {
		return nil, fmt.Errorf("endpoint %q: %w", address, ErrUnencryptedToken)
	}
	connection, err := grpc.NewClient("passthrough:///"+address, p.dialOptions...)
	if err != nil {
		return nil, fmt.Errorf("endpoint %q: %w", address, err)
	}
	return &endpoint{address: address, connection: connection, service: lagboundv1.NewLagboundClient(connection)}, nil
}

// resolveAddress returns the endpoint at an address from a route, or nil if there
// can be none. A new endpoint is down until it answers a probe, so an address
// that is unreachable from this host never delays a request.
func (p *endpointPool) resolveAddress(address string) *endpoint {
	for _, target := range p.configured {
		if target.address == address {
			return target
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if address == "" || p.isClosed.Load() {
		return nil
	}
	target := p.discovered[address]
	if target == nil {
		var err error
		if target, err = p.dial(address); err != nil {
			return nil
		}
		target.isDown.Store(true)
		target.startProbe()
		p.discovered[address] = target
	}
	target.lastRouted.Store(readClock())
	return target
}

// removeExpired closes the discovered endpoints that no recent route has named.
func (p *endpointPool) removeExpired() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for address, target := range p.discovered {
		if readClock()-target.lastRouted.Load() > int64(discoveredEndpointTTL) {
			_ = target.connection.Close() // Fails only if already closed.
			delete(p.discovered, address)
		}
	}
}

// findHealthy returns a healthy endpoint other than excluded, or nil. It rotates
// over the configured endpoints, and falls back to the discovered ones.
func (p *endpointPool) findHealthy(excluded *endpoint) *endpoint {
	start := p.rotation.Add(1)
	for offset := range uint64(len(p.configured)) {
		if target := p.configured[(start+offset)%uint64(len(p.configured))]; target != excluded && target.checkHealth() {
			p.rotation.Add(offset)
			return target
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.discovered {
		if target != excluded && target.checkHealth() {
			return target
		}
	}
	return nil
}

// selectEndpoint returns the best endpoint for an attempt, preferring any but previous.
func (p *endpointPool) selectEndpoint(previous *endpoint) *endpoint {
	if target := p.findHealthy(previous); target != nil {
		return target
	}
	if previous != nil && !previous.isDown.Load() {
		return previous
	}
	start, count := p.rotation.Load(), uint64(len(p.configured))
	for offset := range count {
		if target := p.configured[(start+offset)%count]; target.checkResponsive() {
			return target
		}
	}
	return p.configured[start%count]
}

func (p *endpointPool) hasResponded() bool {
	for _, target := range p.configured {
		if target.lastResponse.Load() != 0 {
			return true
		}
	}
	return false
}

func (p *endpointPool) close() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed.Swap(true) {
		return nil
	}
	var err error
	for _, target := range p.configured {
		err = errors.Join(err, target.connection.Close())
	}
	for _, target := range p.discovered {
		err = errors.Join(err, target.connection.Close())
	}
	return err
}
