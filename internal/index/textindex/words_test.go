package textindex

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

// newInflectedFixture returns an index whose records were written twice, and the words that each has now.
func newInflectedFixture(t *testing.T) (f *fixture, wordsByID []map[string]bool) {
	const recordCount = 150
	f, random := newFixture(t, recordCount, 64<<20, listingLengths), rand.New(rand.NewPCG(1, 1))
	roots := strings.Fields("run runn knit knitt organ organiz boot decor bod l d tabl " + strings.Repeat("ta", 29))
	endings := strings.Split(",,s,e,es,ed,ing,ings,ation,ations,y,ies,ying,ively,-top", ",")
	wordsByID = make([]map[string]bool, recordCount)
	tokenizer := f.index.config.Analyzer.NewTokenizer()
	for _, id := range append(random.Perm(recordCount), random.Perm(recordCount)...) {
		document := make(Document, 2)
		wordsByID[id] = map[string]bool{}
		for range 1 + random.IntN(6) {
			field := &document[random.IntN(2)]
			*field = append(*field, chooseElement(random, roots)+chooseElement(random, endings)+" "...)
		}
		for _, text := range document {
			tokenizer.VisitTokens(text, func(token analyzer.Token) { wordsByID[id][string(token.Word)] = true })
		}
		require.NoError(t, f.applyChanges([]change{{id: uint32(id), document: document}}))
		f.runMergeSteps(1, MaxGarbagePercent)
	}
	return f, wordsByID
}

func TestEveryPrefixOfAWordFindsItsRecordWithoutStatistics(t *testing.T) {
	f, wordsByID := newInflectedFixture(t)
	idsByPrefix := map[string][]uint32{}
	for id, words := range wordsByID {
		for word := range words {
			for length := range len(word) {
				idsByPrefix[word[:length+1]] = append(idsByPrefix[word[:length+1]], uint32(id))
			}
		}
	}
	for prefix, expectedIDs := range idsByPrefix {
		completions, err := f.index.ListCompletions(f.table.runSlice, prefix, expansion.MaxCompletions+1)
		require.NoError(t, err)
		options, ids := expansion.Options{MatchesPrefix: true, IndexedCompletions: completions}, []uint32(nil)
		for attempt := range f.parseQuery(prefix).IterateAttempts(termstats.GetEmpty(), options) {
			require.False(t, attempt.IsIncomplete)
			for _, found := range f.readAnswer(request{query: attempt.Query, limit: len(wordsByID)}).hits {
				ids = append(ids, found.id)
			}
		}
		require.Subset(t, ids, expectedIDs, "prefix=%q", prefix)
	}
}

func TestStatisticsHaveExactlyTheWordsOfTheRecords(t *testing.T) {
	f, wordsByID := newInflectedFixture(t)
	expected, actual := map[string]int{}, map[string]int{}
	for _, words := range wordsByID {
		for word := range words {
			expected[word]++
		}
	}
	statistics, _, err := f.index.BuildStatistics(f.table.newSource(), memory.NewBudget("scratch", 1<<20), 1<<20)
	require.NoError(t, err)
	for _, word := range statistics.FindCompletions("", 1<<20) {
		actual[word.Text] = word.Frequency
	}
	require.Equal(t, expected, actual)
}
