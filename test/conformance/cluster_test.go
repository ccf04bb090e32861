package conformance_test

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	v1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

type clusterStatus struct {
	RecordCount    int `json:"record_count"`
	MaxIndexLagMs  int `json:"max_index_lag_ms"`
	TombstoneCount int `json:"tombstone_count"`
	Nodes          []struct {
		Name, State      string
		ReplicaCount     int   `json:"replica_count"`
		MemoryBytes      int64 `json:"memory_bytes"`
		MemoryLimitBytes int64 `json:"memory_limit_bytes"`
		PeakMemoryBytes  int64 `json:"peak_memory_bytes"`
		RecordCapacity   int   `json:"record_capacity"`
	}
	Shards []struct {
		ID       uint64
		Leader   string
		Replicas []struct{ Node, State string }
	}
}

func (c *testClient) getStatus() (status clusterStatus) {
	require.NoError(c.t, json.Unmarshal([]byte(c.requireSuccess("GET /v1/status", "").body), &status))
	return status
}

func (c *testClient) waitForPurge(purgeID string) (job *response) {
	c.waitUntil("the purge has ended", func() bool {
		job = c.requireSuccess("GET /v1/purges/"+purgeID, "")
		return job.State != "running"
	})
	return job
}

func TestLifecycleIsVisibleInReadinessAndStatus(t *testing.T) {
	t.Parallel()
	c := startNodes(t, localcluster.Config{NodeCount: 3})
	c.waitUntil("/healthz succeeds at every node", func() bool {
		for range c.GetNodes() {
			if reply, err := c.exchange("GET /healthz", "", ""); err != nil || reply.status != http.StatusOK {
				return false
			}
		}
		return true
	})
	for range c.GetNodes() {
		require.Equal(t, http.StatusServiceUnavailable, c.sendOnce("GET /readyz", "").status)
		c.checkError(c.sendOnce("PUT /v1/records/early", "{}"), 503)
	}
	for body, fragment := range map[string]string{
		`{"schema": {"dimensions": 4097}}`: "4097", `{"schema": {"metric": "manhattan"}}`: "manhattan",
		`{"schema": {"fields": {"a": "float"}}}`: "float",
	} {
		c.requireError("POST /v1/init", body, 400, fragment)
	}
	request := `{"schema": {"dimensions": 4}, "shards": 2}`
	require.JSONEq(t, `{"created": true}`, c.requireSuccess("POST /v1/init", request).body)
	require.JSONEq(t, `{"created": false}`, c.requireSuccess("POST /v1/init", request).body)
	c.requireError("POST /v1/init", `{"schema": {"dimensions": 8}}`, 400)
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.requireError("GET /v1/records/early", "", 404)
	require.Contains(t, c.sendOnce("GET /metrics", "").body, "lagbound_ready 1")
	require.Contains(t, c.sendOnce("GET /", "").header.Get("Content-Type"), "text/html")
	require.True(t, json.Valid([]byte(c.sendOnce("GET /openapi.json", "").body)))

	c.write(generateListings("s", 300)...)
	require.Equal(t, 100,
		c.waitForPurge(c.requireSuccess("POST /v1/purges", `{"filter": {"price": {"lt": 100}}}`).PurgeID).DeletedCount)
	c.requireConsistent(200)
	c.waitUntil("status has 200 records and no tombstone", func() bool {
		status := c.getStatus()
		return status.RecordCount == 200 && status.TombstoneCount == 0
	})
	status := c.getStatus()
	require.Len(t, status.Nodes, 3)
	require.Len(t, status.Shards, 2)
	require.LessOrEqual(t, status.MaxIndexLagMs, 5000)
	for _, node := range status.Nodes {
		require.Equal(t, []any{"live", 2, int64(512 << 20)}, []any{node.State, node.ReplicaCount, node.MemoryLimitBytes})
		require.Positive(t, node.MemoryBytes)
	}
	c.requireError("POST /v1/decommission", `{"name": "n1"}`, 400)

	// Idempotency results and version floors survive the loss of a node and a full restart.
	first := c.sendWithKey("PUT /v1/records/retried", "{}", "durable")
	deleted := c.requireSuccess("DELETE /v1/records/retried", "")
	c.GetNodes()[0].Kill()
	c.waitUntil("status shows n1 and its replicas as down", func() bool {
		status := c.getStatus()
		isDown := status.Nodes[0].State == "down"
		for _, shard := range status.Shards {
			isDown = isDown && shard.Leader != "n1" && slices.Contains(shard.Replicas, struct{ Node, State string }{"n1", "down"})
		}
		return isDown
	})
	require.Equal(t, first.body, c.sendWithKey("PUT /v1/records/retried", "{}", "durable").body)
	c.Kill()
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Equal(t, first.body, c.sendWithKey("PUT /v1/records/retried", "{}", "durable").body)
	c.requireError("GET /v1/records/retried", "", 404)
	require.Greater(t, c.requireSuccess("PUT /v1/records/retried", "{}").Version, deleted.Version)
}

// getRouteIndex returns the index of the hash range that holds id.
func getRouteIndex(routes []*v1.Route, id string) int {
	digest := sha256.Sum256([]byte(id))
	index := len(routes) - 1
	for routes[index].FirstHash > binary.BigEndian.Uint64(digest[:]) {
		index--
	}
	return index
}

func TestAllowPartialAnswersWithoutAnUnavailableShard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3}, &v1.InitRequest{
		Schema: &v1.Schema{Dimensions: dimensions}, Shards: 3, Replicas: 1,
	})
	listings := generateListings("s", 90)
	c.write(listings...)
	require.Equal(t, 90, c.countRecords(object{}))
	require.Contains(t, c.requireSuccess("POST /v1/count", `{"allow_partial": true}`).body, `"missing_shards":[]`)

	victim := c.GetNodes()[2]
	var lostShards []uint64
	for _, shard := range c.getStatus().Shards {
		if shard.Leader == victim.Name {
			lostShards = append(lostShards, shard.ID)
		}
	}
	routes, err := connectGRPC(t, victim).GetRoutes(t.Context(), &v1.GetRoutesRequest{})
	require.NoError(t, err)
	var availableIDs, lostIDs []string
	for _, listing := range listings {
		if id := listing["id"].(string); routes.Routes[getRouteIndex(routes.Routes, id)].GrpcAddress == victim.GRPCAddress {
			lostIDs = append(lostIDs, id)
		} else {
			availableIDs = append(availableIDs, id)
		}
	}
	require.NotEmpty(t, lostIDs)
	victim.Kill()

	// These wait for the unavailable shard, so they run concurrently.
	var requests sync.WaitGroup
	runConcurrently := func(name string, test func(*testClient)) { requests.Go(func() { c.runSubtest(name, test) }) }
	for i, request := range []struct{ route, keys string }{
		{"POST /v1/count", ""}, {"POST /v1/query", ""}, {"POST /v1/query", `"order_by": {"field": "price"},`},
		{"POST /v1/search", `"embedding": [1,0,0,0], "k": 100,`},
		{"POST /v1/search", `"embedding": [1,0,0,0], "k": 100, "exact": true,`},
	} {
		for _, consistency := range []string{"bounded", "strong"} {
			body := fmt.Sprintf(`{%s "consistency": %q, "allow_partial": `, request.keys, consistency)
			runConcurrently(fmt.Sprint("complete-", i, consistency), func(c *testClient) {
				c.checkError(c.sendOnce(request.route, body+"false}"), 503)
			})
			runConcurrently(fmt.Sprint("partial-", i, consistency), func(c *testClient) {
				reply := c.requireSuccess(request.route, body+"true}")
				require.Equal(c.t, lostShards, reply.MissingShards)
				for _, id := range slices.Concat(lostIDs, availableIDs) {
					hash := fmt.Sprintf("%x", sha256.Sum256([]byte(id)))[:16]
					isMissing := slices.ContainsFunc(reply.MissingRanges, func(hashes map[string]string) bool {
						return hashes["first_hash"] <= hash && hash <= hashes["last_hash"]
					})
					require.Equal(c.t, slices.Contains(lostIDs, id), isMissing, id)
				}
				if request.route == "POST /v1/count" {
					require.Equal(c.t, len(availableIDs), reply.Count)
				} else {
					require.ElementsMatch(c.t, availableIDs, reply.listIDs())
				}
			})
		}
	}
	runConcurrently("get", func(c *testClient) { c.checkError(c.sendOnce("GET /v1/records/"+lostIDs[0], ""), 503) })
	runConcurrently("read", func(c *testClient) { c.checkError(c.sendOnce("POST /v1/read", object{"ids": lostIDs}), 503) })
	runConcurrently("dry-run", func(c *testClient) {
		c.checkError(c.sendOnce("POST /v1/purges", `{"filter": {"seller": "s"}, "dry_run": true}`), 503)
	})
	runConcurrently("write", func(c *testClient) {
		reply := c.sendOnce("POST /v1/write", object{
			"operations": []object{{"op": "patch", "id": lostIDs[0]}, {"op": "patch", "id": availableIDs[0], "payload": 1}},
		})
		require.True(c.t, reply.Results[0].Error.isRetryable(), reply.body)
		require.Nil(c.t, reply.Results[1].Error)
	})
	requests.Wait()

	// Without the shard, a purge is not done and its cancellation is not confirmed.
	canceledID := c.requireSuccess("POST /v1/purges", `{"filter": {"price": {"lt": 30}}}`).PurgeID
	resumedID := c.requireSuccess("POST /v1/purges", `{"filter": {"price": {"gte": 60}}}`).PurgeID
	require.Equal(t, "running", c.requireSuccess("GET /v1/purges/"+resumedID, "").State)
	runConcurrently("verify", func(c *testClient) {
		require.NotContains(c.t, c.sendOnce("POST /v1/verify", "").body, `"consistent":true`)
	})
	runConcurrently("cancel", func(c *testClient) {
		require.Equal(c.t, http.StatusGatewayTimeout, c.sendOnce("DELETE /v1/purges/"+canceledID, "").status)
	})
	requests.Wait()
	c.Kill()
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	require.Equal(t, "canceled", c.requireSuccess("DELETE /v1/purges/"+canceledID, "").State)
	remainingCount := c.countRecords(object{"price": object{"lt": 30}})
	resumed := c.waitForPurge(resumedID)
	require.Equal(t, []any{"done", 30}, []any{resumed.State, resumed.DeletedCount})
	require.Zero(t, c.countRecords(object{"price": object{"gte": 60}}))
	require.Equal(t, "canceled", c.waitForPurge(canceledID).State)
	require.Equal(t, 30+remainingCount, c.countRecords(object{}))
}

func TestPurgeDeletesExactlyItsMatches(t *testing.T) {
	c := connectShared(t)
	c.write(generateListings("purged", 2500)...)
	filter := object{"seller": "purged", "price": object{"lt": 2100}}
	dryRun := c.requireSuccess("POST /v1/purges", object{"filter": filter, "dry_run": true})
	require.Equal(t, []any{2100, ""}, []any{dryRun.Count, dryRun.PurgeID})
	require.Equal(t, 2100, c.countRecords(filter))

	// The purge follows these edits before any index is known to have them.
	c.write(object{"op": "patch", "id": "purged-0", "fields": object{"price": 9000}}, object{
		"op": "patch", "id": "purged-2400", "fields": object{"price": 1},
	})
	purgeID := c.requireSuccess("POST /v1/purges", object{"filter": filter}).PurgeID
	job := c.waitForPurge(purgeID)
	require.Equal(t, []any{"done", 2100}, []any{job.State, job.DeletedCount})
	require.Zero(t, c.requireSuccess("POST /v1/count", object{"filter": filter}).Count)
	require.Equal(t, 400, c.countRecords(object{"seller": "purged"}))
	c.requireSuccess("GET /v1/records/purged-0", "")
	c.requireError("GET /v1/records/purged-2400", "", 404)
	require.Equal(t, "done", c.requireSuccess("DELETE /v1/purges/"+purgeID, "").State)
	c.requireError("GET /v1/purges/999999", "", 404)
	c.requireError("DELETE /v1/purges/999999", "", 404)
}
