package expansion

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSynonymsIncludeTheirCompounds(t *testing.T) {
	titles := []string{"tee", "T-shirt", "tshirt", "wifi tshirt", "wifi t-shirt", "gadget"}
	checkTokenization(t, titles, func(c *catalog) {
		c.setSynonyms([]string{"tee", "t-shirt"}, []string{"gadget", "wi-fi t-shirt"})
		c.assertMatches("abcde", "tee", "t-shirt", "tshirt")
		c.assertMatches("def", "gadget", "wifi tshirt", "wi-fi tshirt")
		c.setSynonyms([]string{"tee", "tshirt"})
		c.assertMatches("abcde", "tee", "t-shirt", "tshirt")
	})
}

func TestEqualSynonymsCountOnce(t *testing.T) {
	c := newCatalog(t, "en@2", "sneakers", "w30")
	group := append(generateWords("w%d", MaxEquivalents), "sneaker", "Sneakers")
	c.setSynonyms(group, group, group[1:])
	c.assertMatches("ab", "sneaker", "w0")
	assert.True(t, ExceedsLimitWithDuplicates(c.parser.analyzer, [][]string{group[16:]}))
	assert.False(t, ExceedsLimitWithDuplicates(c.parser.analyzer, [][]string{group[17:]}))
	assert.ErrorContains(t, ValidateSynonyms(c.parser.analyzer, [][]string{group, {"w5", "other"}}),
		`synonyms[1]: "w5" has more than 32 synonyms`)
}

func TestSynonymsOfAnotherAnalyzerFailNoQuery(t *testing.T) {
	c := newCatalog(t, "none@2", "sizes", "1 2 3 4 5 6 7 8 cm", "w39")
	c.parser = NewParser(c.parser.analyzer, [][]string{{"sizes", "1 2 3 4 5 6 7 8 ㎝", "\u0640"}, generateWords("w%d", 40)})
	c.assertMatches("ab", "sizes", "1 2 3 4 5 6 7 8 ㎝")
	c.assertMatches("c", "w0")
}

func TestPhrasesOfAGroupFindEachOther(t *testing.T) {
	random, words := rand.New(rand.NewPCG(1, 1)), strings.Fields("red shoe shoes wi fi t shirt box 10")
	for range 200 {
		group := make([]string, 2+random.IntN(4))
		for i := range group {
			group[i] = words[random.IntN(len(words))]
			for range random.IntN(3) {
				group[i] += []string{" ", "-"}[random.IntN(2)] + words[random.IntN(len(words)-1)]
			}
		}
		spellings := slices.Clone(group)
		for _, text := range group {
			spellings = append(spellings, strings.Replace(text, "-", "", 1))
		}
		// A compound of three parts has no term.
		spellings = slices.DeleteFunc(spellings, func(text string) bool {
			return strings.Contains(text, "-") && !slices.Contains(group, text)
		})
		c := newCatalog(t, "en@2", spellings...)
		c.options = Options{}
		c.setSynonyms(group)
		for _, text := range group {
			require.Len(t, c.searchText(text).names, len(spellings), "group=%q query=%q", group, text)
		}
	}
}

func TestLargestSynonymTableIsSmall(t *testing.T) {
	groups := make([][]string, MaxSynonymPhrases/(MaxEquivalents+1))
	for i := range groups {
		groups[i] = generateWords(fmt.Sprintf("g%dw%%d", i), MaxEquivalents+1)
	}
	getHeapBytes := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	textAnalyzer := newCatalog(t, "none@2").parser.analyzer
	before := getHeapBytes()
	parser := NewParser(textAnalyzer, groups)
	heapBytes := getHeapBytes() - before
	t.Logf("heap_bytes=%d", heapBytes)
	assert.Less(t, heapBytes, 3<<20)
	runtime.KeepAlive(parser)
	runtime.KeepAlive(groups)
}
