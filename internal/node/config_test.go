package node

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

// boundListener has an address and no socket.
type boundListener struct {
	net.Listener
	address *net.TCPAddr
}

func (l boundListener) Addr() net.Addr { return l.address }

func TestAdvertisedAddressesKeepHostNames(t *testing.T) {
	config := Config{HTTPAddress: ":0", GRPCAddress: "clients.example.com:0", PeerAddress: "db1.example.com:0"}
	ip := net.ParseIP("192.0.2.1")
	sockets := listeners{
		http: boundListener{address: &net.TCPAddr{IP: net.IPv6zero, Port: 1}},
		grpc: boundListener{address: &net.TCPAddr{IP: ip, Port: 2}},
		peer: boundListener{address: &net.TCPAddr{IP: ip, Port: 3}},
	}
	actual, err := config.getAddresses(sockets)
	require.NoError(t, err)
	require.Equal(t, addresses{http: "db1.example.com:1", grpc: "clients.example.com:2", peer: "db1.example.com:3"}, actual)

	config.PeerAddress, sockets.peer = ":0", sockets.http
	_, err = config.getAddresses(sockets)
	require.ErrorContains(t, err, "--advertise-peer-addr")
}

func TestExposedAddressIsAllowedWithCredentialsOrInsecure(t *testing.T) {
	address, paths := &net.TCPAddr{IP: net.ParseIP("192.0.2.1")}, certificates.Paths{
		Authority: "ca.crt", Certificate: "n1.crt", Key: "n1.key",
	}
	require.Error(t, (&Config{}).checkExposure(address))
	require.NoError(t, (&Config{TLS: paths, TokensPath: "tokens"}).checkExposure(address))
	require.NoError(t, (&Config{Insecure: true, Logger: slog.New(slog.DiscardHandler)}).checkExposure(address))
}
