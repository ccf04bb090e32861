package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// issueIdentity returns a node's identity, and the CA that signed it.
func issueIdentity(t *testing.T) (*Identity, *tls.Certificate) {
	directory := t.TempDir()
	_, err := Issue(directory, []Subject{{Name: "n1"}}, time.Hour)
	require.NoError(t, err)
	identity, err := LoadIdentity(Paths{
		Authority: filepath.Join(directory, AuthorityFile), Certificate: filepath.Join(directory, "n1.crt"),
		Key: filepath.Join(directory, "n1.key"),
	}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	authority, _, err := openAuthority(directory)
	require.NoError(t, err)
	return identity, authority
}

// runHandshake returns the result at each end.
func runHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) (serverError, clientError error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientSocket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := listener.Accept()
	require.NoError(t, err)
	defer serverSocket.Close()
	clientErrors := make(chan error)
	go func() { clientErrors <- tls.Client(clientSocket, clientConfig).Handshake() }()
	serverError = tls.Server(serverSocket, serverConfig).Handshake()
	return serverError, <-clientErrors
}

func TestBothPeersRequireNodeCertificate(t *testing.T) {
	identity, authority := issueIdentity(t)
	_, otherAuthority := issueIdentity(t)
	for name, test := range map[string]struct {
		authority     *tls.Certificate
		usages        []x509.ExtKeyUsage
		lifetime      time.Duration
		expectedError string
	}{
		"node":            {authority, nodeUsages, time.Hour, ""},
		"client":          {authority, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}, time.Hour, "incompatible key usage"},
		"web server":      {authority, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}, time.Hour, "incompatible key usage"},
		"no usage":        {authority, nil, time.Hour, "extended key usage"},
		"expired":         {authority, nodeUsages, -time.Minute, "expired"},
		"another cluster": {otherAuthority, nodeUsages, time.Hour, "unknown authority"},
	} {
		t.Run(name, func(t *testing.T) {
			template, err := newNodeTemplate(Subject{Name: "n2"}, time.Hour)
			require.NoError(t, err)
			template.ExtKeyUsage, template.NotAfter = test.usages, time.Now().Add(test.lifetime)
			certificate, _, err := createCertificate("n2", template, test.authority)
			require.NoError(t, err)
			// The other end accepts anything, so each result is the node's own decision.
			other := &tls.Config{Certificates: []tls.Certificate{*certificate}, InsecureSkipVerify: true}
			asServer, _ := runHandshake(t, identity.NewPeerConfig(), other)
			_, asClient := runHandshake(t, other, identity.NewPeerConfig())
			for _, result := range []error{asServer, asClient} {
				if test.expectedError == "" {
					require.NoError(t, result)
				} else {
					require.ErrorContains(t, result, test.expectedError)
				}
			}
		})
	}
}
