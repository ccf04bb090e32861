package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Config configures Run.
type Config struct {
	Name, Zone    string
	DataDirectory string
	MemoryLimit   int64

	HTTPAddress, GRPCAddress, PeerAddress string
	// AdvertisePeerAddress defaults to PeerAddress.
	AdvertisePeerAddress string
	Join                 []string
	// Insecure allows addresses other than loopback without credentials.
	Insecure bool
	// ReplaceAfter is how long a node stays down before its replicas are re-created.
	ReplaceAfter time.Duration
	Logger       *slog.Logger

	// FS replaces the operating system's file system, for tests. The process-wide
	// memory limit is then left alone, since the process may hold several nodes.
	FS vfs.FS
}

// listeners are a node's three sockets.
type listeners struct{ http, grpc, peer net.Listener }

func (c *Config) listen() (sockets listeners, err error) {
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
	if !resolved.IP.IsLoopback() && !c.Insecure {
		return nil, errors.New("the address is not a loopback address, so it needs --insecure")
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

// addresses are those at which other machines reach a node.
type addresses struct{ http, grpc, peer string }

// getAddresses gives a wildcard listener the host of the advertised peer address.
func (c *Config) getAddresses(sockets listeners) (addresses, error) {
	peer := c.AdvertisePeerAddress
	if peer == "" {
		peer = sockets.peer.Addr().String()
	}
	host, _, err := net.SplitHostPort(peer)
	if err != nil {
		return addresses{}, fmt.Errorf("--advertise-peer-addr: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return addresses{}, fmt.Errorf("other nodes cannot connect to %s; set --advertise-peer-addr to this machine's address", peer)
	}
	advertise := func(listener net.Listener) string {
		if address := listener.Addr().(*net.TCPAddr); address.IP.IsUnspecified() {
			return net.JoinHostPort(host, fmt.Sprint(address.Port))
		}
		return listener.Addr().String()
	}
	return addresses{http: advertise(sockets.http), grpc: advertise(sockets.grpc), peer: peer}, nil
}
