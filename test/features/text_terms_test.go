package features_test

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

// termCase has titles with the ids a, b and so on, and maps each query to the ids that have all its terms.
type termCase struct {
	name    string
	titles  []string
	queries map[string]string
}

// termCases come from defects that users of other search engines have reported.
var termCases = []termCase{
	{"apostrophes", []string{"Levi's 501", "Levi’s 501", "Levis 501", "Shirt size S"},
		map[string]string{"levi's": "abc", "levi’s": "abc", "levis": "abc", "s": "d"}},
	{"ampersands", []string{"H&M dress", "H & M dress", "Dress size M model H", "Dolce&Gabbana bag"},
		map[string]string{"h&m": "abc", "h & m": "abc", "hm": "a", "gabbana": "d", "dolce gabbana": "d"}},
	{"hyphens", []string{"Nike T-shirt", "Nike t shirt", "Nike tshirt", "Nike T\u2011shirt", "Ray-Ban black/gold"},
		map[string]string{"t-shirt": "abcd", "t shirt": "abd", "tshirt": "acd", "ray ban": "e", "rayban": "e", "gold": "e"}},
	{"decimals", []string{
		"Boots size 10.5", "Boots size 10", "Boots size 5 heel 10 cm", "Belt size 105", "Boots size 10.", "Boots size 10,5",
	}, map[string]string{"size 10.5": "af", "size 10": "bce"}},
	{"accents", []string{"Hermès scarf", "Herme\u0300s scarf", "HERMES scarf", "Søstrene vase"},
		map[string]string{"hermes": "abc", "hermès": "abc", "herme\u0300s": "abc", "sostrene": "d"}},
	{"German", []string{"Winterjacke weiß Größe M", "Winter Jacke weiss Grösse M", "Jackett grau"},
		map[string]string{"WEISS": "ab", "weiß": "ab", "grösse": "ab", "winterjacke": "a", "ja": "", "ck": ""}},
	{"Turkish", []string{"KIRMIZI İPEK ŞAL", "kırmızı ipek şal"},
		map[string]string{"kırmızı": "ab", "kirmizi": "ab", "KIRMIZI": "ab", "ipek": "ab", "İpek": "ab"}},
	{"Japanese", []string{"東京限定バッグ", "京都の東屋", "ナイキAirMaxスニーカー", "ﾅｲｷ　ＡＩＲ", "東京限定版"},
		map[string]string{"東京": "ae", "ナイキ": "cd", "airmax": "c", "屋": "b"}},
	{"emoji", []string{"🔥Supreme🔥hoodie", "Supreme❤️ cap", "Plain hoodie"},
		map[string]string{"supreme": "ab", "hoodie": "ac", "🦄": "", "!!!": "", "": ""}},
	{"long queries", []string{joinNumberedWords(32), joinNumberedWords(33), joinNumberedWords(200)},
		map[string]string{joinNumberedWords(32): "abc", joinNumberedWords(33): "bc", joinNumberedWords(200): "c"}},
}

func joinNumberedWords(count int) string {
	words := make([]string, count)
	for i := range words {
		words[i] = fmt.Sprint("w", i)
	}
	return strings.Join(words, " ")
}

// putTitles writes records in category. Their ids are its name, a slash and a letter.
func (c *searchCluster) putTitles(category string, titles ...string) {
	var operations []object
	for i, title := range titles {
		operations = append(operations, newPut(fmt.Sprintf("%s/%c", category, 'a'+i), object{"category": category, "title": title}))
	}
	c.writeOperations(operations...)
}

// searchCategory returns a search with match all, unless options has another.
func (c *searchCluster) searchCategory(category, query string, options object) pageResponse {
	c.t.Helper()
	text := object{"query": query, "match": "all"}
	maps.Copy(text, options)
	return c.search(object{"text": text, "k": 1000, "filter": object{"category": category}})
}

func requireLetters(t *testing.T, expected string, response pageResponse, query string) {
	t.Helper()
	var letters []string
	for _, id := range response.listIDs() {
		letters = append(letters, id[strings.Index(id, "/")+1:])
	}
	require.ElementsMatch(t, strings.Split(expected, ""), letters, "query %q", query)
}

func TestTypedTextFindsListings(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 1)
	for _, termCase := range termCases {
		c.putTitles(termCase.name, termCase.titles...)
	}
	c.putTitles("codes",
		"iPhone 13 128GB", "iPhone 14 128GB", "iPhone 13 256GB", "RTX3080 card", "RTX3090 card", "LEGO 75192", "LEGO 75292")
	c.putTitles("typos", "addidas jacket blue", "addidas adiddas jacket")
	c.putTitles("synonyms", "LV wallet", "Louis Vuitton wallet", "Louis Garneau wallet", "LV belt")
	operations := []object{newPut("prefixes/z", object{"category": "prefixes", "seller": "s9", "title": "jacket carhartt"})}
	for i := range 2000 {
		word := fmt.Sprintf("car%c%cx", 'a'+i%200/20, 'a'+i%20)
		operations = append(operations, newPut(fmt.Sprint("prefixes/", i), object{"category": "prefixes", "title": word}))
	}
	for i := range 300 {
		operations = append(operations,
			newPut(fmt.Sprint("models/", i), object{"category": "models", "title": fmt.Sprint("zx", i)}))
	}
	for i := range 200 {
		operations = append(operations, newPut(fmt.Sprint("typos/", i), object{"category": "typos", "title": "adidas jacket blue"}))
	}
	c.writeOperations(operations...)

	// Neither typed terms nor prefixes wait for statistics.
	t.Run("prefixes", func(t *testing.T) { checkPrefixes(c.forTest(t)) })
	c.waitForStatistics("terms")
	for _, termCase := range termCases {
		t.Run(termCase.name, func(t *testing.T) { checkTermCase(c.forTest(t), termCase) })
	}
	for name, check := range map[string]func(*searchCluster){
		"equal scores": checkEqualScores, "typos": checkTypos, "auto": checkAutoMatch, "synonyms": checkSynonyms,
		"suggestions": checkSuggestions, "text filters": checkTextFilters, "refusals": checkTextRefusals,
	} {
		t.Run(name, func(t *testing.T) { check(c.forTest(t)) })
	}
}

func checkTermCase(c *searchCluster, termCase termCase) {
	for query, expected := range termCase.queries {
		requireLetters(c.t, expected, c.searchCategory(termCase.name, query, nil), query)
		exact := c.searchCategory(termCase.name, query, object{"typos": false})
		requireLetters(c.t, expected, exact, query)
		for _, found := range exact.Records {
			require.Equal(c.t, termCase.titles[found.ID[len(found.ID)-1]-'a'], found.Fields["title"])
		}
		filter := object{"category": termCase.name, "$text": query}
		require.Equal(c.t, len(expected), *c.postStrong("/v1/count", object{"filter": filter}).Count, query)
		requireLetters(c.t, expected, c.postStrong("/v1/query", object{"filter": filter}), query)
	}
}

func checkEqualScores(c *searchCluster) {
	for _, response := range []pageResponse{
		c.searchCategory("apostrophes", "levi’s", nil), c.searchCategory("accents", "hermès", nil),
		c.searchCategory("accents", "hermè", object{"prefix": true}),
	} {
		requireLetters(c.t, "abc", response, "")
		require.Positive(c.t, response.Records[0].Score)
		require.InDelta(c.t, response.Records[0].Score, response.Records[2].Score, 0)
	}
	for _, query := range []string{"h&m", "h & m"} {
		require.Equal(c.t, "ampersands/c", c.searchCategory("ampersands", query, nil).Records[2].ID)
	}
}

func checkPrefixes(c *searchCluster) {
	prefix := object{"prefix": true}
	requireLetters(c.t, "z", c.searchCategory("prefixes", "jacket carh", prefix), "jacket carh")
	requireLetters(c.t, "z", c.searchCategory("prefixes", "jacket car", prefix), "jacket car")
	car := object{"query": "car", "prefix": true}
	requireLetters(c.t, "z", c.search(object{"text": car, "filter": object{"seller": "s9"}}), "car")
	count := c.postStrong("/v1/count", object{"filter": object{"category": "prefixes", "$text": car}})
	require.Equal(c.t, 2001, *count.Count)
	require.False(c.t, count.IncompleteTerms)
	truncated := c.searchCategory("models", "zx", prefix)
	require.Len(c.t, truncated.Records, 256)
	require.True(c.t, truncated.IncompleteTerms)
}

func checkTypos(c *searchCluster) {
	queries := map[string]string{"iphone 13": "ac", "ihpone 13 128gb": "a", "rtx3080": "d", "75192": "f", "iphone 15": ""}
	for query, expected := range queries {
		requireLetters(c.t, expected, c.searchCategory("codes", query, nil), query)
	}
	require.Equal(c.t, map[string][]string{"ihpone": {"iphone"}}, c.searchCategory("codes", "ihpone", nil).Corrections)
	require.Empty(c.t, c.searchCategory("codes", "ihpone", object{"typos": false}).Records)
	for _, found := range c.searchCategory("typos", "adidas", nil).Records[:200] {
		require.Equal(c.t, "adidas jacket blue", found.Fields["title"])
	}
	// The cluster has the typed word, but no record that passes the filter does.
	filtered := c.search(object{"text": "adidas", "filter": object{"$id": "typos/a"}})
	require.Equal(c.t, []string{"typos/a"}, filtered.listIDs())
	require.Contains(c.t, filtered.Corrections["adidas"], "addidas")
	require.Equal(c.t, "all", filtered.TextMatch)
}

func checkAutoMatch(c *searchCluster) {
	search := func(text string) pageResponse {
		return c.search(object{"text": text, "count": true, "filter": object{"category": "codes"}})
	}
	for query, expected := range map[string][2]string{
		"iphone 14": {"all", "b"}, "ihpone 14": {"all", "b"}, "iphone lego": {"any", "abcfg"}, "unicycle": {"any", ""},
	} {
		response := search(query)
		require.Equal(c.t, expected[0], response.TextMatch, query)
		requireLetters(c.t, expected[1], response, query)
		require.Equal(c.t, len(expected[1]), *response.Count)
	}
	// A later page keeps the choice of the first, although a record now has all terms.
	isWritten := false
	pages := c.collectPages("/v1/search", object{"text": "iphone lego", "k": 2, "filter": object{"category": "codes"}}, func() {
		if !isWritten {
			c.writeOperations(newPut("codes/x", object{"category": "codes", "title": "iPhone LEGO case"}))
		}
		isWritten = true
	})
	requireLetters(c.t, "abcfgx", pages, "iphone lego")
	c.writeOperations(object{"op": "delete", "id": "codes/x"})
}

func checkSynonyms(c *searchCluster) {
	requireLetters(c.t, "bc", c.searchCategory("synonyms", "louis vuitton", object{"match": "any"}), "without synonyms")
	c.requireResponse("PUT", "/v1/text", object{"synonyms": [][]string{{"lv", "louis vuitton"}}})
	for _, query := range []string{"lv wallet", "louis vuitton wallet"} {
		requireLetters(c.t, "ab", c.searchCategory("synonyms", query, nil), query)
	}
	requireLetters(c.t, "abcd", c.searchCategory("synonyms", "louis vuitton", object{"match": "any"}), "with synonyms")
	c.requireResponse("PUT", "/v1/text", object{})
	requireLetters(c.t, "a", c.searchCategory("synonyms", "lv wallet", nil), "after their removal")
}

func checkSuggestions(c *searchCluster) {
	require.Equal(c.t, []string{"adidas", "addidas", "adiddas"}, c.suggest("AD"))
	require.Equal(c.t, []string{"blue adidas", "blue addidas"}, c.suggest("Blüe  ad"))
	// Hundreds of more frequent completions occur without the first word.
	require.Equal(c.t, []string{"jacket carhartt"}, c.suggest("jacket car"))
	require.Len(c.t, c.suggest("car"), 10)
	require.Empty(c.t, c.suggest("wallet w"))
	require.Empty(c.t, c.suggest("!"))
	c.writeOperations(object{"op": "delete", "id": "prefixes/z"})
	require.Empty(c.t, c.suggest("carhar"))
}

func checkTextFilters(c *searchCluster) {
	filter := object{"category": "typos", "$text": "addidas"}
	requireLetters(c.t, "ab",
		c.collectPages("/v1/query", object{"filter": filter, "limit": 1, "order_by": object{"field": "price"}}, nil), "")
	ranked := c.search(object{"text": "blue", "filter": filter, "count": true})
	requireLetters(c.t, "a", ranked, "blue")
	require.Equal(c.t, 1, *ranked.Count)
	unfiltered := c.search(object{"text": "blue", "filter": object{"$id": "typos/a"}})
	require.InEpsilon(c.t, unfiltered.Records[0].Score, ranked.Records[0].Score, 0.01, "$text ranks nothing")
	facets := c.postStrong("/v1/facets", object{"filter": object{"$text": "ihpone 13"}, "facets": object{"category": object{}}})
	require.Equal(c.t, []facetBucket{{"codes", 2}}, facets.Facets["category"])
	require.Equal(c.t, []string{"iphone"}, facets.Corrections["ihpone"])
}

func checkTextRefusals(c *searchCluster) {
	long := strings.Repeat("a", 1025)
	c.requireRefusal("/v1/search", object{"text": long}, "text has 1025 bytes, above the limit of 1024")
	c.requireRefusal("/v1/count", object{"filter": object{"$text": long}}, "filter.$text has 1025 bytes")
	c.requireRefusal("/v1/suggest", object{"prefix": long}, "prefix has 1025 bytes")
	c.requireRefusal("/v1/search", object{"text": object{"query": "a", "match": "most"}}, "text.match is")
	c.requireRefusal("/v1/search", object{"text": object{"prefix": true}}, "text has no query")
	c.requireRefusal("/v1/query", object{"filter": object{"$or": []object{{"$text": "a"}}}}, "filter.$or[0] has $text")
	c.requireRefusal("/v1/purges", object{"filter": object{"$text": "🦄", "price": 1}}, "filter has $text")
	c.requireRefusal("/v1/purges", object{"filter": object{"$text": "a"}, "dry_run": true}, "filter has $text")
	var synonyms [][]string
	for i := range 300 {
		synonyms = append(synonyms, []string{fmt.Sprint("a", i), fmt.Sprint(i, long[:1000])})
	}
	status, response := c.sendJSON("PUT", "/v1/text", object{"synonyms": synonyms})
	require.Equal(c.t, 400, status)
	require.Contains(c.t, response, "more than 262144 bytes")
	cursor := c.search(object{"text": "jacket", "k": 1}).NextCursor
	c.requireRefusal("/v1/search", object{"text": "blue", "cursor": cursor}, "belongs to another")
	// The 33rd term counts.
	requireLetters(c.t, "", c.searchCategory("codes", strings.Repeat("75192 ", 32)+"unicycle", nil), "33 terms")
	requireLetters(c.t, "fg", c.searchCategory("codes", `-lego "(* \`, nil), "operators")
}

func TestExistsFindsListingsWithoutAText(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 1)
	c.writeOperations(newPut("/a", object{"title": "coat", "description": "warm", "price": 1}, 0, 0),
		newPut("/b", object{"title": "coat", "price": 2}, 0, 1), newPut("/c", object{"title": "!", "description": ""}, 0, 2),
		newPut("/d", object{"price": 4}, 0, 3))
	present, absent := object{"exists": true}, object{"exists": false}
	requireMatches := func(expected string, filter object) {
		t.Helper()
		for _, body := range []object{{"limit": 1}, {"limit": 1, "order_by": object{"field": "price"}}} {
			body["filter"] = filter
			requireLetters(t, expected, c.collectPages("/v1/query", body, nil), fmt.Sprint(filter))
		}
		nearest := c.search(object{"embedding": []int{0, 0}, "filter": filter, "count": true})
		requireLetters(t, expected, nearest, fmt.Sprint(filter))
		require.Equal(t, len(expected), *nearest.Count)
	}
	requireMatches("a", object{"description": present})
	requireMatches("bc", object{"description": absent, "title": present})
	requireMatches("ad", object{"$or": []object{{"description": present}, {"title": absent}}})
	requireLetters(t, "b", c.search(object{"text": "coat", "filter": object{"description": absent}}), "coat")

	c.writeOperations(object{"op": "patch", "id": "/a", "fields": object{"description": nil}},
		object{"op": "patch", "id": "/d", "fields": object{"description": "new"}})
	requireMatches("d", object{"description": present})
	require.NoError(t, c.Stop(t.Context()))
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	requireMatches("abc", object{"description": absent, "title": present})
	requireMatches("d", object{"description": present})

	c.requireRefusal("/v1/query", object{"filter": object{"title": "coat"}}, "expected only exists")
	c.requireRefusal("/v1/purges", object{"filter": object{"$or": []object{{"title": absent}}}},
		"which a purge or an update does not take")
}

func TestExistsWorksForManyTextFields(t *testing.T) {
	t.Parallel()
	const fieldCount = 40
	c, fields := &searchCluster{testCluster: startNodes(t, localcluster.Config{NodeCount: 1})}, map[string]string{}
	var operations []object
	for i := range fieldCount {
		name := fmt.Sprintf("title_%02d", i)
		fields[name], operations = "text", append(operations, newPut(name, object{name: "coat"}))
	}
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{
		Replicas: 1, Schema: &lagboundv1.Schema{Dimensions: 2, Fields: fields},
	})
	require.NoError(t, err)
	c.writeOperations(operations...)
	requireEachField := func() {
		for name := range fields {
			found := c.search(object{"text": "coat", "filter": object{name: object{"exists": true}}, "count": true})
			require.Equal(t, 1, *found.Count, name)
			require.Equal(t, name, found.Records[0].ID)
		}
	}
	requireEachField()
	require.NoError(t, c.Stop(t.Context()))
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	requireEachField()
	c.requireConsistent()
}
