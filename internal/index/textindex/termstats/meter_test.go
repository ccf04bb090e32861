package termstats

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// countingMeter ends a search after maxCallCount calls.
type countingMeter struct{ callCount, maxCallCount int }

func (m *countingMeter) AddWork(int) bool {
	m.callCount++
	return m.callCount <= m.maxCallCount
}

func TestEverySearchEndsWhenItsMeterDoes(t *testing.T) {
	english, err := analyzer.New("en@1")
	require.NoError(t, err)
	random, terms, words := rand.New(rand.NewPCG(1, 1)), map[string]int{}, map[string]int{}
	for range 3 * minCachedWords {
		word := "k"
		for range 7 {
			word += string("abeilnor"[random.IntN(8)])
		}
		word += []string{"", "s", "ing", "ed", "ations"}[random.IntN(5)]
		terms[english.StemString(word)]++
		words[word] = 1 + random.IntN(1000)
	}
	build := func() *Statistics {
		built, err := buildStatistics(t, iterateMap(terms), nil).ReplaceWordsBySample(iterateMap(words), english.StemString)
		require.NoError(t, err)
		return built
	}
	statistics, unmetered := build(), build()
	for name, search := range map[string]func(*Statistics) []Word{
		"completions":         func(s *Statistics) []Word { return s.FindCompletions("k", 100) },
		"corrections":         func(s *Statistics) []Word { return s.FindCorrections("kabeilnoring", 100) },
		"derived corrections": func(s *Statistics) []Word { return s.DeriveCorrections("kabeilnoring", english.StemString, 100) },
	} {
		// A search that ends rejects the remaining transitions of the states on its path.
		const maxFurtherCallCount = 200
		ended, unlimited := &countingMeter{maxCallCount: 500}, &countingMeter{maxCallCount: math.MaxInt}
		if name == "completions" {
			ended.maxCallCount = minCachedWords + 1
		}
		search(statistics.WithMeter(ended))
		require.Less(t, ended.callCount, ended.maxCallCount+maxFurtherCallCount, name)
		require.Equal(t, search(unmetered), search(statistics.WithMeter(unlimited)), "%s: no partial result is cached", name)
		require.Greater(t, unlimited.callCount, ended.maxCallCount+2*maxFurtherCallCount, name)
	}
}
