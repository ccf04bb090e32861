package node

import (
	"errors"
	"fmt"
	"net"

	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

// credentials holds nil for what is not configured.
type credentials struct {
	identity *certificates.Identity
	tokens   *auth.Tokens
}

func (c *Config) hasTLS() bool { return c.TLS != certificates.Paths{} }

func (c *Config) loadCredentials() (loaded credentials, err error) {
	if c.hasTLS() {
		if c.TLS.Authority == "" || c.TLS.Certificate == "" || c.TLS.Key == "" {
			return loaded, fmt.Errorf("--tls-ca is %q, --tls-cert is %q and --tls-key is %q, expected all three or none",
				c.TLS.Authority, c.TLS.Certificate, c.TLS.Key)
		}
		if loaded.identity, err = certificates.LoadIdentity(c.TLS, c.Logger); err != nil {
			return loaded, err
		}
	}
	if c.TokensPath != "" {
		loaded.tokens, err = auth.LoadTokens(c.TokensPath, c.Logger)
	}
	return loaded, err
}

// checkExposure refuses to serve other machines without TLS and tokens.
func (c *Config) checkExposure(address *net.TCPAddr) error {
	switch {
	case address.IP.IsLoopback(), c.hasTLS() && c.TokensPath != "":
		return nil
	case c.Insecure:
		c.Logger.Warn("--insecure exposes an address without full protection", "address", address, "tls", c.hasTLS(),
			"tokens", c.TokensPath != "")
		return nil
	default:
		return errors.New("an address other than loopback needs --tls-ca, --tls-cert, --tls-key and --tokens-file " +
			"(`lagbound certs` creates these files), or --insecure")
	}
}
