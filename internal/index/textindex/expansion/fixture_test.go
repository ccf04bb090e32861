package expansion

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

// catalog searches titles by scoring each. A test names the first titles a, b, c and so on.
type catalog struct {
	t          *testing.T
	titles     []string
	parser     *Parser
	fields     []bm25.Field
	statistics *termstats.Statistics
	options    Options
}

func newCatalog(t *testing.T, analyzerName string, titles ...string) *catalog {
	textAnalyzer, err := analyzer.New(analyzerName)
	require.NoError(t, err)
	field, err := bm25.NewField(bm25.DefaultFieldWeight, bm25.DefaultMeanLength)
	require.NoError(t, err)
	c := &catalog{t: t, titles: titles, parser: &Parser{analyzer: textAnalyzer}, fields: []bm25.Field{field}}
	c.options.CorrectsTypos = true
	c.statistics, err = termstats.Build(len(titles), c.countTerms(textAnalyzer), c.countTerms(textAnalyzer.RemoveStemming()))
	require.NoError(t, err)
	return c
}

func (c *catalog) countTerms(textAnalyzer *analyzer.Analyzer) termstats.Frequencies {
	batch, frequencies := bm25.NewBatch(textAnalyzer, c.fields), map[string]int{}
	for _, title := range c.titles {
		batch.AddDocument([][]byte{[]byte(title)})
	}
	for _, posting := range batch.GetPostings() {
		frequencies[string(batch.GetTerm(int(posting.TermIndex)))]++
	}
	return func(yield func([]byte, int) bool) {
		for _, term := range slices.Sorted(maps.Keys(frequencies)) {
			if !yield([]byte(term), frequencies[term]) {
				return
			}
		}
	}
}

func (c *catalog) setSynonyms(groups ...[]string) {
	require.NoError(c.t, ValidateSynonyms(c.parser.analyzer, groups))
	c.parser = NewParser(c.parser.analyzer, groups)
}

type result struct {
	Attempt
	// scores has 0 for a title that does not match.
	scores []int
	names  []rune
}

func (c *catalog) searchText(text string) (found result) {
	parsed, err := c.parser.ParseQuery(text)
	require.NoError(c.t, err)
	options, batch := c.options, bm25.NewBatch(c.parser.analyzer, c.fields)
	for term := range c.countTerms(c.parser.analyzer) {
		word := strings.Trim(string(term), analyzer.WordMarker)
		isStemListed := word != string(term) && strings.HasPrefix(c.parser.analyzer.StemString(word), parsed.GetPrefix())
		if strings.HasPrefix(word, parsed.GetPrefix()) && !isStemListed && len(options.IndexedCompletions) <= MaxCompletions {
			options.IndexedCompletions = append(options.IndexedCompletions, string(term))
		}
	}
	for attempt := range parsed.IterateAttempts(c.statistics, options) {
		require.NoError(c.t, attempt.Query.Validate())
		found = result{Attempt: attempt}
		for i, title := range c.titles {
			batch.AddDocument([][]byte{[]byte(title)})
			if found.scores = append(found.scores, attempt.Query.ComputeScore(batch.GetImpact)); found.scores[i] > 0 {
				found.names = append(found.names, 'a'+rune(i))
			}
		}
		if len(found.names) > 0 {
			break
		}
	}
	return found
}

func (c *catalog) assertMatches(expectedNames string, texts ...string) {
	c.t.Helper()
	for _, text := range texts {
		assert.Equal(c.t, expectedNames, string(c.searchText(text).names),
			"query=%q analyzer=%s options=%+v", text, c.parser.analyzer.GetName(), c.options)
	}
}

// checkEachAnalyzer runs check without a language and with English, in each version.
func checkEachAnalyzer(t *testing.T, titles []string, check func(*catalog)) {
	for _, name := range []string{"none@1", "en@1", "none@2", "en@2"} {
		check(newCatalog(t, name, titles...))
	}
}

// checkTokenization also runs check without corrections, because they can hide a bug of the tokenizer.
func checkTokenization(t *testing.T, titles []string, check func(*catalog)) {
	checkEachAnalyzer(t, titles, func(c *catalog) {
		check(c)
		c.options = Options{}
		check(c)
	})
}
