package node

import (
	"cmp"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/certificates"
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
	// TLS secures all three addresses, unless it is zero.
	TLS certificates.Paths
	// TokensPath names the file of clients' tokens. Without it every request is allowed.
	TokensPath string
	// Insecure allows addresses other than loopback without credentials.
	Insecure bool
	// ReplaceAfter is how long a node stays down before its replicas are re-created.
	ReplaceAfter time.Duration
	// The change feed keeps changes for ChangeRetention, up to about ChangeRetentionBytes.
	ChangeRetention      time.Duration
	ChangeRetentionBytes int64
	// ShutdownDelay is how long a node that is shutting down serves while it is not ready.
	ShutdownDelay time.Duration
	// Version is the program's, for logs and metrics.
	Version string
	Logger  *slog.Logger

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
	if err := c.checkExposure(resolved); err != nil {
		return nil, err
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
	peer := cmp.Or(c.AdvertisePeerAddress, formatAddress(c.PeerAddress, sockets.peer, ""))
	host, _, err := net.SplitHostPort(peer)
	if err != nil {
		return addresses{}, fmt.Errorf("--advertise-peer-addr: %w", err)
	}
	if host == "" || net.ParseIP(host).IsUnspecified() {
		return addresses{}, fmt.Errorf("other nodes cannot connect to %s; set --advertise-peer-addr to this machine's address", peer)
	}
	return addresses{http: formatAddress(c.HTTPAddress, sockets.http, host), grpc: formatAddress(c.GRPCAddress, sockets.grpc, host), peer: peer}, nil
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
