// Package operations tests what an operator does, against real node processes.
package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli"
	"github.com/lagbound/lagbound/internal/localcluster"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

// TestMain lets the test binary act as the lagbound binary.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	os.Exit(m.Run())
}

type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	nodes  []*localcluster.Node
	client *client.Client
}

// newCluster starts no node. A failed test prints the nodes' logs.
func newCluster(t *testing.T, config localcluster.Config) *testCluster {
	config.Binary, config.Directory = os.Args[0], t.TempDir()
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
	return &testCluster{Cluster: cluster, t: t, nodes: cluster.GetNodes(), client: newClient(t, cluster.GetClientConfig())}
}

// startCluster returns an initialized cluster with embeddings of 2 dimensions.
func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	c := newCluster(t, config)
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: uint32(min(config.NodeCount, 3)), Schema: &lagboundv1.Schema{Dimensions: 2}})
	require.NoError(t, err)
	return c
}

func newClient(t *testing.T, config client.Config) *client.Client {
	connection, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, connection.Close()) })
	return connection
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, pollInterval)
}

func readFile(t require.TestingT, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// replaceFile is atomic, as a deployment tool's update is.
func replaceFile(t *testing.T, path, content string) {
	require.NoError(t, os.WriteFile(path+".new", []byte(content), 0o600))
	require.NoError(t, os.Rename(path+".new", path))
}

func waitForLog(t *testing.T, node *localcluster.Node, pattern string) {
	t.Helper()
	waitUntil(t, func(t *assert.CollectT) { require.Regexp(t, pattern, readFile(t, node.LogPath)) })
}

// runCommand returns the exit status, and standard output and error together.
func runCommand(arguments ...string) (int, string) {
	var stdout, stderr strings.Builder
	status := cli.Run(arguments, strings.NewReader(""), &stdout, &stderr)
	return status, stdout.String() + stderr.String()
}

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	status, output := runCommand(arguments...)
	require.Zero(t, status, output)
	return output
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	status, output := runCommand(arguments...)
	require.NotZero(t, status, output)
	require.Contains(t, output, expected)
}

// getToken returns a secure cluster's token of the given role.
func (c *testCluster) getToken(role string) string {
	return strings.TrimSpace(readFile(c.t, c.GetCredentialPath(role+".token")))
}

// sendRequest returns the response's status and body, or 0 and the error.
func (c *testCluster) sendRequest(method, url, token, body string) (int, string) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.GetHTTPClient().Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

// putRecords creates the records PREFIX0, PREFIX1 and so on, whose seller is prefix.
func (c *testCluster) putRecords(prefix string, count int) {
	request := &lagboundv1.WriteRequest{}
	for i := range count {
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint(prefix, i),
			Fields: client.Fields{"seller": client.Keyword(prefix)}, Embedding: []float32{1, float32(i)},
		})
	}
	response, err := c.client.Write(newContext(c.t), request)
	require.NoError(c.t, err)
	for _, result := range response.GetResults() {
		require.Nil(c.t, result.GetError())
	}
}

// requireHealthy waits for 3 live nodes that each serve every shard, and verifies them.
func (c *testCluster) requireHealthy(expectedRecordCount int) {
	c.t.Helper()
	waitUntil(c.t, func(t *assert.CollectT) {
		status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(t, err)
		require.Len(t, status.GetNodes(), 3)
		for _, shard := range status.GetShards() {
			require.Len(t, shard.GetReplicas(), 3)
			for _, replica := range shard.GetReplicas() {
				require.Equal(t, lagboundv1.ReplicaState_REPLICA_STATE_SERVING, replica.GetState(), "%v", status)
			}
		}
	})
	result, err := c.client.Verify(newContext(c.t), &lagboundv1.VerifyRequest{})
	require.NoError(c.t, err)
	require.True(c.t, result.GetConsistent(), "%v", result)
	require.EqualValues(c.t, expectedRecordCount, result.GetRecordCount())
}
