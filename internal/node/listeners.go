package node

import (
	"cmp"
	"fmt"
	"net"
	"time"
)

// listeners are a node's three sockets.
type listeners struct {
	http, grpc, peer net.Listener
	boundAt          time.Time
}

func (c *Config) listen() (sockets listeners, err error) {
	sockets.boundAt = time.Now()
	for _, socket := range []struct {
		flag, address string
		listener      *net.Listener
	}{
		{"--http-addr", c.HTTPAddress, &sockets.http},
		{"--grpc-addr", c.GRPCAddress, &sockets.grpc},
		{"--peer-addr", c.PeerAddress, &sockets.peer},
	} {
		if *socket.listener, err = c.listenOn(socket.address); err != nil {
			sockets.close()
			return listeners{}, fmt.Errorf("%s %s: %w", socket.flag, socket.address, err)
		}
	}
	return sockets, nil
}

func (c *Config) listenOn(address string) (net.Listener, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	if err := c.checkExposure(resolved); err != nil {
		return nil, err
	}
	if c.Listen != nil {
		return c.Listen(resolved)
	}
	return net.Listen("tcp", resolved.String())
}

// close ignores errors, because the servers close the listeners that they serve.
func (l listeners) close() {
	for _, listener := range []net.Listener{l.http, l.grpc, l.peer} {
		if listener != nil {
			_ = listener.Close()
		}
	}
}

// rejectConnections closes each connection to a TCP listener until stop is called.
func rejectConnections(listener net.Listener) (stop func()) {
	socket, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return func() {}
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for connection, err := socket.Accept(); err == nil; connection, err = socket.Accept() {
			_ = connection.Close() // Nothing was sent on it.
		}
	}()
	// SetDeadline fails only on a closed socket, whose Accept fails too.
	return func() {
		_ = socket.SetDeadline(time.Now())
		<-stopped
		_ = socket.SetDeadline(time.Time{})
	}
}

// addresses are those at which other machines reach a node.
type addresses struct{ http, grpc, peer string }

// getAddresses gives a wildcard listener the host of the advertised peer address.
func (c *Config) getAddresses(sockets listeners) (addresses, error) {
	peer := cmp.Or(c.AdvertisePeerAddress, formatAddress(c.PeerAddress, sockets.peer, ""))
	host, _, err := net.SplitHostPort(peer)
	if err != nil {
		return addresses{}, fmt.Errorf("--advertise-peer-addr: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return addresses{},
			fmt.Errorf("other nodes cannot connect to %s; set --advertise-peer-addr to this machine's address", peer)
	}
	return addresses{
		http: formatAddress(c.HTTPAddress, sockets.http, host), grpc: formatAddress(c.GRPCAddress, sockets.grpc, host), peer: peer,
	}, nil
}

// formatAddress keeps a configured host name, which is what a certificate lists.
func formatAddress(configured string, listener net.Listener, wildcardHost string) string {
	bound := listener.Addr().(*net.TCPAddr)
	host, _, err := net.SplitHostPort(configured)
	if err != nil || bound.IP.IsUnspecified() {
		host = cmp.Or(wildcardHost, bound.IP.String())
	}
	return net.JoinHostPort(host, fmt.Sprint(bound.Port))
}
