package operations

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/frontend/dashboard"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

func (b browser) getText(selector string) string {
	return b.evaluate(b.t, "document.querySelector("+strconv.Quote(selector)+")?.textContent")
}

func (b browser) waitForSearch() {
	waitUntil(b.t, func(t *assert.CollectT) {
		require.Equal(t, "false", b.evaluate(t, "document.getElementById('results-page').ariaBusy"))
	})
}

func (b browser) runSearch(target, filter string) string {
	b.submitSearch(target, filter)
	b.waitForSearch()
	return b.getText("#search-error") + b.getText("#results")
}

func TestSearchConsoleShowsValuesExactly(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	const numbers = `{"b":1e400,"2":0.10000000000000000001,"b":1.50,"payload":"\"}"}`
	longID := strings.Repeat("w", 255)
	for id, payload := range map[string]string{
		"numbers": numbers, "long": `["` + strings.Repeat("x", 486) + `",9223372036854775807]`,
		longID + "1": "1", longID + "2": "1", "[1, 2]": "1", "[2024] boots": "1", "a\nb": "1",
	} {
		code, body := c.sendRequest("PUT", c.nodes[0].GetURL("/v1/records/"+url.PathEscape(id)), "",
			`{"embedding": [1, 2], "payload": `+payload+`}`)
		require.Equal(t, http.StatusOK, code, body)
	}
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")), chromedp.SetValue(chromedp.CSS("#consistency"), "strong"))
	b.waitForText("#summary", "Records")
	findID := func(id string) string { return b.runSearch("", fmt.Sprintf(`{"$id": %q}`, id)) }

	assert.Contains(t, findID("numbers"), numbers)
	assert.Contains(t, b.getText("#result-summary"), "1 found")
	assert.Contains(t, findID("long"), "9223372036…cut: 500 of 510 characters")
	findID(longID + "1")
	assert.Equal(t, "true", b.evaluate(t,
		"[...document.querySelectorAll('#results td')].every((cell) => cell.scrollWidth <= cell.clientWidth)"))
	b.runSearch("", "")
	assert.Contains(t, b.getText("#result-summary"), "the first 5")

	assert.Contains(t, b.runSearch("[2024] boots", `{"$id": "numbers"}`), "numbers0.0000")
	for _, id := range []string{"[1, 2]", "a\nb"} {
		findID(id)
		b.runActions(chromedp.Click(chromedp.CSS("#results button")))
		b.waitForSearch()
		assert.Contains(t, b.getText("#results"), "No record matches.", "a search for %q omits that record", id)
	}
}

func TestDashboardAsksAgainAfterAnOversizedToken(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true})
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")))
	b.waitForText("#health", "token needed")
	submit := chromedp.Click(chromedp.CSS("#submit-token"))
	b.runActions(chromedp.SetValue(chromedp.CSS("#token"), strings.Repeat("x", 20_000)), submit)
	require.Contains(t, b.getText("#token-error"), "20000 characters")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#token"), c.getToken("read")), submit)
	b.waitForText("#summary", "Records")
}

// statusServer serves the dashboard with a fixed status. Holding mutex pauses it.
type statusServer struct {
	mutex  sync.Mutex
	status lagboundv1.StatusResponse
}

// openTwelveNodes shows a healthy cluster in which each node has one shard.
func (b browser) openTwelveNodes() *statusServer {
	s := &statusServer{status: lagboundv1.StatusResponse{LagBoundMs: 5000, Schema: &lagboundv1.Schema{}}}
	for i := range uint64(12) {
		name := fmt.Sprint("n", i)
		s.status.Nodes = append(s.status.Nodes, &lagboundv1.NodeStatus{
			Name: name, State: lagboundv1.NodeState_NODE_STATE_LIVE,
			MemoryBytes: 90 - i, MemoryLimitBytes: 100, DiskBytes: 1 << 20, DiskCapacityBytes: 100 << 20,
		})
		s.status.Shards = append(s.status.Shards,
			&lagboundv1.ShardStatus{Id: i, Leader: name, Replicas: []*lagboundv1.ReplicaStatus{
				{Node: name, State: lagboundv1.ReplicaState_REPLICA_STATE_SERVING},
			}})
	}
	routes := http.NewServeMux()
	routes.Handle("/", dashboard.NewHandler())
	routes.HandleFunc("/v1/status", func(writer http.ResponseWriter, _ *http.Request) {
		s.runLocked(func() { _ = jsonapi.WriteResponse(writer, &s.status) }) // The page may have closed.
	})
	server := httptest.NewServer(routes)
	b.t.Cleanup(server.Close)
	b.runActions(chromedp.Navigate(server.URL))
	b.waitForText("#health", "healthy")
	return s
}

func (s *statusServer) runLocked(action func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	action()
}

func TestChartsShowTheFullestNodeAndNoLineAcrossAPause(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	s := b.openTwelveNodes()
	s.runLocked(func() {
		b.waitForText("#health", "no status")
		for i, node := range s.status.Nodes {
			node.MemoryBytes = uint64(i)
		}
		s.status.RecordCount = 77
	})
	b.waitForText("#summary", "Records77")
	assert.Contains(t, b.getText("#memory-chart .legend"), "n11 11%")
	assert.Equal(t, "true", b.evaluate(t, "document.querySelector('#lag-chart g').querySelectorAll('polyline').length > 1"))
}

func TestDashboardShowsAPendingUpgrade(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	s := b.openTwelveNodes()
	for expected, upgrade := range map[string]*lagboundv1.PendingUpgrade{
		"Upgrade to 0.6.0runningupgrade n1, n2":    {Release: "0.6.0", OutdatedNodes: []string{"n1", "n2"}},
		"blockedstart, replace or decommission n3": {DownNodes: []string{"n3"}, PostponingNodes: []string{"n4"}},
		"postponedrun lagbound finalize-upgrade":   {PostponingNodes: []string{"n4"}},
		"None is running.":                         nil,
	} {
		s.runLocked(func() { s.status.PendingUpgrade = upgrade })
		b.waitForText("#jobs", expected)
	}
}

func TestDashboardShowsAFullDiskAndBlockedJobs(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	s := b.openTwelveNodes()
	s.runLocked(func() {
		s.status.Nodes[7].DiskBytes = 99 << 20
		s.status.Shards[0].Replicas = append(s.status.Shards[0].Replicas, &lagboundv1.ReplicaStatus{
			Node: "n9", State: lagboundv1.ReplicaState_REPLICA_STATE_RECOVERING, IndexLagMs: 9000,
		})
		s.status.Warnings = []string{
			"node n9 waits for n1 to confirm that its data directory is current",
			"only 1 of the 3 metadata voters are live: joins, repairs and purges wait for a majority",
		}
		s.status.Purges = []*lagboundv1.PurgeStatus{{PurgeId: "4", State: lagboundv1.PurgeState_PURGE_STATE_RUNNING}}
	})
	b.waitForText("#purges", "#4")
	assert.Contains(t, b.getText("#summary"), "Disk99 MiBof 100 MiB on n7, the fullest")
	assert.Contains(t, b.getText("#purges"), "#4blocked")
	assert.Contains(t, b.getText("#jobs"), "Repairneeds attention")
	assert.Contains(t, b.getText("#lag-chart .legend"), "n9 9 s")
}
