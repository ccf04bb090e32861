// Package certificates issues a cluster's credentials, and turns them into TLS
// configurations that follow changes to their files.
package certificates

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/frontend/auth"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// The names of files in a credentials directory.
const (
	AuthorityFile    = "ca.crt"
	AuthorityKeyFile = "ca.key"
	TokensFile       = "tokens"

	CertificateSuffix = ".crt"
	KeySuffix         = ".key"
	// TokenSuffix follows a role's name, for a file that holds one token.
	TokenSuffix = ".token"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// maxClockSkew is how long before its creation a certificate is valid.
	maxClockSkew = time.Hour

	secretMode fs.FileMode = 0o600
	publicMode fs.FileMode = 0o644
)

var (
	namePattern     = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)
	hostnamePattern = regexp.MustCompile(`^(\*\.)?[A-Za-z0-9_-]+(\.[A-Za-z0-9_-]+)*$`)
)

// Subject names a node certificate.
type Subject struct {
	Name string
	// Hosts are the DNS names and IP addresses at which clients reach the node.
	// The loopback addresses are always added.
	Hosts []string
}

type file struct {
	name    string
	content []byte
	mode    fs.FileMode
}

// Issue writes a certificate and key for each subject to directory, and returns
// the paths that it created. A directory without a CA first gets one, with a
// token for each role. If any of the files exists, Issue writes none.
func Issue(directory string, subjects []Subject, lifetime time.Duration) ([]string, error) {
	authority, files, err := openAuthority(directory)
	if err != nil {
		return nil, err
	}
	for _, subject := range subjects {
		template, err := newNodeTemplate(subject, lifetime)
		if err != nil {
			return nil, err
		}
		if expiry := authority.Leaf.NotAfter; template.NotAfter.After(expiry) {
			return nil, fmt.Errorf("a lifetime of %s ends after the CA expires, on %s", lifetime, expiry.Format(time.DateOnly))
		}
		_, pair, err := createCertificate(subject.Name, template, authority)
		if err != nil {
			return nil, err
		}
		files = append(files, pair...)
	}
	return createFiles(directory, files)
}

// openAuthority loads the directory's CA, or returns a new one with the files to write.
func openAuthority(directory string) (*tls.Certificate, []file, error) {
	certificatePath := filepath.Join(directory, AuthorityFile)
	if _, err := os.Stat(certificatePath); !errors.Is(err, fs.ErrNotExist) {
		authority, err := tls.LoadX509KeyPair(certificatePath, filepath.Join(directory, AuthorityKeyFile))
		if err != nil {
			return nil, nil, fmt.Errorf("load the CA in %s: %w", directory, err)
		}
		return &authority, nil, nil
	}
	authority, files, err := createCertificate("ca", &x509.Certificate{
		// The random suffix distinguishes the CAs of two clusters in error messages.
		Subject:   pkix.Name{CommonName: "Lagbound CA " + rand.Text()[:8]},
		NotBefore: time.Now().Add(-maxClockSkew), NotAfter: time.Now().Add(authorityLifetime),
		KeyUsage: x509.KeyUsageCertSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true,
	}, nil)
	return authority, append(files, generateTokens()...), err
}

func generateTokens() (files []file) {
	table := []byte("# ROLE TOKEN. Nodes apply a change to this file within a second.\n")
	for _, role := range []auth.Role{auth.Read, auth.Write, auth.Admin} {
		token := rand.Text()
		table = fmt.Appendf(table, "%s %s\n", role, token)
		files = append(files, file{role.String() + TokenSuffix, []byte(token + "\n"), secretMode})
	}
	return append(files, file{TokensFile, table, secretMode})
}

func newNodeTemplate(subject Subject, lifetime time.Duration) (*x509.Certificate, error) {
	if !namePattern.MatchString(subject.Name) || subject.Name == "ca" {
		return nil, fmt.Errorf(
			`name is %q, expected up to 63 letters, digits, dots, hyphens and underscores, other than "ca"`, subject.Name)
	}
	if lifetime <= 0 {
		return nil, fmt.Errorf("lifetime is %s, expected a positive duration", lifetime)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: subject.Name},
		NotBefore: time.Now().Add(-maxClockSkew), NotAfter: time.Now().Add(lifetime),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: nodeUsages, BasicConstraintsValid: true,
	}
	for _, host := range slices.Concat(subject.Hosts, []string{"localhost", "127.0.0.1", "::1"}) {
		switch address := net.ParseIP(host); {
		case address != nil:
			template.IPAddresses = append(template.IPAddresses, address)
		case hostnamePattern.MatchString(host):
			template.DNSNames = append(template.DNSNames, host)
		default:
			return nil, fmt.Errorf("host of %s is %q, expected a DNS name or an IP address without a port", subject.Name, host)
		}
	}
	return template, nil
}

// createCertificate signs template for a new key. A nil authority makes it self-signed.
func createCertificate(
	name string, template *x509.Certificate, authority *tls.Certificate,
) (*tls.Certificate, []file, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	return &pair, []file{{name + CertificateSuffix, certificatePEM, publicMode}, {name + KeySuffix, keyPEM, secretMode}}, err
}

// createFiles creates all of files or none.
func createFiles(directory string, files []file) (paths []string, err error) {
	if err := safefile.CreateDirectory(vfs.Default, directory); err != nil {
		return nil, err
	}
	for _, next := range files {
		path := filepath.Join(directory, next.name)
		output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, next.mode)
		if err == nil {
			paths = append(paths, path)
			_, err = output.Write(next.content)
			err = errors.Join(err, output.Sync(), output.Close())
		} else if errors.Is(err, fs.ErrExist) {
			err = fmt.Errorf("%s exists and is never overwritten; move it away to issue a new one", path)
		}
		if err != nil {
			for _, created := range paths {
				err = errors.Join(err, os.Remove(created))
			}
			return nil, err
		}
	}
	return paths, safefile.SyncDirectory(vfs.Default, directory)
}
