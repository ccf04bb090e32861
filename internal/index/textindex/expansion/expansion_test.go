package expansion

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

func generateWords(format string, count int) (words []string) {
	for i := range count {
		words = append(words, fmt.Sprintf(format, i))
	}
	return words
}

func TestAutoTriesCorrectionsBeforeAnyTerm(t *testing.T) {
	c := newCatalog(t, "en@1", "black jackets", "blank paper", "red hat")
	c.options.Match = MatchAuto
	corrected := c.searchText("Blank jackest")
	assert.Equal(t, "a", string(corrected.names))
	assert.Equal(t, map[string][]string{"blank": {"black"}, "jackest": {"jackets"}}, corrected.Corrections)
	assert.True(t, corrected.Query.RequiresAll)

	c.options.CorrectsTypos = false
	relaxed := c.searchText("blank jacket")
	assert.Equal(t, "ab", string(relaxed.names))
	assert.False(t, relaxed.Query.RequiresAll)
}

func TestLaterAttemptsDoNotChangeEarlierOnes(t *testing.T) {
	c := newCatalog(t, "none@1", "black", "blank")
	parsed, err := c.parser.ParseQuery("blank")
	require.NoError(t, err)
	attempts := slices.Collect(parsed.IterateAttempts(c.statistics, Options{Match: MatchAuto, CorrectsTypos: true}))
	require.Len(t, attempts, 3)
	assert.Empty(t, attempts[0].Corrections)
	assert.Equal(t, 1, attempts[0].Query.CountTerms())
	assert.True(t, attempts[1].Query.RequiresAll)
}

func TestCompletionsNeedNoStatisticsAndReportTheirLimit(t *testing.T) {
	for _, count := range []int{MaxCompletions, MaxCompletions + 1} {
		titles := generateWords("rtx%d", count)
		for _, c := range []*catalog{newCatalog(t, "none@1"), newCatalog(t, "none@1", titles...)} {
			c.titles, c.options.MatchesPrefix = titles, true
			found := c.searchText("rtx")
			assert.Len(t, found.names, MaxCompletions)
			assert.Equal(t, count > MaxCompletions, found.IsIncomplete)
		}
	}
}

func TestOutdatedStatisticsDoNotDisplaceCompletions(t *testing.T) {
	c := newCatalog(t, "none@1", generateWords("rtx%d", 300)...)
	c.titles, c.options.MatchesPrefix = generateWords("rtx9%dti", MaxCompletions), true
	found := c.searchText("rtx")
	assert.Len(t, found.names, MaxCompletions)
	assert.False(t, found.IsIncomplete)
}

func TestPrefixMayBeLongerThanTheStem(t *testing.T) {
	c := newCatalog(t, "en@1", "running shoes", "rung")
	c.options.MatchesPrefix = true
	c.assertMatches("a", "runni", "running")
}

func TestQueryLimits(t *testing.T) {
	c := newCatalog(t, "none@1", "red", "reddish")
	c.options.MatchesPrefix = true
	c.assertMatches("b", strings.Repeat("reddish ", textquery.MaxShortClauses)+"reddi")
	c.assertMatches("", strings.Repeat("red ", textquery.MaxShortClauses)+"blue")
	c.assertMatches("", strings.Repeat("x", MaxQueryBytes))
	_, err := c.parser.ParseQuery(strings.Repeat("x", MaxQueryBytes+1))
	assert.EqualError(t, err, "query has 1025 bytes, but the limit is 1024")

	c.setSynonyms(append(generateWords("a b c %d", MaxEquivalents), "red"))
	found := c.searchText(strings.Repeat("red ", textquery.MaxShortClauses))
	assert.Equal(t, "a", string(found.names))
	assert.True(t, found.IsIncomplete)
}

func TestInvalidSynonymsAreRefused(t *testing.T) {
	textAnalyzer := newCatalog(t, "none@1").parser.analyzer
	for expectedMessage, groups := range map[string][][]string{
		"synonyms[1]: a group needs at least 2 phrases": {{"a", "b"}, {"c"}},
		`"!!!" has 0 terms`:                             {{"a", "!!!"}},
		"has 9 terms":                                   {{"a", "1 2 3 4 5 6 7 8 9"}},
		"a phrase has 2000 bytes":                       {{"a", strings.Repeat("x", 2000)}},
		`"w0" has more than 32 synonyms`:                {generateWords("w%d", MaxEquivalents+2)},
		"more than 20000 phrases":                       {generateWords("w%d", MaxSynonymPhrases+1)},
	} {
		assert.ErrorContains(t, ValidateSynonyms(textAnalyzer, groups), expectedMessage)
	}
}

func TestSuggestionsAreFoldedUnstemmedAndFrequentFirst(t *testing.T) {
	c := newCatalog(t, "en@1", "Nike running shoes", "running shorts", "Nike runners", "rug")
	for prefix, expected := range map[string][]string{
		" NÍKE  Run": {"nike running", "nike runners"}, "ru! ": {"running", "rug"}, "x": nil, "🦄": nil,
	} {
		suggestions, err := c.parser.IterateSuggestions(c.statistics, prefix, 2)
		require.NoError(t, err)
		var texts []string
		for suggestion := range suggestions {
			texts = append(texts, suggestion.Text)
			assert.Equal(t, strings.Fields(suggestion.Text), suggestion.Words)
			assert.Equal(t, len(suggestion.Words), suggestion.Query.CountTerms())
			assert.NoError(t, suggestion.Query.Validate())
		}
		assert.Equal(t, expected, texts)
	}
	_, err := c.parser.IterateSuggestions(c.statistics, strings.Repeat("x", 2000), 2)
	assert.ErrorContains(t, err, "prefix has 2000 bytes")
}

func TestSuggestionHasTheWordsOfItsText(t *testing.T) {
	checkEachAnalyzer(t, []string{"lampe", "l'argent"}, func(c *catalog) {
		suggestions, err := c.parser.IterateSuggestions(c.statistics, "l'a", 10)
		require.NoError(t, err)
		wordsByText := map[string][]string{}
		for suggestion := range suggestions {
			wordsByText[suggestion.Text] = suggestion.Words
		}
		assert.Equal(t, map[string][]string{"l'ampe": {"l", "ampe", "lampe"}, "l'argent": {"l", "argent", "largent"}}, wordsByText)
	})
}

func TestRepeatedAttemptKeepsTheChoicesAndWeightsOfThePrevious(t *testing.T) {
	titles := []string{"red chairs", "red coat", "gold chain"}
	before, after := newCatalog(t, "none@2", titles...), newCatalog(t, "en@2", append(titles, "red hat", "red chairz")...)
	before.options.Match, after.options.Match = MatchAuto, MatchAuto
	first := before.searchText("red chiars")
	require.Equal(t, "a", string(first.names))
	after.options.Previous = &first.Attempt
	repeated := after.searchText("red chiars")
	assert.Equal(t, "a", string(repeated.names))
	assert.Equal(t, first.Corrections, repeated.Corrections)
	assert.Equal(t, first.Query.Clauses[0], repeated.Query.Clauses[0])

	after.titles = titles[1:]
	assert.Empty(t, after.searchText("red chiars").names, "the query was widened")
}
