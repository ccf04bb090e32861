package localcluster

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

const certificateLifetime = 365 * 24 * time.Hour

// GetCredentialPath returns the path of a secure cluster's file, such as "ca.crt".
func (c *Cluster) GetCredentialPath(name string) string {
	return filepath.Join(c.config.Directory, "credentials", name)
}

// GetClientConfig returns the endpoints, with the CA and the admin token of a secure cluster.
func (c *Cluster) GetClientConfig() client.Config {
	return client.Config{Endpoints: c.GetEndpoints(), TLS: c.clientTLS, Token: c.adminToken}
}

// GetHTTPClient returns a client that trusts a secure cluster's CA.
func (c *Cluster) GetHTTPClient() *http.Client { return c.httpClient }

// GetURL returns the URL of a path on the node's HTTP port.
func (n *Node) GetURL(path string) string {
	if n.cluster.config.Secure {
		return "https://" + n.HTTPAddress + path
	}
	return "http://" + n.HTTPAddress + path
}

// issueCredentials returns the arguments that secure the named node.
func (c *Cluster) issueCredentials(name string) ([]string, error) {
	certificatePath := c.GetCredentialPath(name + certificates.CertificateSuffix)
	_, err := os.Stat(certificatePath)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = certificates.Issue(c.GetCredentialPath(""), []certificates.Subject{{Name: name}}, certificateLifetime)
	}
	return []string{
		"--tls-ca", c.GetCredentialPath(certificates.AuthorityFile), "--tokens-file", c.GetCredentialPath(certificates.TokensFile),
		"--tls-cert", certificatePath, "--tls-key", c.GetCredentialPath(name + certificates.KeySuffix),
	}, err
}

func (c *Cluster) loadClientCredentials() error {
	token, err := os.ReadFile(c.GetCredentialPath(auth.Admin.String() + certificates.TokenSuffix))
	if err != nil {
		return err
	}
	c.adminToken = strings.TrimSpace(string(token))
	c.clientTLS, err = certificates.NewClientConfig(c.GetCredentialPath(certificates.AuthorityFile))
	c.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: c.clientTLS.Clone()}}
	return err
}
