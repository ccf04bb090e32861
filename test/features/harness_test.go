// Package features_test tests backups, the change feed and schema changes on
// clusters of node processes, through the command line, gRPC and HTTP.
package features_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

const dimensions = 4

func TestMain(m *testing.M) {
	failpoint.ForwardsEveryQuery = os.Getenv(forwardingVariable) != ""
	clustertest.RunSubcommand()
	testtier.RequireIntegrationPackage()
	os.Exit(m.Run())
}

type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Client
}

// startNodes returns nodes that are in no cluster yet.
func startNodes(t *testing.T, config localcluster.Config) *testCluster {
	nodes := clustertest.NewCluster(t, config)
	require.NoError(t, nodes.StartNodes())
	clientConfig := nodes.GetClientConfig()
	clientConfig.Timeout = clustertest.WaitTimeout
	return &testCluster{Cluster: nodes, t: t, client: clustertest.NewClient(t, clientConfig)}
}

func startCluster(t *testing.T, config localcluster.Config, shardCount uint32) *testCluster {
	c := startNodes(t, config)
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{
		Schema: &lagboundv1.Schema{Dimensions: dimensions}, Shards: shardCount, Replicas: uint32(min(config.NodeCount, 3)),
	})
	require.NoError(t, err)
	return c
}

// runCommand returns the standard output and error of a command whose arguments
// contain no spaces.
func runCommand(commandLine string) (status int, stdout, stderr string) {
	return clustertest.RunCommand(strings.Fields(commandLine)...)
}

func (c *testCluster) addFlags(commandLine string) string {
	return commandLine + " --timeout 1m --connect-timeout 1m --endpoints " + strings.Join(c.GetEndpoints(), ",")
}

func (c *testCluster) requireSuccess(commandLine string) string {
	c.t.Helper()
	status, stdout, stderr := runCommand(c.addFlags(commandLine))
	require.Zero(c.t, status, "%s: %s", commandLine, stderr)
	return stdout
}

func (c *testCluster) requireFailure(commandLine, expectedMessage string) {
	c.t.Helper()
	status, stdout, stderr := runCommand(c.addFlags(commandLine))
	require.Equal(c.t, 1, status, "%s: %s%s", commandLine, stdout, stderr)
	require.Contains(c.t, stderr, expectedMessage)
}

func (c *testCluster) sendHTTP(method, path, body string) (status int, response string) {
	status, response, err := clustertest.SendHTTP(c.t.Context(), c.Cluster, method, c.GetNodes()[0].GetURL(path), "", body)
	require.NoError(c.t, err)
	return status, response
}

func (c *testCluster) getStatus() *lagboundv1.StatusResponse {
	status, err := c.client.Status(c.t.Context(), &lagboundv1.StatusRequest{})
	require.NoError(c.t, err)
	return status
}

// waitUntil polls on the test's goroutine, so that condition may use require.
func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(clustertest.WaitTimeout); !condition(); time.Sleep(clustertest.PollInterval) {
		require.True(c.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (c *testCluster) requireConsistent() {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
	require.Regexp(c.t, `Consistent +true`, c.requireSuccess("verify"))
}

// write returns the version of each operation.
func (c *testCluster) write(operations []*lagboundv1.Operation) (versions []uint64) {
	response, err := c.client.Write(c.t.Context(), &lagboundv1.WriteRequest{Operations: operations})
	require.NoError(c.t, err)
	for _, result := range response.Results {
		require.Nil(c.t, result.Error)
		versions = append(versions, result.Version)
	}
	return versions
}

// putListings creates m0 and so on, with price i. Some lack an embedding or a
// payload, and some payloads are large.
func (c *testCluster) putListings(count int) {
	random := rand.New(rand.NewPCG(1, 2))
	var operations []*lagboundv1.Operation
	for i := range count {
		operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: fmt.Sprint("m", i),
			Fields: map[string]*lagboundv1.Value{
				"price": client.Int64(int64(i)), "seller": client.Keyword(fmt.Sprint("s", i%10)),
			}}
		if i%7 != 0 {
			operation.Embedding = []float32{random.Float32(), -random.Float32(), 1e-40, 3}
		}
		if i%3 != 0 {
			operation.Payload = fmt.Sprintf("{ \"n\":\n%d.10 }", i)
		} else if i%90 == 0 {
			operation.Payload = `"` + strings.Repeat("é", 300+random.IntN(30_000)) + `"`
		}
		operations = append(operations, operation)
	}
	c.write(operations)
}

// readListings returns m0 and so on, with nil for an absent one.
func (c *testCluster) readListings(count int) (records []*lagboundv1.Record) {
	var ids []string
	for i := range count {
		ids = append(ids, fmt.Sprint("m", i))
	}
	for batch := range slices.Chunk(ids, 500) {
		response, err := c.client.Read(c.t.Context(), &lagboundv1.ReadRequest{Ids: batch, WithEmbedding: true})
		require.NoError(c.t, err)
		for _, result := range response.Records {
			records = append(records, result.Record)
		}
	}
	return records
}

func requireEqualRecords(t *testing.T, expected, actual []*lagboundv1.Record) {
	t.Helper()
	require.Len(t, actual, len(expected))
	for i := range expected {
		if !proto.Equal(expected[i], actual[i]) {
			require.Failf(t, "records differ", "expected %.300s, got %.300s", expected[i], actual[i])
		}
	}
}
