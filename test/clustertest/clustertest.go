// Package clustertest is the fixture of tests that run node processes. The test
// binary itself acts as the lagbound binary, so nothing is built.
package clustertest

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const (
	// WaitTimeout bounds one wait, with slack for a loaded machine.
	WaitTimeout = time.Minute
	// PollInterval is the time between two checks of an awaited condition.
	PollInterval = 50 * time.Millisecond
)

// RunSubcommand runs the process's arguments as a lagbound command and exits,
// unless they are test flags. TestMain must call it first.
func RunSubcommand() {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
}

// RunCommand runs a lagbound command in this process, with an empty standard input.
func RunCommand(arguments ...string) (status int, stdout, stderr string) {
	var output, errorOutput strings.Builder
	status = cli.Run(arguments, strings.NewReader(""), &output, &errorOutput)
	return status, output.String(), errorOutput.String()
}

// NewCluster returns a cluster in a temporary directory, and starts no node. The
// nodes are killed when the test ends, and a failed test prints their logs.
func NewCluster(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	config.Binary, config.Directory = cmp.Or(config.Binary, os.Args[0]), t.TempDir()
	cluster, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		cluster.Kill()
		for _, node := range cluster.GetNodes() {
			if log, err := os.ReadFile(node.LogPath); err == nil && t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, log)
			}
		}
	})
	return cluster
}

// NewClient returns a client that is closed when the test ends.
func NewClient(t testing.TB, config client.Config) *client.Client {
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

// SendHTTP returns the status and body of the response to one request. An empty
// token sends no Authorization header.
func SendHTTP(
	ctx context.Context, cluster *localcluster.Cluster, method, url, token, body string,
) (status int, responseBody string, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return 0, "", err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := cluster.GetHTTPClient().Do(request)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response.StatusCode, string(content), err
}
