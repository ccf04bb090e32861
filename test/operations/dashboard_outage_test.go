package operations

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/dashboard"
)

func TestOutageShowsNoFalseFigures(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("a", 20)
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")))
	b.waitForText("#health", "healthy")
	b.waitForText("#summary", "Records20")

	// This warning appears only before the request's timeout.
	require.NoError(t, c.nodes[0].Signal(syscall.SIGSTOP))
	b.waitForText("#warnings", "This node does not answer.")
	b.waitForText(".is-stale #health", "no status")
	require.Regexp(t, `^updated ([3-9]|\d\d+) s ago$`, b.evaluate(t, "document.getElementById('age').textContent"))
	require.NoError(t, c.nodes[0].Signal(syscall.SIGCONT))
	b.waitForText("body:not(.is-stale) #health", "healthy")

	c.nodes[1].Kill()
	c.nodes[2].Kill()
	b.waitForText("#summary", "Index lagunknown")
	b.waitForText("#summary", "Recordsunknown")
	b.waitForText("#jobs", "Repairwaiting for a leader0 of")
	require.Regexp(t, `Records +unknown\nIndex lag +unknown`, requireSuccess(t, "status", "--endpoints", c.nodes[0].GRPCAddress))
}

// partialOutageStatus takes the figures that every node shares.
const partialOutageStatus = `{
	"record_count": 7, "max_index_lag_ms": 3, "lag_bound_ms": 5000, "tombstone_count": 0, "warnings": [], "missing_shards": [2],
	"schema": {"dimensions": 2, "metric": "l2", "fields": {}},
	"purges": [{"purge_id": "4", "state": "running", "deleted_count": 1200}],
	"indexes": [{"field": "color", "state": "building", "progress": 0.25}, {"field": "price", "state": "ready", "progress": 1}],
	"nodes": [
		{"name": "n10", "state": "live", %[1]s}, {"name": "n11", "state": "down", %[1]s},
		{"name": "n2", "state": "live", %[1]s}, {"name": "n9", "state": "live", %[1]s}],
	"shards": [
		{"id": 1, "leader": "n2", "record_count": 7, "replicas": [
			{"node": "n2", "state": "serving", "index_lag_ms": 3}, {"node": "n9", "state": "recovering", "index_lag_ms": 0}]},
		{"id": 2, "leader": "", "record_count": 0, "replicas": [{"node": "n11", "state": "down", "index_lag_ms": 0}]}]}`

func TestDashboardShowsPartialOutageAndRevokedToken(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	var isRevoked atomic.Bool
	routes := http.NewServeMux()
	routes.Handle("/", dashboard.NewHandler())
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		if isRevoked.Load() {
			http.Error(writer, `{"error": {"code": "UNAUTHENTICATED", "message": "unknown token"}}`, http.StatusUnauthorized)
			return
		}
		fmt.Fprintf(writer, partialOutageStatus, `"memory_bytes": 1, "peak_memory_bytes": 1, "memory_limit_bytes": 2,
			"record_count": 7, "record_capacity": 90, "tombstone_count": 0, "refusal_counts": {},
			"disk_bytes": 1048576, "disk_capacity_bytes": 4194304`)
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)

	b.runActions(chromedp.Navigate(server.URL))
	b.waitForText("#summary", "Records7unknown in 1 of 2 shards")
	b.waitForText("#summary", "Index lag3 msunknown in 1 of 2 shards")
	b.waitForText("#placement", "n2live7 of 901 MiB of 4 MiB")
	b.waitForText("#purges", "#4blocked1,200")
	b.waitForText("#jobs", "Repairrunning1 of 3 replicas serving, 1 recoveringIndex on colorbuilding25%")
	require.Equal(t, "n9,n11,n2,n10",
		b.evaluate(t, "[...document.querySelectorAll('#placement td:first-child')].map((cell) => cell.textContent)"))

	isRevoked.Store(true)
	b.waitForText(".is-stale #health", "token needed")
}

func TestCapacityExceededCountsAsRefusal(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 1, Arguments: []string{"--memory-limit=128MiB"}})
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")))
	// Distinct long keywords fill the index soonest.
	operations := make([]string, 1000)
	for batchIndex, body := 0, ""; !strings.Contains(body, "CAPACITY_EXCEEDED"); batchIndex++ {
		require.NoError(t, b.ctx.Err())
		for i := range operations {
			operations[i] = fmt.Sprintf(`{"op": "put", "id": "%d", "fields": {"seller": "s%0250[1]d", "category": "c%0250[1]d"}}`,
				batchIndex*len(operations)+i)
		}
		_, body = c.sendRequest("POST", c.nodes[0].GetURL("/v1/write"), "", `{"operations": [`+strings.Join(operations, ",")+`]}`)
		require.NotContains(t, body, "INVALID_ARGUMENT")
	}
	status, err := c.client.Status(newContext(t), &lagboundv1.StatusRequest{})
	require.NoError(t, err)
	require.Positive(t, status.GetNodes()[0].GetRefusalCounts()["capacity"])
	b.waitForText("#refusal-chart", "capacity")
}
