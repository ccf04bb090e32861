package operations

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/replication/wal"
)

// dialGRPC connects to the first node of a secure cluster.
func (c *testCluster) dialGRPC() *grpc.ClientConn {
	connection, err := grpc.NewClient(c.nodes[0].GRPCAddress,
		grpc.WithTransportCredentials(credentials.NewTLS(c.GetClientConfig().TLS)))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, connection.Close()) })
	return connection
}

func (c *testCluster) addToken(role string) context.Context {
	return metadata.AppendToOutgoingContext(newContext(c.t), "authorization", "Bearer "+c.getToken(role))
}

// scrapeMetrics maps each series of the first node, as written, to its value.
func (c *testCluster) scrapeMetrics(t require.TestingT) (map[string]float64, string) {
	code, text := c.sendRequest("GET", c.nodes[0].GetURL("/metrics"), c.getToken("read"), "")
	require.Equal(t, http.StatusOK, code, text)
	values := map[string]float64{}
	for _, match := range regexp.MustCompile(`(?m)^(lagbound_.*) (\S+)$`).FindAllStringSubmatch(text, -1) {
		value, err := strconv.ParseFloat(match[2], 64)
		require.NoError(t, err)
		values[match[1]] = value
	}
	return values, text
}

func TestMetricsFollowTheNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true, Arguments: []string{"--log-format", "json"}})
	c.putRecords("a", 100)
	c.sendRequest("GET", c.nodes[0].GetURL("/v1/records/absent"), c.getToken("read"), "")
	c.sendRequest("PUT", c.nodes[0].GetURL("/v1/records/a"), c.getToken("read"), "{}")
	_, err := c.client.Get(newContext(t), &lagboundv1.GetRequest{Id: "absent"})
	require.Equal(t, client.NotFound, client.GetCode(err))
	waitUntil(t, func(t *assert.CollectT) {
		values, text := c.scrapeMetrics(t)
		require.EqualValues(t, strings.Count(text, "lagbound_replica_is_leader{"), values["lagbound_shards"])
		require.Subset(t, values, map[string]float64{
			"lagbound_ready": 1, "lagbound_records": 100, "lagbound_index_lag_bound_seconds": 5,
			"lagbound_memory_limit_bytes": 512 << 20, `lagbound_replica_serving{shard="1"}`: 1,
			`lagbound_replica_is_leader{shard="1"}`: 1, "lagbound_fenced_replicas": 0, "lagbound_upgrade_pending": 0,
			`lagbound_requests_total{code="OK",method="Init",protocol="grpc"}`:               1,
			`lagbound_requests_total{code="NOT_FOUND",method="Get",protocol="http"}`:         1,
			`lagbound_requests_total{code="NOT_FOUND",method="Get",protocol="grpc"}`:         1,
			`lagbound_requests_total{code="PERMISSION_DENIED",method="Put",protocol="http"}`: 1,
			`lagbound_request_duration_seconds_count{method="Get",protocol="http"}`:          1,
		})
		require.Positive(t, values[`lagbound_budget_used_bytes{budget="index"}`])
	})

	// Rules and documentation may name only what is exported. These appear on demand.
	_, exported := c.scrapeMetrics(t)
	onDemand := []string{"lagbound_write_refusals_total", "lagbound_purge_deleted_records", "lagbound_search_recall"}
	documentation := readFile(t, "../../docs/operations/monitoring.md")
	for _, name := range regexp.MustCompile(`lagbound_\w+`).FindAllString(
		readFile(t, "../../deploy/alerts.yml")+documentation, -1) {
		require.True(t, slices.Contains(onDemand, name) ||
			regexp.MustCompile(`(?m)^`+name+`(_bucket)?[ {]`).MatchString(exported), name)
	}
	for _, match := range regexp.MustCompile(`# TYPE (lagbound_\w+)`).FindAllStringSubmatch(exported, -1) {
		require.Contains(t, documentation, "`"+match[1]+"`")
	}

	health, err := grpc_health_v1.NewHealthClient(c.dialGRPC()).Check(newContext(t), &grpc_health_v1.HealthCheckRequest{})
	require.NoError(t, err)
	require.Equal(t, grpc_health_v1.HealthCheckResponse_SERVING, health.GetStatus())
	require.NoError(t, c.Stop(newContext(t)))
	for line := range strings.Lines(readFile(t, c.nodes[0].LogPath)) {
		var entry struct{ Level string }
		require.NoError(t, json.Unmarshal([]byte(line), &entry))
		require.Equal(t, "INFO", entry.Level, line)
	}
}

func TestStatusReportsPurgesAndWholeDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	c.putRecords("a", 100)
	requireSuccess(t, "purge", "--filter", `{"seller": "a"}`, "--wait", "--endpoints", c.nodes[0].GRPCAddress)
	waitUntil(t, func(collector *assert.CollectT) {
		segments, err := filepath.Glob(filepath.Join(c.nodes[0].DataDirectory, "current", "raft", "*"))
		require.NoError(collector, err)
		logBytes := 0
		for _, path := range segments {
			logBytes += len(readFile(collector, path))
		}
		require.Positive(collector, logBytes)
		status, err := c.client.Status(t.Context(), &lagboundv1.StatusRequest{})
		require.NoError(collector, err)
		require.Greater(collector, status.GetNodes()[0].GetDiskBytes(), uint64(logBytes))
		require.Greater(collector, status.GetNodes()[0].GetDiskCapacityBytes(), status.GetNodes()[0].GetDiskBytes())
		require.Len(collector, status.GetPurges(), 1)
		require.Equal(collector, lagboundv1.PurgeState_PURGE_STATE_DONE, status.GetPurges()[0].GetState())
		require.EqualValues(collector, 100, status.GetPurges()[0].GetDeletedCount())
	})
}

func TestStatusWarnsOfFencedReplica(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3, Secure: true})
	c.putRecords("a", 100)
	node := c.nodes[0]
	require.NoError(t, node.Stop(newContext(t)))
	// Package host tests the failure that stores this mark.
	log, err := wal.Open(wal.Config{
		FS: vfs.Default, Directory: filepath.Join(node.DataDirectory, "current", "raft"), OnFailure: func(err error) {
			t.Error(err)
		},
	})
	require.NoError(t, err)
	state := log.GetState(2)
	state.IsFenced = true
	log.Append(wal.Write{Group: log.GetGroup(2), State: state, Done: func() {}})
	require.NoError(t, log.Sync())
	require.NoError(t, log.Close())
	require.NoError(t, node.Start())

	waitUntil(t, func(t *assert.CollectT) {
		_, body := c.sendRequest("GET", c.nodes[1].GetURL("/v1/status"), c.getToken("read"), "")
		require.Contains(t, body, "the replica of shard 2 on n1 is fenced")
		values, _ := c.scrapeMetrics(t)
		require.Subset(t, values, map[string]float64{"lagbound_fenced_replicas": 1, "lagbound_ready": 0})
	})

	// The documented repair.
	require.NoError(t, node.Stop(newContext(t)))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(newContext(t)))
	c.requireHealthy(100)
}

func TestRefusalsAreCountedByReason(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{
		NodeCount: 1, Secure: true, MemoryLimit: 4 << 30, Environment: []string{"GOMAXPROCS=2"},
	})
	require.NoError(t, c.StartNodes())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 1})
	require.NoError(t, err)
	ctx, stopWriters := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stopWriters()
	// These writes fit in the node's memory, but one index worker needs far longer for them than a write may wait.
	for range 128 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_, _ = c.client.Write(ctx, newRandomWrite()) // It is meant to be refused.
			}
		})
	}
	waitUntil(t, func(collector *assert.CollectT) {
		status, err := c.client.Status(ctx, &lagboundv1.StatusRequest{})
		require.NoError(collector, err)
		counts := status.GetNodes()[0].GetRefusalCounts()
		require.Positive(collector, counts["index_lag"])
		values, _ := c.scrapeMetrics(collector)
		for reason, count := range counts {
			require.GreaterOrEqual(collector, values[`lagbound_write_refusals_total{reason="`+reason+`"}`], float64(count))
		}
	})
}

func newRandomWrite() *lagboundv1.WriteRequest {
	request := &lagboundv1.WriteRequest{}
	for range 500 {
		embedding := make([]float32, 64)
		for i := range embedding {
			embedding[i] = rand.Float32()
		}
		request.Operations = append(request.Operations, &lagboundv1.Operation{
			Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: strconv.Itoa(rand.Int()), Embedding: embedding,
		})
	}
	return request
}
