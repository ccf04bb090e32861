package cli

import (
	"crypto/tls"
	"fmt"
	"os"
	"strings"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

// tokenVariable has no flag, since other users can read a command line.
const tokenVariable = "LAGBOUND_TOKEN"

// credentialFlags secure a client's connections.
type credentialFlags struct {
	TLSCA     string `group:"Connection" name:"tls-ca" placeholder:"FILE" help:"Use TLS, and trust the CAs in this PEM file."`
	TLS       bool   `group:"Connection" name:"tls" help:"Use TLS, and without --tls-ca trust the system's CAs."`
	TokenFile string `group:"Connection" placeholder:"FILE" help:"File that holds a bearer token (default: the value of LAGBOUND_TOKEN)."`
	Insecure  bool   `group:"Connection" help:"Allow sending a token without TLS to an address other than loopback."`
}

func (f *credentialFlags) addCredentials(config *client.Config) (err error) {
	if f.TLSCA != "" {
		if config.TLS, err = certificates.NewClientConfig(f.TLSCA); err != nil {
			return fmt.Errorf("--tls-ca: %w", err)
		}
	} else if f.TLS {
		config.TLS = &tls.Config{MinVersion: tls.VersionTLS12}
	}
	config.Insecure = f.Insecure
	config.Token, err = f.readToken()
	return err
}

// readToken never quotes the file in an error, since it holds secrets.
func (f *credentialFlags) readToken() (string, error) {
	if f.TokenFile == "" {
		return strings.TrimSpace(os.Getenv(tokenVariable)), nil
	}
	content, err := os.ReadFile(f.TokenFile)
	if err != nil {
		return "", fmt.Errorf("--token-file: %w", err)
	}
	words := strings.Fields(strings.TrimPrefix(string(content), "\ufeff"))
	if len(words) != 1 {
		return "", fmt.Errorf(
			"--token-file %s has %d words, expected one token, as in the admin.token that `lagbound certs` creates",
			f.TokenFile, len(words))
	}
	return words[0], nil
}
