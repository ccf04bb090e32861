package features_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/test/clustertest"
	"github.com/lagbound/lagbound/test/testtier"
)

// waitForEqualResults returns the result of a search once every node gives the same.
func (c *searchCluster) waitForEqualResults(body object) (result pageResponse) {
	c.waitUntil("all nodes give equal scores", func() bool {
		result = c.search(body)
		for range c.GetNodes() {
			if !slices.EqualFunc(result.Records, c.search(body).Records, func(a, b foundRecord) bool {
				return a.ID == b.ID && a.Score == b.Score
			}) {
				return false
			}
		}
		return true
	})
	return result
}

func TestTextScoresAreEqualAtEveryNodeAndAfterRestarts(t *testing.T) {
	t.Parallel()
	c, random := startSearchCluster(t, 5, 3), rand.New(rand.NewPCG(1, 2))
	var operations []object
	for i := range 3000 {
		title := fmt.Sprint("wool coat w", random.IntN(500))
		if i%100 == 0 {
			title = "makita drill"
		}
		operations = append(operations, newPut(fmt.Sprint("m", i), object{"title": title, "price": i, "category": title[:4]}))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")
	commonScore := c.search(object{"text": "wool", "k": 1}).Records[0].Score

	// Deleted records leave the frequencies.
	c.requireSuccess(`purge --filter {"category":"wool","price":{"gt":1}}`)
	require.Positive(t, c.search(object{"text": "wool"}).Records[0].Score)
	c.waitForStatistics("purged")
	body := object{"text": object{"query": "wool makita", "match": "any"}, "k": 100}
	expected := c.waitForEqualResults(body)
	require.Len(t, expected.Records, 31)
	require.Equal(t, "m1", expected.Records[0].ID)
	require.Greater(t, expected.Records[0].Score, 10*commonScore)
	require.InDelta(t, expected.Records[1].Score, expected.Records[30].Score, 0)
	body["k"] = 7
	require.Equal(t, expected.Records, c.collectPages("/v1/search", body, nil).Records)

	// A restarted node has the statistics from its first answer on.
	body["k"] = 100
	require.NoError(t, c.Stop(t.Context()))
	require.NoError(t, c.StartNodes())
	require.NoError(t, c.WaitUntilReady(t.Context()))
	for range c.GetNodes() {
		require.Equal(t, expected.Records, c.search(body).Records)
	}
}

func TestEmptiedNodeHasTheStatisticsFromItsFirstAnswerOn(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 3)
	var operations []object
	for i := range 300 {
		operations = append(operations, newPut(fmt.Sprint("m", i), object{"title": fmt.Sprint("wool coat w", i%100)}))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")
	expected := c.waitForEqualResults(object{"text": "wool w7"})
	require.Len(t, expected.Records, 3)

	for _, node := range c.GetNodes() {
		node.Kill()
		require.NoError(t, os.RemoveAll(node.DataDirectory))
		require.NoError(t, node.Start())
		var first pageResponse
		require.Eventually(t, func() bool {
			status, text, err := clustertest.SendHTTP(t.Context(), c.Cluster, "POST", node.GetURL("/v1/search"),
				"", `{"text": "wool w7"}`)
			return err == nil && status == 200 && json.Unmarshal([]byte(text), &first) == nil
		}, time.Minute, time.Millisecond)
		require.Equal(t, expected.Records, first.Records, node.Name)
		c.waitUntilRepaired()
	}
}

func TestSampledWordsAreEqualAfterRestarts(t *testing.T) {
	testtier.RequireLong(t)
	t.Parallel()
	c, random := startSearchCluster(t, 5, 3), rand.New(rand.NewPCG(1, 2))
	c.requireHTTP("PUT", "/v1/text", `{"language": "en"}`)
	const letters = "bcdfghklmnprt"
	operations := make([]object, 4*termstats.SampledDocumentCount)
	for i := range operations {
		word := []byte("sto")
		for range 4 {
			word = append(word, letters[random.IntN(len(letters))])
		}
		operations[i] = newPut(fmt.Sprint("m", i), object{"title": string(word) + []string{"ing", "ed"}[random.IntN(2)]})
	}
	c.writeOperations(operations...)
	// Statistics are current 30 s after the last write, and after a change of the cover.
	listSuggestions := func() (suggestions []string) {
		time.Sleep(30 * time.Second)
		for _, letter := range letters {
			suggestions = append(suggestions, c.suggest("sto"+string(letter))...)
		}
		return suggestions
	}
	expected := listSuggestions()
	require.Len(t, expected, 10*len(letters))
	for _, node := range c.GetNodes()[:2] {
		node.Kill()
		require.NoError(t, node.Start())
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
	require.Equal(t, expected, listSuggestions())
}

func TestStatisticsAreBuiltWhileAnyNodeIsPaused(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 3)
	for i, paused := range c.GetNodes() {
		require.NoError(t, paused.Signal(syscall.SIGSTOP))
		word := "absent" + string(rune('a'+i))
		c.writeOperations(newPut(word, object{"title": word}))
		c.waitUntil("the other nodes suggest "+word, func() bool {
			for offset := range 2 {
				c.requestCount = i + offset
				if _, response := c.sendJSON("POST", "/v1/suggest", object{"prefix": "abs"}); !strings.Contains(response, word) {
					return false
				}
			}
			return true
		})
		require.NoError(t, paused.Signal(syscall.SIGCONT))
		require.NoError(t, c.WaitUntilReady(t.Context()))
	}
}

func TestTextRankingIsExactForEveryK(t *testing.T) {
	t.Parallel()
	c, random := startSearchCluster(t, 3, 1), rand.New(rand.NewPCG(3, 4))
	generateText := func(word string) string {
		return strings.Repeat(word+" ", 1+random.IntN(3)) + strings.Repeat("filler ", 1+random.IntN(38))
	}
	operations := []object{newPut("rare", object{"title": generateText("jacket"), "description": generateText("barbour")})}
	for i := range 900 {
		fields := object{"title": generateText("jacket"), "description": generateText("jacket"), "seller": fmt.Sprint("s", i%30)}
		operations = append(operations, newPut(fmt.Sprint("m", i), fields))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")
	text := object{"query": "jacket barbour", "match": "any"}
	all := c.waitForEqualResults(object{"text": text, "k": 1000})
	require.Len(t, all.Records, 901)
	require.Equal(t, "rare", all.Records[0].ID)
	for _, k := range []int{1, 10, 100} {
		require.Equal(t, all.Records[:k], c.search(object{"text": text, "k": k}).Records)
	}
	grouped := object{"text": text, "k": 9, "group_by": object{"field": "seller", "limit": 2}}
	require.Equal(t, limitGroups(all.Records, 2), c.collectPages("/v1/search", grouped, nil).Records)

	// The old index answers while the new one is built.
	c.requireResponse("PUT", "/v1/indexes/title", object{"type": "text", "weight": 0.01})
	c.waitUntil("the new weight applies", func() bool {
		records := c.search(object{"text": text, "k": 1000}).Records
		require.Len(t, records, 901)
		return records[900].Score != all.Records[900].Score
	})
}

// limitGroups keeps the first limit records of each seller, and those without one.
func limitGroups(records []foundRecord, limit int) []foundRecord {
	counts := map[any]int{}
	return slices.DeleteFunc(slices.Clone(records), func(found foundRecord) bool {
		counts[found.Fields["seller"]]++
		return found.Fields["seller"] != nil && counts[found.Fields["seller"]] > limit
	})
}

func TestLanguageAddsStemsAndKeepsSuggestionsUnstemmed(t *testing.T) {
	t.Parallel()
	c := startSearchCluster(t, 3, 1)
	c.putTitles("shoes", "Nike running shoes", "Nike run", "Adidas runs", "Adidas shoe")
	requireLetters(t, "a", c.searchCategory("shoes", "shoes", object{"typos": false}), "shoes")
	c.requireResponse("PUT", "/v1/text", object{"language": "en"})
	c.waitUntil("stems match", func() bool {
		return len(c.searchCategory("shoes", "shoes", object{"typos": false}).Records) == 2
	})
	c.waitForStatistics("stemmed")
	require.Equal(t, []string{"nike run", "nike running"}, c.suggest("nike ru"))
	requireLetters(t, "abc", c.searchCategory("shoes", "runni", object{"prefix": true}), "runni")
	require.Equal(t, []string{"running"}, c.searchCategory("shoes", "runnnig", nil).Corrections["runnnig"])
}

// The words exceed one counter of unstemmed words, and their statistics one chunk of a transfer.
func TestEveryWordOfALargeVocabularyIsSuggested(t *testing.T) {
	t.Parallel()
	c, random := startSearchCluster(t, 2, 2), rand.New(rand.NewPCG(5, 6))
	c.requireResponse("PUT", "/v1/text", object{"language": "en"})
	c.putTitles("shoes", "shoes")
	c.waitUntil("stems match", func() bool { return len(c.searchCategory("shoes", "shoe", nil).Records) == 1 })
	words := make([]string, 60_000)
	for i := range words {
		words[i] = fmt.Sprintf("w%xings", random.Uint64()>>24)
	}
	var operations []object
	for title := range slices.Chunk(words, 50) {
		operations = append(operations, newPut(title[0], object{"title": strings.Join(title, " ")}))
	}
	c.writeOperations(operations...)
	for i := 0; i < len(words); i += 1999 {
		c.waitUntil(words[i]+" is suggested", func() bool { return slices.Contains(c.suggest(words[i][:10]), words[i]) })
	}
}

// A third of the words are in neither the node's sample nor its records for rare terms.
func TestWordsOutsideTheSampleAreCorrectedAndSuggested(t *testing.T) {
	t.Parallel()
	c, random := startSearchCluster(t, 1, 1), rand.New(rand.NewPCG(7, 8))
	c.requireResponse("PUT", "/v1/text", object{"language": "en"})
	c.putTitles("shoes", "shoes")
	c.waitUntil("stems match", func() bool { return len(c.searchCategory("shoes", "shoe", nil).Records) == 1 })
	const consonants, vowels = "bdgkmprt", "aiou"
	words, operations := make([]string, 2*termstats.SampledDocumentCount+5000), []object(nil)
	for i, number := range random.Perm(1 << 20)[:len(words)] {
		for range 4 {
			words[i], number = words[i]+string(vowels[number%4])+string(consonants[number/4%8]), number/32
		}
		words[i] += []string{"ations", "ingly", "fulness"}[i%3]
		operations = append(operations, newPut(words[i], object{"title": words[i]}))
	}
	c.writeOperations(operations...)
	for _, word := range words[len(words)-30:] {
		typed := word[:3] + "z" + word[4:9] + word[10:11] + word[9:10] + word[11:]
		c.waitUntil(typed+" finds "+word, func() bool {
			return len(c.search(object{"text": typed, "filter": object{"$id": word}}).Records) == 1
		})
		for _, length := range []int{8, 11} {
			c.waitUntil(word+" is suggested", func() bool { return slices.Contains(c.suggest(word[:length]), word) })
		}
	}
}
