package termstats

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/blevesearch/vellum"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

func iterateMap(frequencies map[string]int) Frequencies {
	return func(yield func([]byte, int) bool) {
		for _, text := range slices.Sorted(maps.Keys(frequencies)) {
			if !yield([]byte(text), frequencies[text]) {
				return
			}
		}
	}
}

func collectMap(frequencies Frequencies) map[string]int {
	collected := map[string]int{}
	for text, frequency := range frequencies {
		collected[string(text)] = frequency
	}
	return collected
}

func buildStatistics(t *testing.T, terms, words Frequencies) *Statistics {
	statistics, err := Build(100, terms, words)
	require.NoError(t, err)
	return statistics
}

func TestDecodeDetectsDamage(t *testing.T) {
	original := buildStatistics(t, iterateMap(map[string]int{"run": 50}), iterateMap(map[string]int{"running": 40}))
	decoded, err := Decode(original.GetEncoding())
	require.NoError(t, err)
	assert.Equal(t, original.GetDigest(), decoded.GetDigest())
	assert.Equal(t, bm25.ComputeTermWeight(50, 100), decoded.ComputeWeight("run"))
	assert.Equal(t, bm25.ComputeTermWeight(0, 100), decoded.ComputeWeight("ru"))
	assert.Equal(t, []Word{{"running", 40}}, decoded.FindCompletions("ru", 5))
	for i := range original.GetEncoding() {
		damaged := slices.Clone(original.GetEncoding())
		damaged[i]++
		_, err = Decode(damaged)
		require.ErrorIs(t, err, safefile.ErrCorrupt)
		_, err = Decode(damaged[:i])
		require.ErrorIs(t, err, safefile.ErrCorrupt)
	}
}

func TestOnlyTheMostFrequentEntriesAreKept(t *testing.T) {
	var encoding bytes.Buffer
	require.NoError(t, buildFST(&encoding, iterateMap(map[string]int{"a": 1, "b": 2, "c": 2, "d": 2, "e": 9, "f": 3}), 4, 1000))
	fst, err := vellum.Load(encoding.Bytes())
	require.NoError(t, err)
	assert.Equal(t, map[string]int{"b": 2, "c": 2, "e": 9, "f": 3}, collectMap(sumFrequencies([]*vellum.FST{fst})))
}

func TestMergeAddsFrequencies(t *testing.T) {
	empty := buildStatistics(t, iterateMap(nil), iterateMap(nil))
	merged, err := Merge([]*Statistics{
		buildStatistics(t, iterateMap(map[string]int{"coat": 2, "hat": 1}), iterateMap(map[string]int{"coats": 2})),
		empty,
		buildStatistics(t, iterateMap(map[string]int{"coat": 3}), iterateMap(map[string]int{"coat": 2, "coats": 1})),
	})
	require.NoError(t, err)
	assert.Equal(t, []int{300, 5, 1},
		[]int{merged.GetDocumentCount(), merged.GetFrequency("coat"), merged.GetFrequency("hat")})
	assert.Equal(t, []Word{{"coats", 3}, {"coat", 2}}, merged.FindCompletions("c", 10))

	merged, err = Merge([]*Statistics{empty, empty})
	require.NoError(t, err)
	assert.Empty(t, merged.FindCompletions("", 10))
	assert.Empty(t, merged.FindCorrections("jacket", 10))
	assert.Positive(t, merged.ComputeWeight("jacket"))
}

// computeEditDistance fills the whole matrix of optimal string alignment.
func computeEditDistance(a, b []rune) int {
	var distances [24][24]int
	for i := range len(a) + 1 {
		for j := range len(b) + 1 {
			distances[i][j] = max(i, j)
			if i > 0 && j > 0 {
				distances[i][j] = 1 + min(distances[i-1][j], distances[i][j-1], distances[i-1][j-1])
				if a[i-1] == b[j-1] {
					distances[i][j] = min(distances[i][j], distances[i-1][j-1])
				}
			}
			if i > 1 && j > 1 && a[i-1] == b[j-2] && a[i-2] == b[j-1] {
				distances[i][j] = min(distances[i][j], distances[i-2][j-2]+1)
			}
		}
	}
	return distances[len(a)][len(b)]
}

func TestLookupsEqualAnExhaustiveSearch(t *testing.T) {
	random, frequencies := rand.New(rand.NewPCG(1, 1)), map[string]int{}
	generateWord := func() (word []rune) {
		for range 3 + random.IntN(9) {
			word = append(word, []rune("aaabbяю")[random.IntN(7)])
		}
		return word
	}
	for range 8000 {
		frequencies[string(generateWord())] = 1 + random.IntN(20)
	}
	statistics := buildStatistics(t, iterateMap(frequencies), nil)
	var words []Word
	for text, frequency := range iterateMap(frequencies) {
		words = append(words, Word{string(text), frequency})
	}
	slices.SortStableFunc(words, func(a, b Word) int { return cmp.Compare(b.Frequency, a.Frequency) })
	for range 150 {
		typed, limit := generateWord(), 1<<random.IntN(9)
		var wordsByDistance [16][]Word
		var completions []Word
		for _, word := range words {
			if strings.HasPrefix(word.Text, string(typed[0])) {
				distance := computeEditDistance(typed, []rune(word.Text))
				wordsByDistance[distance] = append(wordsByDistance[distance], word)
			}
			if strings.HasPrefix(word.Text, string(typed[:3])) && len(completions) < limit {
				completions = append(completions, word)
			}
		}
		corrections := slices.Concat(wordsByDistance[1 : 1+(len(typed)-1)/4]...)
		require.Equal(t, corrections[:min(limit, len(corrections))], statistics.FindCorrections(string(typed), limit))
		require.Equal(t, completions, statistics.FindCompletions(string(typed[:3]), limit))
	}
}

func TestWordCounterCountsDocumentsOfUnstemmedWords(t *testing.T) {
	english, err := analyzer.New("en@1")
	require.NoError(t, err)
	field, err := bm25.NewField(1, 1)
	require.NoError(t, err)
	budget := memory.NewBudget("test", 1<<20)
	counter, err := NewWordCounter(budget, english, []bm25.Field{field, field})
	require.NoError(t, err)
	require.NoError(t, counter.AddDocument([][]byte{[]byte("Running shoes"), []byte("shoes")}))
	require.NoError(t, counter.AddDocument([][]byte{nil, []byte("SHOES shoe")}))
	assert.Equal(t, map[string]int{"running": 1, "shoe": 1, "shoes": 2}, collectMap(counter.IterateFrequencies()))
	counter.Close()
	assert.Zero(t, budget.Used())
}
