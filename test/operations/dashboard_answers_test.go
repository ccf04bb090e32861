package operations

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

type listing struct {
	title, seller  string
	tags           []string
	lacksEmbedding bool
}

// openListings shows the dashboard of one node, which has each listing under the id "m" and its index.
func (b browser) openListings(listings ...listing) {
	c := startCluster(b.t, localcluster.Config{NodeCount: 1})
	for field, fieldType := range map[string]string{"title": "text", "tags": "keyword_list"} {
		_, err := c.client.AddIndex(newContext(b.t), &lagboundv1.AddIndexRequest{Field: field, Type: fieldType})
		require.NoError(b.t, err)
	}
	var puts []map[string]any
	for i, listed := range listings {
		fields := map[string]any{"title": listed.title, "seller": listed.seller, "tags": listed.tags}
		puts = append(puts, map[string]any{"op": "put", "id": fmt.Sprint("m", i), "fields": fields})
		if !listed.lacksEmbedding {
			puts[i]["embedding"] = []int{1, i}
		}
	}
	for batch := range slices.Chunk(puts, 500) {
		request, err := json.Marshal(map[string]any{"operations": batch})
		require.NoError(b.t, err)
		waitUntil(b.t, func(t *assert.CollectT) {
			code, body := c.sendRequest("POST", c.nodes[0].GetURL("/v1/write"), "", string(request))
			require.Equal(t, http.StatusOK, code, body)
			require.NotContains(t, body, `"error"`)
		})
	}
	b.runActions(chromedp.Navigate(c.nodes[0].GetURL("/")), chromedp.SetValue(chromedp.CSS("#consistency"), "strong"))
	b.waitForText("#text-label:not([hidden])", "Words")
}

func repeatListing(count int, title, seller string) []listing {
	return slices.Repeat([]listing{{title: title, seller: seller}}, count)
}

func (b browser) isHidden(id string) bool {
	return b.evaluate(b.t, fmt.Sprintf("document.getElementById(%q).hidden", id)) == "true"
}

func (b browser) typeText(text string) {
	b.evaluate(b.t, "document.getElementById('text').value = ''")
	b.runActions(chromedp.SendKeys(chromedp.CSS("#text"), text))
}

// interceptSearches makes handler, a JavaScript function, answer the searches whose body has text.
func (b browser) interceptSearches(text, handler string) {
	b.evaluate(b.t, fmt.Sprintf(`((send) => {
		window.fetch = (path, options) => path === "v1/search" && options.body.includes(%q) ? (%s)() : send(path, options);
	})(fetch)`, text, handler))
}

func TestResultsBelongToTheWordsShown(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openListings(slices.Concat(repeatListing(12, "coat", "ann"), repeatListing(2, "scarf", "ann"))...)
	b.interceptSearches("stalled", "() => new Promise(() => {})")
	for _, button := range []string{"#run-search", "#next-page"} {
		b.searchText("coat")
		b.typeText("stalled\r")
		b.typeText("scarf")
		require.False(t, b.isHidden("outdated"))
		b.clickAndWait(button)
		require.Contains(t, b.getText("#result-summary"), "2 found")
		require.True(t, b.isHidden("outdated"))
	}

	b.runActions(chromedp.Click(chromedp.CSS("#results button")))
	b.waitForSearch()
	b.typeText("scarf")
	b.clickAndWait("#run-search")
	require.Contains(t, b.getText("#result-summary"), "2 found", "the clicked id does not make the search hybrid")

	b.searchText("coat")
	firstPage := b.getText("#results")
	b.interceptSearches("cursor", `() => Promise.reject(new Error("injected"))`)
	b.clickAndWait("#next-page")
	require.Equal(t, "injected", b.getText("#search-error"))
	require.Equal(t, firstPage, b.getText("#results"))
	require.False(t, b.isHidden("next-page"))
}

func TestPagesEndWithTheLastRecordThatASearchCanReturn(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openListings(append(repeatListing(11, "coat", "ann"), listing{title: "hat", seller: "ann", lacksEmbedding: true})...)
	for _, filter := range []string{`{"seller": "ann"}`, `{"$id": {"not_in": ["other"]}}`} {
		b.runSearch("m0", filter)
		require.Contains(t, b.getText("#result-summary"), "the first 5 of 10 ")
		b.clickAndWait("#next-page")
		require.Contains(t, b.getText("#result-summary"), "6 to 10 of 10 ")
		require.True(t, b.isHidden("next-page"))
	}
	require.Equal(t, "sellerann10", b.getText("#facets"))
	b.runActions(chromedp.SetValue(chromedp.CSS("#limit"), "11"))
	b.searchText("coat")
	require.Contains(t, b.getText("#result-summary"), "11 found")
	require.True(t, b.isHidden("next-page"))
}

func TestCutSearchesAndEstimatesAreMarked(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	listings := repeatListing(1200, "wool coat", "ann")
	for i := range 9000 {
		listings = append(listings, listing{title: "wool hat", seller: fmt.Sprint("s", i%9), lacksEmbedding: true})
	}
	b.openListings(listings...)
	b.searchText("wool")
	require.Contains(t, b.getText("#facets"), "ann≈")
	require.Contains(t, b.getText("#text-notes"), "estimates")
	require.Equal(t, "6", b.evaluate(t, "document.querySelectorAll('#facets input').length"))
	b.clickAndWait("#facets button")
	require.Equal(t, "10 0", b.evaluate(t,
		"document.querySelectorAll('#facets input').length + ' ' + document.querySelectorAll('#facets button').length"))

	b.runActions(chromedp.SetValue(chromedp.CSS("#limit"), "1000"))
	b.searchText("coat")
	require.Contains(t, b.getText("#result-summary"), "the first 1,000 of 1,200")
	b.runActions(chromedp.SetValue(chromedp.CSS("#limit"), "500"))
	b.searchText("coat")
	require.Empty(t, b.getText("#text-notes"))
	b.clickAndWait("#next-page")
	require.Contains(t, b.getText("#result-summary"), "501 to 1,000 of 1,200")
	require.Contains(t, b.getText("#text-notes"), "A search ends after 1,000 records.")
}

func TestFacetCountsPredictAClick(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openListings(slices.Concat(repeatListing(9, "red hat", "ann"), repeatListing(4, "blue coat", "bo"),
		repeatListing(1, "red coat", "bo"))...)
	b.searchText("red")
	b.clickAndWait("#facets input")
	require.Equal(t, "true", b.evaluate(t, "document.activeElement.checked"), "the checkbox keeps the focus")
	b.searchText("red coat")
	require.Equal(t, "Only records whose seller is ann are shown.", b.getText("#text-notes"))
	require.Contains(t, b.getText("#result-summary"), "0 found")
	require.Equal(t, "sellerbo1ann", b.getText("#facets"))
	b.clickAndWait("#facets input")
	require.Contains(t, b.getText("#result-summary"), "1 found")

	b.runSearch("", `{"seller": "ann"}`)
	require.Equal(t, "No record that passes the filter has all of the words.", b.getText("#text-notes"))
}

// W805
func TestFacetCountsPredictAClickAfterACorrection(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openListings(slices.Concat(repeatListing(9, "black jacket", "ann"), repeatListing(4, "blank jacket", "bo"),
		repeatListing(2, "jacket", "cy"))...)
	waitUntil(t, func(collect *assert.CollectT) {
		b.searchText("jakcet")
		require.Contains(collect, b.getText("#result-summary"), "15")
	})
	b.clickAndWait(`#facets input[data-key*="bo"]`)
	// With the checked seller, only a correction of the word "black" would match.
	b.searchText("black jakcet")
	require.Contains(t, b.getText("#result-summary"), "0 found")
	require.Equal(t, "sellerann9bo", b.getText("#facets"))
	b.clickAndWait(`#facets input[data-key*="ann"]`)
	require.Contains(t, b.getText("#result-summary"), "of 9 ")
	b.clickAndWait(`#facets input[data-key*="ann"]`)
	b.clickAndWait(`#facets input[data-key*="bo"]`)

	// No record has all words, so every word is corrected, with and without a checked value.
	b.searchText("black unicycle")
	require.Equal(t, "sellerann9bo4", b.getText("#facets"))
	b.clickAndWait(`#facets input[data-key*="bo"]`)
	b.clickAndWait(`#facets input[data-key*="ann"]`)
	require.Equal(t, "sellerann9bo4", b.getText("#facets"))
}

// W923
func TestClickKeepsTheMatchOfATextFilterAndOfAHybridSearch(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openListings(slices.Concat(repeatListing(1, "green silk jacket", "ann"), repeatListing(3, "black jacket", "ann"),
		repeatListing(2, "blank jacket", "bo"), repeatListing(1, "green silk", "cy"))...)
	waitUntil(t, func(collect *assert.CollectT) {
		b.searchText("jakcet")
		require.Contains(collect, b.getText("#result-summary"), "of 6 ")
	})
	b.searchText("")
	b.clickAndWait(`#facets input[data-key*="bo"]`)
	for _, filter := range []string{
		`{"$text": "black jakcet"}`, `{"$text": "black"}`, `{"$text": {"query": "black", "match": "any"}}`,
		`{"$id": {"not_in": ["$text"]}, "$text": {"query": "black jacket", "match": "auto"}, "$or": [{}]}`,
	} {
		require.Contains(t, b.runSearch("", filter), "No record matches", filter)
		require.Contains(t, b.getText("#result-summary"), "0 found", filter)
		require.Equal(t, "sellerann3bo", b.getText("#facets"), filter)
	}
	b.evaluate(t, "document.getElementById('text').value = 'jacket'")
	b.runSearch("", `{"$text": "black"}`)
	require.Equal(t, "sellerann3bo", b.getText("#facets"))
	b.clickAndWait(`#facets input[data-key*="bo"]`)
	require.Contains(t, b.getText("#result-summary"), "3 found")

	// Only the target has all words, and the search cannot return it.
	b.evaluate(t, "document.getElementById('text').value = 'green silk jacket'")
	b.runSearch("m0", "")
	expectedFacets := b.getText("#facets")
	b.clickAndWait(`#facets input[data-key*="cy"]`)
	require.Equal(t, expectedFacets, b.getText("#facets"))
	require.Contains(t, b.getText("#text-notes"), "has all of the words")
}

func TestTextIsShownAsWrittenAndKeywordsUnambiguously(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	const persian, family = "کفش\u200cهای", "👩\u200d👧"
	const title = persian + " حقيبة جلدية\n5\u00a0kg " + family
	b.openListings(listing{title: title, seller: "a  b", tags: []string{"x\u200by", persian, family}})
	b.runSearch("", "")
	require.Equal(t, title, b.getText(`#results td[data-heading="title"]`))
	for _, tag := range []string{`"x\u200by"`, persian, family} {
		require.Contains(t, b.getText(`#results td[data-heading="tags"]`), tag)
		require.Contains(t, b.getText("#facets"), tag)
	}
	require.Contains(t, b.evaluate(t, "document.getElementById('facets').innerText"), "a  b")
	waitUntil(t, func(collect *assert.CollectT) {
		b.searchText("حقبية جدلية")
		require.Equal(collect, "4", b.evaluate(t, "document.querySelectorAll('#text-notes bdi').length"))
	})
	require.Equal(t, "true", b.evaluate(t, `[...document.querySelectorAll('#text-notes bdi')]
		.map((word) => word.getBoundingClientRect().left).every((left, i, all) => !(left < all[i - 1]))`))
}

func TestFirstResultAndHealthAreOnScreenAfterASearch(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	b.openCatalog()
	for _, size := range [][2]int64{{1280, 800}, {phoneWidth, phoneHeight}, {320, 667}} {
		b.runActions(chromedp.EmulateViewport(size[0], size[1]))
		b.evaluate(t, "document.getElementById('text').value = 'wool', scrollTo(0, 0), document.forms.search.requestSubmit()")
		b.waitForSearch()
		require.Empty(t, b.evaluate(t, `(document.getElementById('health').textContent = 'a shard has no serving replica',
			['#health', '#results td'].filter((selector) => {
				const box = document.querySelector(selector).getBoundingClientRect();
				return box.top < 0 || box.bottom > innerHeight || box.right > innerWidth;
			}))`), size)
	}
}

func TestClickAddsNoCorrectionToAHybridSearch(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	// m0 is the target, so the blank jackets are the last in the vector ranking.
	b.openListings(slices.Concat(repeatListing(1, "hat", "ann"), repeatListing(6, "hat", "bo"),
		repeatListing(3, "black jacket", "ann"), repeatListing(2, "blank jacket", "bo"))...)
	waitUntil(t, func(collect *assert.CollectT) {
		b.searchText("jakcet")
		require.Contains(collect, b.getText("#result-summary"), "5 found")
	})
	b.searchText("")
	b.clickAndWait(`#facets input[data-key*="bo"]`)
	b.evaluate(t, "document.getElementById('text').value = 'black jakcet'")
	require.NotContains(t, b.runSearch("m0", ""), "blank")
	require.Contains(t, b.getText("#result-summary"), "the first 5")
	require.Equal(t, "sellerann3bo", b.getText("#facets"))
	require.Contains(t, b.getText("#text-notes"), "jacket")
	require.NotContains(t, b.getText("#text-notes"), "blank")
	b.clickAndWait("#next-page")
	require.Contains(t, b.getText("#result-summary"), "6 to 8 of 8")
	require.Equal(t, "sellerann3bo", b.getText("#facets"))
	require.NotContains(t, b.getText("#text-notes"), "blank")

	// The filter's text restricts the vector ranking too.
	b.evaluate(t, "document.getElementById('text').value = 'jacket'")
	require.Contains(t, b.runSearch("m0", `{"$text": "black jakcet"}`), "No record matches")
	require.Equal(t, "sellerann3bo", b.getText("#facets"))

	b.evaluate(t, "document.getElementById('text').value = 'black jacket'")
	b.runSearch("m0", `{"$text": "jakcet"}`)
	require.Contains(t, b.getText("#result-summary"), "2 found")
	require.NotContains(t, b.getText("#text-notes"), "blank")
}
