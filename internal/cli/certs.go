package cli

import (
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/frontend/auth"
	"github.com/lagbound/lagbound/internal/frontend/certificates"
)

type certsCommand struct {
	Nodes []string `arg:"" name:"name[=host,...]" help:"A node's name, and the DNS names and IP addresses at which clients reach it (default: the name)."`
	Dir   string   `default:"lagbound-certs" help:"Directory of the CA and the new files. Without a CA, it gets one and a token for each role."`
	Days  uint16   `default:"365" help:"Lifetime of the node certificates."`
}

func (c *certsCommand) Run(streams *streams) error {
	var subjects []certificates.Subject
	for _, argument := range c.Nodes {
		name, hosts, hasHosts := strings.Cut(argument, "=")
		if !hasHosts {
			hosts = name
		}
		subjects = append(subjects, certificates.Subject{Name: name, Hosts: splitAddresses(hosts)})
	}
	paths, err := certificates.Issue(c.Dir, subjects, time.Duration(c.Days)*24*time.Hour)
	if err != nil {
		return err
	}
	getPath := func(name string) string { return filepath.Join(c.Dir, name) }
	name, authority := subjects[0].Name, getPath(certificates.AuthorityFile)
	_, err = fmt.Fprintf(streams.stdout,
		"Created:\n  %s\n\nFlags of node %s:\n  %s\nFlags of a client:\n  %s\n\nNo node or client needs %s. Keep it offline.\n",
		strings.Join(paths, "\n  "), name,
		formatCommand("--tls-ca", authority, "--tls-cert", getPath(name+certificates.CertificateSuffix),
			"--tls-key", getPath(name+certificates.KeySuffix), "--tokens-file", getPath(certificates.TokensFile)),
		formatCommand("--tls-ca", authority, "--token-file", getPath(auth.Admin.String()+certificates.TokenSuffix)),
		getPath(certificates.AuthorityKeyFile))
	return err
}
