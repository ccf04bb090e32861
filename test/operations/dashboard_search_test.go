package operations

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const phoneWidth, phoneHeight = 375, 667

// openCatalog shows the dashboard of 40 wool coats, of which seller ann has 10 and bo 30, and one wool scarf.
func (b browser) openCatalog() {
	c := startCluster(b.t, localcluster.Config{NodeCount: 1})
	_, err := c.client.AddIndex(newContext(b.t), &lagboundv1.AddIndexRequest{Field: "title", Type: "text"})
	require.NoError(b.t, err)
	putListing := func(id, title, seller, payload string) {
		code, body := c.sendRequest("PUT", c.nodes[0].GetURL("/v1/records/"+id), "", fmt.Sprintf(
			`{"fields": {"title": %q, "seller": %q, "price": 4500}, "embedding": [1, 2], "payload": %s}`, title, seller, payload))
		require.Equal(b.t, http.StatusOK, code, body)
	}
	for i := range 40 {
		putListing(fmt.Sprint("coat", i), "Long wool coat with a belt, size M, in good condition",
			[]string{"ann", "bo", "bo", "bo"}[i%4], "1")
	}
	putListing("scarf", "Wool scarf", "cy", `{"שם":"צעיף","מחיר":45}`)
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")), chromedp.SetValue(chromedp.CSS("#consistency"), "strong"))
	b.waitForText("#text-label:not([hidden])", "Words")
}

func (b browser) searchText(text string) {
	b.evaluate(b.t, fmt.Sprintf("document.getElementById('text').value = %q", text))
	b.runSearch("", "")
}

func (b browser) clickAndWait(selector string) {
	b.runActions(chromedp.Click(chromedp.CSS(selector)))
	b.waitForSearch()
}

func TestResultsPageHasSuggestionsFacetsPagesAndAProfile(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openCatalog()
	b.runActions(chromedp.SendKeys(chromedp.CSS("#text"), "wool co"))
	// Suggestions wait for the term statistics.
	waitUntil(t, func(collect *assert.CollectT) {
		// A response that is still outstanding would replace the button during the click.
		b.evaluate(t, `new Promise((resolve) => {
			const suggestions = document.getElementById('suggestions');
			suggestions.replaceChildren('pending');
			new MutationObserver(resolve).observe(suggestions, { childList: true });
			document.getElementById('text').oninput();
		})`)
		require.Contains(collect, b.getText("#suggestions"), "wool coat")
	})
	b.clickAndWait("#suggestions button")
	require.Contains(t, b.getText("#result-summary"), "the first 5 of 40")
	require.Equal(t, "sellerbo30ann10", b.getText("#facets"))
	require.Contains(t, b.getText("#profile-nodes"), "n1text_search")

	b.clickAndWait("#facets label:nth-of-type(2) input")
	require.Contains(t, b.getText("#result-summary"), "the first 5 of 10")
	require.Equal(t, "sellerbo30ann10", b.getText("#facets"), "a facet ignores its own selection")
	firstPage := b.getText("#results")
	b.clickAndWait("#next-page")
	require.Contains(t, b.getText("#result-summary"), "6 to 10 of 10")
	require.NotEqual(t, firstPage, b.getText("#results"))
	b.clickAndWait("#previous-page")
	require.Equal(t, firstPage, b.getText("#results"))

	b.searchText("scarf")
	require.Equal(t, "sellercy1ann", b.getText("#facets"), "a selection without matches can be cleared")
	b.clickAndWait("#facets :checked")
	waitUntil(t, func(collect *assert.CollectT) {
		b.searchText("scraf")
		require.Equal(collect, "“scraf” also matches “scarf”.", b.getText("#text-notes"))
	})
	require.Equal(t, "true", b.evaluate(t, `[...document.querySelectorAll('#results td:last-child bdi')]
		.map((string) => string.getBoundingClientRect().left).every((left, i, all) => all.length === 3 && !(left < all[i - 1]))`),
		"right-to-left strings keep their order")
}

func TestLaterSearchReplacesASlowOneFromItsTop(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openCatalog()
	b.runActions(chromedp.SetValue(chromedp.CSS("#limit"), "40"))
	b.searchText("coat")
	const scroller = "document.getElementById('results').parentElement"
	require.Equal(t, "100", b.evaluate(t, scroller+".scrollTop = 100, "+scroller+".scrollTop"))
	b.searchText("wool")
	require.Equal(t, "0", b.evaluate(t, scroller+".scrollTop"))

	b.evaluate(t, `(() => {
		const send = fetch;
		window.fetch = async (path, options) => {
			const response = await send(path, options);
			if (!options.body?.includes('"coat"')) return response;
			const text = await response.text();
			return { ok: true, text: () => new Promise((resolve) => { window.releaseResponse = () => resolve(text); }) };
		};
		document.getElementById("text").value = "coat";
		document.getElementById("search").requestSubmit();
		document.getElementById("text").value = "";
	})()`)
	b.runActions(chromedp.SendKeys(chromedp.CSS("#text"), "scarf\r"))
	b.waitForText("#result-summary", "1 found")
	waitUntil(t, func(collect *assert.CollectT) { b.evaluate(collect, "releaseResponse()") })
	b.evaluate(t, "new Promise((resolve) => setTimeout(resolve))")
	require.Contains(t, b.getText("#result-summary"), "1 found")
}

func TestResultsFitAPhone(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.runActions(chromedp.EmulateViewport(phoneWidth, phoneHeight))
	b.openCatalog()
	b.searchText("wool")
	require.Contains(t, b.getText("#results"), "in good condition4500")
	require.Empty(t, b.evaluate(t, fmt.Sprintf(`[...document.querySelectorAll('header *, #console *')]
		.filter((element) => element.getBoundingClientRect().right > %d).map((element) => element.outerHTML)`, phoneWidth)))
}
