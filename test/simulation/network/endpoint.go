package network

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// windowBytes is the unread data at which a writer blocks.
	windowBytes = 256 << 10
	// keepaliveTimeout is how long a connection outlives a peer that lost power.
	keepaliveTimeout = 30 * time.Second
)

// segment is the data of one Write, or the end of the stream.
type segment struct {
	arrival time.Time
	data    []byte
	err     error
}

// endpoint is one end of a connection.
type endpoint struct {
	host *Host
	port uint16
	peer *endpoint
	// err is set once this end is closed or reset.
	err          error
	inbound      []segment
	inboundBytes int
	delayCount   int

	readable, writable                             signal
	readDeadline, writeDeadline, keepaliveDeadline time.Time
}

func (h *Host) addEndpoint(port uint16) *endpoint {
	e := &endpoint{host: h, port: port, readable: newSignal(), writable: newSignal()}
	h.endpoints = append(h.endpoints, e)
	return e
}

func (e *endpoint) Read(buffer []byte) (int, error) {
	for {
		var arrival time.Time
		if len(e.inbound) > 0 && e.delayCount == 0 && e.peer.host.canReach(e.host) {
			arrival = e.inbound[0].arrival
		}
		switch {
		case e.err != nil:
			return 0, newError("read", e.err)
		case hasPassed(e.readDeadline):
			return 0, newError("read", os.ErrDeadlineExceeded)
		case hasPassed(e.keepaliveDeadline):
			e.shutDown(syscall.ETIMEDOUT, syscall.ECONNRESET)
		case hasPassed(arrival):
			return e.consumeSegments(buffer)
		default:
			e.readable.wait(arrival, e.readDeadline, e.keepaliveDeadline)
		}
	}
}

func (e *endpoint) consumeSegments(buffer []byte) (byteCount int, err error) {
	if err := e.inbound[0].err; errors.Is(err, io.EOF) {
		return 0, err
	} else if err != nil {
		return 0, newError("read", err)
	}
	for byteCount < len(buffer) && len(e.inbound) > 0 && e.inbound[0].err == nil && hasPassed(e.inbound[0].arrival) {
		next := &e.inbound[0]
		copied := copy(buffer[byteCount:], next.data)
		byteCount, next.data = byteCount+copied, next.data[copied:]
		if len(next.data) == 0 {
			e.inbound = e.inbound[1:]
		}
	}
	e.inboundBytes -= byteCount
	e.peer.writable.notify()
	return byteCount, nil
}

func (e *endpoint) Write(data []byte) (int, error) {
	for {
		switch {
		case e.err != nil:
			return 0, newError("write", e.err)
		case hasPassed(e.writeDeadline):
			return 0, newError("write", os.ErrDeadlineExceeded)
		case e.peer.err != nil && e.host.canReach(e.peer.host) && e.peer.host.canReach(e.host):
			return e.writeToClosedPeer(data)
		case e.peer.inboundBytes < windowBytes:
			e.peer.receive(segment{data: slices.Clone(data)})
			return len(data), nil
		}
		e.writable.wait(e.writeDeadline)
	}
}

// writeToClosedPeer succeeds until the reset that answers the first such write has arrived.
func (e *endpoint) writeToClosedPeer(data []byte) (int, error) {
	index := slices.IndexFunc(e.inbound, func(s segment) bool { return errors.Is(s.err, syscall.ECONNRESET) })
	if index < 0 {
		e.receive(segment{err: syscall.ECONNRESET})
	} else if hasPassed(e.inbound[index].arrival) {
		e.shutDown(syscall.ECONNRESET, syscall.ECONNRESET)
		return 0, newError("write", syscall.EPIPE)
	}
	return len(data), nil
}

func (e *endpoint) receive(next segment) {
	next.arrival = time.Now().Add(e.host.network.drawLatency())
	for _, link := range e.peer.host.slowLinks {
		next.arrival = link.carry(&link.outboundIdleAt, next.arrival, len(next.data))
	}
	for _, link := range e.host.slowLinks {
		next.arrival = link.carry(&link.inboundIdleAt, next.arrival, len(next.data))
	}
	e.inbound, e.inboundBytes = append(e.inbound, next), e.inboundBytes+len(next.data)
	if len(e.inbound) == 1 {
		e.readable.notify()
	}
}

// dropSuffix loses some of the latest unread segments.
func (e *endpoint) dropSuffix() { e.inbound = e.inbound[:rand.IntN(len(e.inbound)+1)] }

func (e *endpoint) shutDown(localError, peerError error) {
	if e.err != nil {
		return
	}
	e.err = localError
	e.host.endpoints = slices.DeleteFunc(e.host.endpoints, func(other *endpoint) bool { return other == e })
	e.peer.receive(segment{err: peerError})
	e.readable.notify()
	e.writable.notify()
}

func (e *endpoint) Close() error {
	e.shutDown(net.ErrClosed, io.EOF)
	return nil
}

func (e *endpoint) LocalAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(e.host.address, e.port))
}

func (e *endpoint) RemoteAddr() net.Addr { return e.peer.LocalAddr() }

func (e *endpoint) SetDeadline(deadline time.Time) error {
	return errors.Join(e.SetReadDeadline(deadline), e.SetWriteDeadline(deadline))
}

func (e *endpoint) SetReadDeadline(deadline time.Time) error {
	e.readDeadline = deadline
	e.readable.notify()
	return nil
}

func (e *endpoint) SetWriteDeadline(deadline time.Time) error {
	e.writeDeadline = deadline
	e.writable.notify()
	return nil
}

func hasPassed(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// signal wakes one waiting goroutine, possibly without cause.
type signal struct {
	wakeups chan struct{}
	timer   *time.Timer
}

func newSignal() signal { return signal{make(chan struct{}, 1), time.NewTimer(0)} }

func (s signal) notify() { concurrent.Signal(s.wakeups) }

// wait returns after notify, or at the earliest of the deadlines that are not zero.
func (s signal) wait(deadlines ...time.Time) {
	deadlines = slices.DeleteFunc(deadlines, time.Time.IsZero)
	if len(deadlines) == 0 {
		<-s.wakeups
		return
	}
	s.timer.Reset(time.Until(slices.MinFunc(deadlines, time.Time.Compare)))
	select {
	case <-s.wakeups:
	case <-s.timer.C:
	}
}
