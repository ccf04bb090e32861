package termstats

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

func addTypo(random *rand.Rand, word, letters []rune) []rune {
	word = slices.Clone(word)
	switch index, letter := 1+random.IntN(len(word)-1), letters[random.IntN(len(letters))]; random.IntN(4) {
	case 0:
		return slices.Delete(word, index, index+1)
	case 1:
		return slices.Insert(word, index+random.IntN(2), letter)
	case 2:
		word[index] = letter
	default:
		index = max(2, index)
		word[index-1], word[index] = word[index], word[index-1]
	}
	return word
}

func TestTyposOfWordsOutsideTheSampleAreCorrected(t *testing.T) {
	for _, test := range []struct {
		analyzerName, letters string
		endings               []string
	}{
		{"en@1", "abeilmnorsty", []string{"", "s", "ing", "ed", "y", "ies", "ations", "fulness"}},
		{"ru@1", "аблмнорст", []string{"", "ами", "ого", "ая", "ость"}},
	} {
		textAnalyzer, err := analyzer.New(test.analyzerName)
		require.NoError(t, err)
		random, letters := rand.New(rand.NewPCG(1, 1)), []rune(test.letters)
		terms, sample, rareWords := map[string]int{}, map[string]int{}, []string(nil)
		for i := range 20_000 {
			root := make([]rune, 5+random.IntN(3))
			for j := range root {
				root[j] = letters[random.IntN(len(letters))]
			}
			word := string(root) + test.endings[random.IntN(len(test.endings))]
			if terms[textAnalyzer.StemString(word)]++; i < 400 {
				rareWords = append(rareWords, word)
			} else {
				sample[word]++
			}
		}
		part, err := buildStatistics(t, iterateMap(terms), nil).ReplaceWordsBySample(iterateMap(sample), textAnalyzer.StemString)
		require.NoError(t, err)
		statistics, err := Merge([]*Statistics{part, GetEmpty()})
		require.NoError(t, err)
		for _, word := range rareWords {
			typed := addTypo(random, []rune(word), letters)
			if len(typed) > minLettersForTwoEdits {
				typed = addTypo(random, typed, letters)
			}
			stem, editCount := textAnalyzer.StemString(word), countAllowedEdits(string(typed))
			stems := []string{textAnalyzer.StemString(string(typed))}
			for _, correction := range statistics.DeriveCorrections(string(typed), textAnalyzer.StemString, 1000) {
				require.LessOrEqual(t, computeEditDistance(typed, []rune(correction.Text)), editCount,
					"%s for %s", correction.Text, string(typed))
				stems = append(stems, textAnalyzer.StemString(correction.Text))
			}
			if computeEditDistance(typed, []rune(word)) <= editCount {
				require.Contains(t, stems, stem, "%s for %s", word, string(typed))
			}
		}
	}
}
