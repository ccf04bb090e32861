// Package network simulates TCP among hosts. It opens no socket. It takes no locks,
// so its callers must run one at a time, as under package scheduler.
package network

import (
	"context"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"
)

const (
	firstEphemeralPort = 32768
	acceptBacklog      = 1024
	// synInterval is the time between attempts to connect to a host that does not answer.
	synInterval = time.Second
)

// Network connects hosts.
type Network struct {
	// Latency is the mean one-way delay.
	Latency time.Duration
	hosts   []*Host
}

// Host is a machine with one address.
type Host struct {
	network   *Network
	address   netip.Addr
	isOff     bool
	dialCount uint16
	listeners []*listener
	endpoints []*endpoint
	// blockCounts holds, by destination, the calls of Block that are in effect.
	blockCounts map[netip.Addr]int
	slowLinks   []*slowLink
}

// AddHost returns a host with the next loopback address.
func (n *Network) AddHost() *Host {
	address := netip.AddrFrom4([4]byte{127, 0, 1, byte(len(n.hosts))})
	host := &Host{network: n, address: address, blockCounts: map[netip.Addr]int{}}
	n.hosts = append(n.hosts, host)
	return host
}

func (n *Network) drawLatency() time.Duration {
	return time.Duration((1 + rand.ExpFloat64()) * float64(n.Latency) / 2)
}

// FormatAddress returns the address of a port of h.
func (h *Host) FormatAddress(port uint16) string { return netip.AddrPortFrom(h.address, port).String() }

func (h *Host) canReach(destination *Host) bool {
	return !destination.isOff && h.blockCounts[destination.address] == 0
}

// Block holds back what h sends to destination, until unblock is called.
func (h *Host) Block(destination *Host) (unblock func()) {
	h.blockCounts[destination.address]++
	return func() {
		h.blockCounts[destination.address]--
		for _, receiver := range destination.endpoints {
			receiver.readable.notify()
		}
	}
}

// DelayConnections holds back what h receives on each of its present connections
// with the given probability, until resume is called.
func (h *Host) DelayConnections(probability float64) (resume func()) {
	delayed := h.sampleEndpoints(probability)
	for _, receiver := range delayed {
		receiver.delayCount++
	}
	return func() {
		for _, receiver := range delayed {
			receiver.delayCount--
			receiver.readable.notify()
		}
	}
}

// ResetConnections aborts each connection of h with the given probability.
func (h *Host) ResetConnections(probability float64) {
	for _, local := range h.sampleEndpoints(probability) {
		local.peer.dropSuffix()
		local.shutDown(syscall.ECONNRESET, syscall.ECONNRESET)
	}
}

func (h *Host) sampleEndpoints(probability float64) []*endpoint {
	return slices.DeleteFunc(slices.Clone(h.endpoints), func(*endpoint) bool { return rand.Float64() >= probability })
}

// CloseSockets does what the kernel does when a process exits.
func (h *Host) CloseSockets() {
	h.listeners = nil
	for _, local := range slices.Clone(h.endpoints) {
		_ = local.Close() // It cannot fail.
	}
}

// PowerOff forgets all sockets without telling their peers. The host is silent until PowerOn.
func (h *Host) PowerOff() {
	for _, local := range h.endpoints {
		local.err = net.ErrClosed
		local.peer.dropSuffix()
		local.peer.keepaliveDeadline = time.Now().Add(keepaliveTimeout)
		local.peer.readable.notify()
	}
	h.isOff, h.listeners, h.endpoints = true, nil, nil
}

// PowerOn undoes PowerOff.
func (h *Host) PowerOn() { h.isOff = false }

// Dial connects to an address of FormatAddress.
func (h *Host) Dial(ctx context.Context, address string) (net.Conn, error) {
	target, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(h.network.hosts, func(host *Host) bool { return host.address == target.Addr() })
	if index < 0 {
		return nil, newError("dial", syscall.EHOSTUNREACH)
	}
	destination := h.network.hosts[index]
	for delay := 2 * h.network.drawLatency(); ; delay = synInterval {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return nil, newError("dial", ctx.Err())
		}
		if h.canReach(destination) && destination.canReach(h) {
			return h.connect(destination, target)
		}
	}
}

func (h *Host) connect(destination *Host, target netip.AddrPort) (net.Conn, error) {
	index := slices.IndexFunc(destination.listeners, func(l *listener) bool { return l.address.Port == int(target.Port()) })
	if index < 0 || len(destination.listeners[index].backlog) == acceptBacklog {
		return nil, newError("dial", syscall.ECONNREFUSED)
	}
	h.dialCount++
	local, remote := h.addEndpoint(firstEphemeralPort|h.dialCount), destination.addEndpoint(target.Port())
	local.peer, remote.peer = remote, local
	destination.listeners[index].backlog <- remote
	return local, nil
}

func newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: "tcp", Err: cause}
}

type listener struct {
	host    *Host
	address *net.TCPAddr
	backlog chan *endpoint
}

// Listen accepts the connections to the port of address.
func (h *Host) Listen(address *net.TCPAddr) (net.Listener, error) {
	l := &listener{host: h, address: address, backlog: make(chan *endpoint, acceptBacklog)}
	h.listeners = append(h.listeners, l)
	return l, nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	if accepted, isOpen := <-l.backlog; isOpen {
		return accepted, nil
	}
	return nil, newError("accept", net.ErrClosed)
}

func (l *listener) Close() error {
	index := slices.Index(l.host.listeners, l)
	if index < 0 {
		return newError("close", net.ErrClosed)
	}
	l.host.listeners = slices.Delete(l.host.listeners, index, index+1)
	close(l.backlog)
	for pending := range l.backlog {
		pending.shutDown(net.ErrClosed, syscall.ECONNRESET)
	}
	return nil
}
