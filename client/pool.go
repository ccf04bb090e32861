package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// keepaliveInterval is the shortest that gRPC allows.
	keepaliveInterval = 10 * time.Second
	// discoveredEndpointTTL exceeds MaxWriteTimeout, so closing an expired endpoint interrupts no write.
	discoveredEndpointTTL = 2 * MaxWriteTimeout
	windowBytes           = 4 << 20
)

// endpointPool owns the configured endpoints and those that routes name.
type endpointPool struct {
	config      Config
	dialOptions []grpc.DialOption
	configured  []*endpoint
	binding     clusterBinding
	rotation    atomic.Uint64
	isClosed    atomic.Bool

	mutex      sync.Mutex
	discovered map[string]*endpoint
}

func newEndpointPool(config Config) (*endpointPool, error) {
	pool := &endpointPool{config: config, dialOptions: buildDialOptions(config), discovered: map[string]*endpoint{}}
	pool.binding.configuredAddresses = slices.Clone(config.Endpoints)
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
		grpc.WithUserAgent(fmt.Sprint("lagbound-record-format/", lagboundv1.RecordFormat)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{
				BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond,
			},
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
	target := &endpoint{address: address, readSlots: make(chan struct{}, record.MaxCallsPerConnection)}
	interceptors := grpc.WithChainUnaryInterceptor(target.sendCallStart, p.binding.newInterceptor(target))
	options := append(slices.Clip(p.dialOptions), interceptors)
	var connections [2]*grpc.ClientConn
	for i := range connections {
		connection, err := grpc.NewClient("passthrough:///"+address, options...)
		if err != nil {
			return nil, fmt.Errorf("endpoint %q: %w", address, err)
		}
		connections[i] = connection
	}
	target.connection, target.readConnection = connections[0], connections[1]
	return target, nil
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
			_ = target.close() // Fails only if already closed.
			delete(p.discovered, address)
		}
	}
}

// findHealthy returns a healthy endpoint other than excluded with room for kind, or nil. It rotates
// over the configured endpoints, and falls back to the discovered ones, and then to a slow one.
func (p *endpointPool) findHealthy(kind callKind, excluded *endpoint) *endpoint {
	target, skippedCount := p.findHealthyFrom(p.rotation.Add(1), kind, excluded)
	p.rotation.Add(skippedCount)
	return target
}

// findHealthyFrom is findHealthy that begins at the configured endpoint with the index start, modulo their number.
func (p *endpointPool) findHealthyFrom(start uint64, kind callKind, excluded *endpoint) (_ *endpoint, skippedCount uint64) {
	isEligible := func(target *endpoint) bool { return target != excluded && target.hasRoom(kind) }
	for offset := range uint64(len(p.configured)) {
		if target := p.configured[(start+offset)%uint64(len(p.configured))]; isEligible(target) && target.checkHealth() {
			return target, offset
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, target := range p.discovered {
		if isEligible(target) && target.checkHealth() {
			return target, 0
		}
	}
	for _, target := range p.configured {
		if isEligible(target) && !target.isDown.Load() {
			return target, 0
		}
	}
	return nil, 0
}

// selectEndpoint returns the best endpoint for an attempt, preferring any but previous.
func (p *endpointPool) selectEndpoint(kind callKind, previous *endpoint) *endpoint {
	if target := p.findHealthy(kind, previous); target != nil {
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
		err = errors.Join(err, target.close())
	}
	for _, target := range p.discovered {
		err = errors.Join(err, target.close())
	}
	return err
}
