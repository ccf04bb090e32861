// Package operations tests what an operator does, against real node processes.
package operations

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestMain(m *testing.M) {
	clustertest.RunSubcommand()
	testtier.RequireIntegrationPackage()
	os.Exit(m.Run())
}

type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	nodes  []*localcluster.Node
	client *client.Client
}

// newCluster starts no node.
func newCluster(t *testing.T, config localcluster.Config) *testCluster {
	cluster := clustertest.NewCluster(t, config)
	return &testCluster{
		Cluster: cluster, t: t, nodes: cluster.GetNodes(), client: clustertest.NewClient(t, cluster.GetClientConfig()),
	}
}

// startCluster returns an initialized cluster with embeddings of 2 dimensions.
func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	c := newCluster(t, config)
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{
		Replicas: uint32(min(config.NodeCount, 3)), Schema: &lagboundv1.Schema{Dimensions: 2},
	})
	require.NoError(t, err)
	return c
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.WaitTimeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, check func(*assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, clustertest.WaitTimeout, clustertest.PollInterval)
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
	status, stdout, stderr := clustertest.RunCommand(arguments...)
	return status, stdout + stderr
}

// addConnectTimeout lets a command outlast a stall of its endpoint on a busy machine.
func addConnectTimeout(arguments ...string) []string {
	if index := slices.Index(arguments, "--endpoints"); index >= 0 {
		return slices.Insert(slices.Clone(arguments), index, "--connect-timeout", clustertest.WaitTimeout.String())
	}
	return arguments
}

func requireSuccess(t *testing.T, arguments ...string) string {
	t.Helper()
	status, output := runCommand(addConnectTimeout(arguments...)...)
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
	status, response, err := clustertest.SendHTTP(c.t.Context(), c.Cluster, method, url, token, body)
	if err != nil {
		return 0, err.Error()
	}
	return status, response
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
	c.writeAll(request)
}

// writeAll requires that every operation succeeds.
func (c *testCluster) writeAll(request *lagboundv1.WriteRequest) {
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
