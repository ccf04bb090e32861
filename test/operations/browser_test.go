package operations

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

// foreignHost resolves to the loopback address in the browser, and no other name resolves.
const foreignHost = "foreign.test"

type browser struct {
	t   *testing.T
	ctx context.Context
}

func startBrowser(t *testing.T) browser {
	path, err := exec.LookPath("chromium")
	if err != nil {
		testtier.SkipOutsideCI(t, "chromium is not on PATH")
	}
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors,
		chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("host-resolver-rules", "MAP "+foreignHost+" 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"))
	ctx, cancel := context.WithTimeout(context.Background(), 3*clustertest.WaitTimeout)
	t.Cleanup(cancel)
	ctx, stopBrowser := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(stopBrowser)
	ctx, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	return browser{t, ctx}
}

func (b browser) runActions(actions ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, chromedp.Do(b.ctx, actions...))
}

// evaluate returns the value of an expression or promise, as a string.
func (b browser) evaluate(t require.TestingT, expression string) string {
	value, err := chromedp.Run(b.ctx,
		chromedp.Evaluate[string]("Promise.resolve("+expression+").then(String)", chromedp.EvalAwaitPromise))
	require.NoError(t, err)
	return value
}

func (b browser) waitForText(selector, expected string) {
	b.t.Helper()
	waitUntil(b.t, func(t *assert.CollectT) {
		require.Contains(t, b.evaluate(t, "document.querySelector("+strconv.Quote(selector)+")?.textContent"), expected)
	})
}

// fetch returns the status that the page sees, or "failed".
func (b browser) fetch(url, options string) string {
	return b.evaluate(b.t, fmt.Sprintf(`fetch(%q, %s).then((response) => response.status, () => "failed")`, url, options))
}

// startForeignServer returns the URL of an empty page.
func startForeignServer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<!doctype html>")
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func (b browser) submitSearch(target, filter string) {
	b.evaluate(b.t,
		fmt.Sprintf("document.getElementById('target').value = %q, document.getElementById('filter').value = %q", target, filter))
	b.runActions(chromedp.Click(chromedp.CSS("#run-search")))
}

func TestDashboardShowsClusterAndSearches(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 3, Secure: true})
	c.putRecords("a", 20)
	c.putRecords("expired", 7)
	const markup = `<img src=x onerror="document.title='injected'">`
	code, body := c.sendRequest("PUT", c.nodes[0].GetURL("/v1/records/"+url.PathEscape(markup)), c.getToken("write"),
		fmt.Sprintf(`{"fields": {"seller": %q, "price": 9007199254740993}, "embedding": [1, 0.01], "payload": %[1]q}`, markup))
	require.Equal(t, http.StatusOK, code, body)

	messages := chromedp.Console(b.ctx)
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")))
	b.runActions(chromedp.SendKeys(chromedp.CSS("#token"), "not-a-known-token"), chromedp.Click(chromedp.CSS("#submit-token")))
	b.waitForText("#token-error", "unknown")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#token"), c.getToken("read")), chromedp.Click(chromedp.CSS("#submit-token")))
	b.waitForText("#health", "healthy")
	b.waitForText("#summary", "Records28")
	b.waitForText("#lag-chart", "bound 5 s")
	b.waitForText("#memory-chart", "cap 512 MiB")
	b.waitForText("#placement", "★ shard")
	require.Equal(t, "3", b.evaluate(t, "document.querySelectorAll('#memory-chart g').length"))

	b.runActions(chromedp.SetValue(chromedp.CSS("#consistency"), "strong"))
	b.submitSearch("", `{"price": 9007199254740993}`)
	b.waitForText("#results", markup+"9007199254740993"+markup+strconv.Quote(markup))
	require.Equal(t, "0 Lagbound", b.evaluate(t, "document.querySelectorAll('main img').length + ' ' + document.title"))
	b.submitSearch("[1, 19]", `{"seller": "a"}`)
	b.waitForText("#results tr:nth-child(2)", "a190.0000")
	b.runActions(chromedp.Click(chromedp.CSS("#results button")))
	b.waitForText("#results tr:nth-child(2)", "a18")
	b.submitSearch("", `{"color": "red"}`)
	b.waitForText("#search-error", "INVALID_ARGUMENT")

	waitUntil(t, func(collect *assert.CollectT) {
		code, body = c.sendRequest("POST", c.nodes[1].GetURL("/v1/purges"), c.getToken("write"),
			`{"filter": {"seller": "expired"}}`)
		require.NotContains(collect, body, "this node was paused")
	})
	require.Equal(t, http.StatusOK, code, body)
	b.waitForText("#purges", "#1done7")
	c.nodes[2].Kill()
	b.waitForText("#placement", "n3down")
	c.nodes[0].Kill()
	b.waitForText("#health", "no status")

	// Only failed requests may be logged: no exception and no policy violation.
	b.evaluate(t, "console.log('end')")
	for message, err := range messages {
		require.NoError(t, err)
		if message.Text == "end" {
			break
		}
		require.Equal(t, "network", message.Source, message.Text)
	}
	require.Contains(t, b.evaluate(t, "(async () => { document.body.innerHTML = '<b>'; })().catch(String)"), "TrustedHTML")
}

func TestForeignPageCannotUseLoopbackNodeWithTLS(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 1, Secure: true, Arguments: []string{"--tokens-file="}})
	node := c.nodes[0]
	b.runActions(chromedp.Navigate(startForeignServer(t)))
	// The body is a gRPC frame with a PutRequest for the id "a".
	const put = `{method: "POST", mode: %q, headers: {"Content-Type": "application/grpc"}, body: new Uint8Array([0, 0, 0, 0, 3, 10, 1, 97])}`
	for _, url := range []string{
		"https://" + node.GRPCAddress + "/lagbound.v1.Lagbound/Put", "https://" + node.PeerAddress + "/lagbound.peer.v1.Data/Write",
	} {
		require.Equal(t, "failed", b.fetch(url, fmt.Sprintf(put, "cors")))
		b.fetch(url, fmt.Sprintf(put, "no-cors"))
	}
	b.fetch(node.GetURL("/v1/write"), `{method: "POST", mode: "no-cors", body: '{"operations": [{"op": "put", "id": "a"}]}'}`)
	code, body := c.sendRequest("GET", node.GetURL("/v1/records/a"), "", "")
	require.Equal(t, http.StatusNotFound, code, body)
}

func TestForeignPageCannotUseLoopbackNode(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	c.putRecords("a", 5)
	node := c.nodes[0]
	const write = `{method: "POST", body: '{"operations": [{"op": "delete", "id": "a0"}]}', mode: %q}`

	// Another port of the same host is a foreign origin too.
	b.runActions(chromedp.Navigate(startForeignServer(t)))
	require.Equal(t, "failed", b.fetch(node.GetURL("/v1/records/a0"), "{}"))
	require.Equal(t, "failed", b.fetch(node.GetURL("/v1/records/a0"), `{method: "DELETE"}`))
	b.fetch(node.GetURL("/v1/write"), fmt.Sprintf(write, "no-cors"))
	// A browser cannot speak HTTP/2 without TLS, so these ports send it no response.
	require.Equal(t, "failed", b.fetch("http://"+node.GRPCAddress+"/lagbound.v1.Lagbound/Write", fmt.Sprintf(write, "no-cors")))
	require.Equal(t, "failed", b.fetch("http://"+node.PeerAddress+"/lagbound.peer.v1.Data/Write", fmt.Sprintf(write, "no-cors")))

	// A foreign name that resolves to the node shares an origin with its own requests.
	b.runActions(chromedp.Navigate(strings.Replace(node.GetURL("/"), "127.0.0.1", foreignHost, 1)))
	require.Equal(t, "403", b.fetch("/v1/records/a0", "{}"))
	require.Equal(t, "403", b.fetch("/v1/write", fmt.Sprintf(write, "same-origin")))
	_, err := c.client.Get(newContext(t), &lagboundv1.GetRequest{Id: "a0"})
	require.NoError(t, err)

	b.runActions(chromedp.Navigate(node.GetURL("/")))
	b.waitForText("#summary", "Records5")
	require.Equal(t, "200", b.fetch("/v1/write", fmt.Sprintf(write, "same-origin")))
	b.waitForText("#summary", "Records4")
}
