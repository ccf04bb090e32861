package certificates

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// nodeUsages are all required of a node's certificate, so that a certificate
// issued to a client or to a web server cannot act as a peer.
var nodeUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}

// Paths locates a node's PEM files. Authority may hold several CA certificates.
type Paths struct{ Authority, Certificate, Key string }

// Identity is a node's certificate and the CAs that it trusts. A change to the
// files applies to the handshakes that begin a second later. While the files are
// unreadable, hung or inconsistent, their previous contents stay in effect. It is safe
// for concurrent use, and a nil *Identity returns nil configurations.
type Identity struct {
	load   func() (*material, error)
	logger *slog.Logger

	mutex   sync.Mutex
	current *material
	// loadedAt is when the last reload began, and reloaded, unless it is nil, is closed when that ends.
	loadedAt    time.Time
	reloaded    chan struct{}
	lastFailure string
}

// material is immutable.
type material struct {
	certificate tls.Certificate
	roots       *x509.CertPool
	// expiry is the earliest in the certificate's chain.
	expiry time.Time
}

// LoadIdentity fails unless the files hold a node certificate that is valid now.
func LoadIdentity(paths Paths, logger *slog.Logger) (*Identity, error) {
	load := func() (*material, error) { return loadMaterial(paths) }
	current, err := load()
	if err != nil {
		return nil, err
	}
	return &Identity{load: load, logger: logger, current: current, loadedAt: time.Now()}, nil
}

// NewClientConfig returns the configuration of a client that trusts only the
// CAs in the PEM file at path.
func NewClientConfig(path string) (*tls.Config, error) {
	roots, err := loadRoots(path)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, nil
}

func loadRoots(path string) (*x509.CertPool, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("%s has no PEM certificate", path)
	}
	return roots, nil
}

func loadMaterial(paths Paths) (loaded *material, err error) {
	loaded = &material{}
	if loaded.roots, err = loadRoots(paths.Authority); err != nil {
		return nil, err
	}
	if loaded.certificate, err = tls.LoadX509KeyPair(paths.Certificate, paths.Key); err != nil {
		return nil, fmt.Errorf("certificate %s with key %s: %w", paths.Certificate, paths.Key, err)
	}
	chain := make([]*x509.Certificate, len(loaded.certificate.Certificate))
	for i, encoded := range loaded.certificate.Certificate {
		if chain[i], err = x509.ParseCertificate(encoded); err != nil {
			return nil, fmt.Errorf("certificate %s: %w", paths.Certificate, err)
		}
	}
	if loaded.expiry, err = verifyNode(chain, loaded.roots); err != nil {
		return nil, fmt.Errorf("certificate %s with CA %s: %w", paths.Certificate, paths.Authority, err)
	}
	return loaded, nil
}

// verifyNode returns the time until which chain is valid as a node's.
func verifyNode(chain []*x509.Certificate, roots *x509.CertPool) (expiry time.Time, err error) {
	if len(chain) == 0 {
		return expiry, errors.New("the peer presented no certificate")
	}
	if len(chain[0].ExtKeyUsage) == 0 {
		// Package x509 would take this to allow every usage.
		return expiry, fmt.Errorf("%q has no extended key usage, expected serverAuth and clientAuth", chain[0].Subject.CommonName)
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	expiry = chain[0].NotAfter
	for _, usage := range nodeUsages {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		verified, err := chain[0].Verify(options)
		if err != nil {
			return expiry, fmt.Errorf("%q, issued by %q, is not a node certificate of this cluster: %w",
				chain[0].Subject.CommonName, chain[0].Issuer.CommonName, err)
		}
		for _, certificate := range verified[0] {
			if certificate.NotAfter.Before(expiry) {
				expiry = certificate.NotAfter
			}
		}
	}
	return expiry, nil
}

// GetExpiry returns when the node's certificate or its CA expires.
func (i *Identity) GetExpiry() time.Time { return i.getMaterial().expiry }

// NewServerConfig returns the configuration of a listener for clients, which
// authenticate with tokens.
func (i *Identity) NewServerConfig() *tls.Config {
	if i == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &i.getMaterial().certificate, nil },
	}
}

// NewPeerConfig returns the configuration of both ends of a connection between
// nodes. Each end requires a node certificate from a trusted CA. Host names are
// not compared: nodes trust each other equally, may change their addresses, and
// name the recipient's node ID in every call.
func (i *Identity) NewPeerConfig() *tls.Config {
	config := i.NewServerConfig()
	if config == nil {
		return nil
	}
	config.MinVersion, config.SessionTicketsDisabled = tls.VersionTLS13, true
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return &i.getMaterial().certificate, nil
	}
	// VerifyConnection replaces the built-in verification, whose CAs cannot be reloaded.
	config.ClientAuth, config.InsecureSkipVerify = tls.RequireAnyClientCert, true
	config.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := verifyNode(state.PeerCertificates, i.getMaterial().roots)
		return err
	}
	return config
}
