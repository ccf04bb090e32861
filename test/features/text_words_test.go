package features_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/test/testtier"
)

// startEnglishCluster has the text fields title and description, and two shards.
func startEnglishCluster(t *testing.T, config localcluster.Config, replicaCount uint32) *searchCluster {
	c := &searchCluster{testCluster: startNodes(t, config)}
	_, err := c.Init(t.Context(), &lagboundv1.InitRequest{Replicas: replicaCount, Shards: 2, Schema: &lagboundv1.Schema{
		Dimensions: dimensions, Text: &lagboundv1.TextSettings{Language: "en"},
		Fields: map[string]string{"title": "text", "description": "text", "price": "int64"},
	}})
	require.NoError(t, err)
	return c
}

// listExpectedSuggestions returns the first ten completions of prefix among the titles that have the word head, if any.
func listExpectedSuggestions(titles [][]string, head, prefix string) []string {
	frequencies, suggestions := map[string]int{}, map[string]bool{}
	for _, words := range titles {
		for _, word := range words {
			frequencies[word]++
			if strings.HasPrefix(word, prefix) && word != head && (head == "" || slices.Contains(words, head)) {
				suggestions[word] = true
			}
		}
	}
	expected := slices.SortedFunc(maps.Keys(suggestions), func(a, b string) int {
		return cmp.Or(frequencies[b]-frequencies[a], strings.Compare(a, b))
	})
	for i, word := range expected {
		expected[i] = strings.TrimSpace(head + " " + word)
	}
	return expected[:min(len(expected), 10)]
}

// The forms of a root have very different frequencies, and any of them may be the rare one.
func TestPrefixesAndSuggestionsComeFromWords(t *testing.T) {
	t.Parallel()
	c, random := startEnglishCluster(t, localcluster.Config{NodeCount: 2}, 1), rand.New(rand.NewPCG(1, 2))
	roots, endings := strings.Fields("boot book print collect dress install"), strings.Split(",s,ed,ing,ings,ion,ions,ively", ",")
	titles, operations := make([][]string, 4000), []object(nil)
	for i := range titles {
		for range 1 + random.IntN(3) {
			root, rank := random.IntN(len(roots)), 0
			for random.IntN(4) == 0 {
				rank++
			}
			if word := roots[root] + endings[(rank+len(endings)-root)%len(endings)]; !slices.Contains(titles[i], word) {
				titles[i] = append(titles[i], word)
			}
		}
		operations = append(operations, newPut(fmt.Sprint("m", i), object{"title": strings.Join(titles[i], " ")}))
	}
	c.writeOperations(operations...)
	c.writeOperations(newPut("new", object{"title": "organization"}))
	for length := range len("organization") {
		text := object{"query": "organization"[:length+1], "prefix": true, "typos": false}
		require.Equal(t, []string{"new"}, c.postStrong("/v1/query", object{"filter": object{"$text": text}}).listIDs(), text)
	}
	c.waitForStatistics("zz")
	for range 300 {
		word := roots[random.IntN(len(roots))] + endings[random.IntN(len(endings))]
		head, prefix := "", word[:2+random.IntN(len(word)-1)]
		if other := roots[random.IntN(len(roots))] + endings[random.IntN(len(endings))]; random.IntN(2) == 0 && other != prefix {
			head = other
		}
		expected := listExpectedSuggestions(titles, head, prefix)
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(c.suggest(head+" "+prefix)), "%s %s", head, prefix)
	}

	c.writeOperations(newPut("a", object{"title": "lampe"}), newPut("b", object{"title": "l'argent"}))
	c.waitForStatistics("zzz")
	require.Equal(t, []string{"l'argent"}, c.suggest("l'a"))
}

func TestJapaneseAndKoreanSuggestionsAreWholeWords(t *testing.T) {
	t.Parallel()
	c := startEnglishCluster(t, localcluster.Config{NodeCount: 2}, 1)
	for i, title := range []string{
		"Nike 黒のスニーカー", "白スニーカー", "Puma ｽﾆｰｸ 腕時計", "나이키 운동화", "운동화", "검정 운동복", "我们的运动鞋非常好看",
	} {
		c.writeOperations(newPut(fmt.Sprint("m", i), object{"title": title}))
	}
	c.waitForStatistics("loaded")
	for prefix, expected := range map[string][]string{
		"ス": {"スニーカー", "スニーク"}, "スニ": {"スニーカー", "スニーク"}, "スニーカ": {"スニーカー"}, "puma スニ": {"puma スニーク"},
		"黒のス": {"黒のスニーカー"}, "腕": {"腕時計"}, "운": {"운동화", "운동복"}, "검정 운동": {"검정 운동복"}, "运": {"运", "运动"}, "운전": {},
	} {
		require.Equal(t, fmt.Sprint(expected), fmt.Sprint(c.suggest(prefix)), prefix)
	}
}

func TestCorrectionsFollowAnEditThatKeepsTheStem(t *testing.T) {
	t.Parallel()
	c := startEnglishCluster(t, localcluster.Config{NodeCount: 1}, 1)
	operations := make([]object, termstats.SampledDocumentCount+1000)
	for i := range operations {
		operations[i] = newPut(fmt.Sprint("m", i), object{"title": "wool coats"})
	}
	c.writeOperations(operations...)
	for _, edit := range [][2]string{{"painted", "paimted"}, {"paintings", "paintimgs"}} {
		c.writeOperations(newPut("m0", object{"title": edit[0]}))
		c.waitUntil(edit[1]+" is corrected", func() bool { return len(c.search(object{"text": edit[1]}).Records) == 1 })
	}
}

func TestLaterPageKeepsItsTermsAfterARebuild(t *testing.T) {
	t.Parallel()
	c := startEnglishCluster(t, localcluster.Config{NodeCount: 1}, 1)
	for i, title := range []string{"red chair", "red chair", "red coat", "gold chain"} {
		c.writeOperations(newPut(fmt.Sprint("m", i), object{"title": title}))
	}
	c.waitForStatistics("loaded")
	for i, text := range []string{"red chair", "chair", "red chiar"} {
		for path, body := range map[string]object{
			"/v1/search": {"text": text, "k": 2}, "/v1/query": {"filter": object{"$text": text}, "limit": 1},
		} {
			first := c.postStrong(path, body)
			require.NotEmpty(t, first.NextCursor)
			// A node that has stalled cannot order two requests for one index, and asks for a repeat.
			c.waitUntil("the weight is set", func() bool {
				status, text := c.sendJSON("PUT", "/v1/indexes/description", object{"type": "text", "weight": 10*i + len(path)})
				require.Contains(t, []int{200, 503}, status, text)
				return status == 200
			})
			c.waitForIndexes()
			body["cursor"] = first.NextCursor
			second := c.postStrong(path, body)
			require.ElementsMatch(t, []string{"m0", "m1"}, append(first.listIDs(), second.listIDs()...), "%s %s", path, text)
			require.Equal(t, first.TextMatch, second.TextMatch)
			require.Equal(t, first.Corrections, second.Corrections)
		}
	}
}

// startPreviousEnglishCluster returns nodes of the previous release, and the path of this one.
func startPreviousEnglishCluster(t *testing.T, config localcluster.Config) (c *searchCluster, currentBinary string) {
	if config.Binary = os.Getenv("LAGBOUND_PREVIOUS_BINARY"); config.Binary == "" {
		testtier.SkipOutsideCI(t, "needs LAGBOUND_PREVIOUS_BINARY")
	}
	return startEnglishCluster(t, config, uint32(config.NodeCount)), os.Args[0]
}

func (c *searchCluster) restartNode(node *localcluster.Node, binary string, arguments ...string) {
	require.NoError(c.t, node.Stop(c.t.Context()))
	node.Binary, node.Arguments = binary, arguments
	require.NoError(c.t, node.Start())
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
}

// findsListedSize is true only once the index has the latest analyzer.
func (c *searchCluster) findsListedSize() bool {
	return len(c.search(object{"text": object{"query": "sandals 39", "match": "all"}}).Records) == 1
}

func TestTextIndexOfThePreviousReleaseIsRebuiltAfterTheFinalization(t *testing.T) {
	t.Parallel()
	c, currentBinary := startPreviousEnglishCluster(t, localcluster.Config{NodeCount: 3})
	operations := []object{newPut("sizes", object{"title": "sandals 38,39,40"})}
	for i := range 5000 {
		operations = append(operations, newPut(fmt.Sprint("m", i), object{"title": "running shoes"}))
	}
	c.writeOperations(operations...)
	c.waitForStatistics("loaded")
	requireAnswers := func() {
		for range c.GetNodes() {
			text := object{"query": "shoe runni", "prefix": true, "typos": false}
			require.Equal(t, 5000, *c.postStrong("/v1/count", object{"filter": object{"$text": text}}).Count)
			require.Equal(t, []string{"shoes running"}, c.suggest("shoes ru"))
		}
	}
	for _, node := range c.GetNodes() {
		c.restartNode(node, currentBinary, "--postpone-finalization")
		requireAnswers()
	}
	require.False(t, c.findsListedSize())
	longQuery := object{"text": object{"query": strings.Repeat("sandals ", 32) + "shoes", "match": "all"}}
	require.True(t, c.search(longQuery).IncompleteTerms)
	c.requireSuccess("finalize-upgrade")
	c.waitUntil("the index is rebuilt", func() bool { requireAnswers(); return c.findsListedSize() })
	requireAnswers()
	require.Empty(t, c.search(longQuery).Records)
	c.requireConsistent()
}

func TestFullNodeKeepsItsTextIndexUntilTheRebuildFits(t *testing.T) {
	t.Parallel()
	c, currentBinary := startPreviousEnglishCluster(t, localcluster.Config{NodeCount: 1, MemoryLimit: 160 << 20})
	c.writeOperations(newPut("sizes", object{"title": "sandals 38,39,40 coat"}))
	c.fillWithText(rand.New(rand.NewPCG(1, 1)), 0)
	c.restartNode(c.GetNodes()[0], currentBinary)
	c.waitUntil("status says why the index stays", func() bool {
		return strings.Contains(strings.Join(c.getStatus().Warnings, ""), "the index backfill on node n1 is waiting")
	})
	c.requireAllTextsMatch()
	c.restartNode(c.GetNodes()[0], currentBinary)
	c.requireResponse("PUT", "/v1/text", object{"language": "en", "synonyms": [][]string{{"coat", "parka"}}})
	c.requireWordCount(int(c.getStatus().RecordCount), "parka")

	c.requireSuccess(`purge --wait --filter {"price":{"lt":20}}`)
	c.waitUntil("another index is accepted", func() bool {
		status, _ := c.sendJSON("PUT", "/v1/indexes/sold", object{"type": "bool"})
		return status == 200
	})
	c.waitUntil("that index is ready", func() bool {
		status, _ := c.sendJSON("POST", "/v1/count", object{"filter": object{"sold": true}})
		return status == 200
	})
	c.writeOperations(newPut("new", object{"title": "coat"}))
	require.False(t, c.findsListedSize())

	c.requireSuccess(`purge --wait --filter {"price":{"lt":90}}`)
	c.waitUntil("the index is rebuilt", c.findsListedSize)
	c.requireAllTextsMatch()
}
