package termstats

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"
)

// endingSeparator divides a key of Statistics.endings. No word has it.
const endingSeparator = "\x00"

// StemFunction returns the term of a word.
type StemFunction func(word string) string

// ReplaceWordsBySample is ReplaceWords for the words of only some documents. It also keeps the endings by which they
// differ from their stems, so that DeriveCorrections can restore the words that the sample lacks.
func (s *Statistics) ReplaceWordsBySample(words Frequencies, stemWord StemFunction) (*Statistics, error) {
	wordCounts := map[string]int{endingSeparator: 1}
	for text := range words {
		word := string(text)
		stem, length := stemWord(word), 0
		for length < min(len(word), len(stem)) && word[length] == stem[length] {
			length++
		}
		for length < len(word) && !utf8.RuneStart(word[length]) {
			length--
		}
		wordCounts[word[length:]+endingSeparator+stem[length:]]++
	}
	keys := slices.Sorted(maps.Keys(wordCounts))
	return buildWithLimit(s.documentCount, s.IterateTerms(), words, func(yield func([]byte, int) bool) {
		for _, key := range keys {
			if !yield([]byte(key), wordCounts[key]) {
				return
			}
		}
	}, MaxEntries, s.maxSetBytes)
}

// HasSampledWords reports whether a document may have a word that the statistics lack, although they have its term.
func (s *Statistics) HasSampledWords() bool { return s.endings != nil }

// HasWord reports whether the statistics have the unstemmed word.
func (s *Statistics) HasWord(word string) bool {
	isFound, _ := s.words.Contains([]byte(word))
	return isFound
}

// stemPattern stands for the stems within editCount edits of text.
type stemPattern struct {
	text      string
	editCount int
}

// DeriveCorrections is FindCorrections for the words that consist of a term and a known ending. It returns one word
// for each term, with the term's frequency, and nothing unless HasSampledWords.
func (s *Statistics) DeriveCorrections(word string, stemWord StemFunction, limit int) (corrections []Word) {
	editCount := countAllowedEdits(word)
	if editCount == 0 || !s.HasSampledWords() {
		return nil
	}
	typed, stemsByPattern, correctionsByStem := []rune(word), map[stemPattern][]Word{}, map[string]Word{}
	compareCorrections := func(a, b Word) int {
		distances := computeBoundedDistance(typed, []rune(a.Text)) - computeBoundedDistance(typed, []rune(b.Text))
		return cmp.Or(distances, b.Frequency-a.Frequency, strings.Compare(a.Text, b.Text))
	}
	for key := range iterateFST(func() (fstIterator, error) { return s.endings.Iterator(nil, nil) }) {
		if !s.addWork(endingNanoseconds) {
			return nil
		}
		wordEnding, stemEnding, _ := strings.Cut(string(key), endingSeparator)
		for _, pattern := range listRootPatterns(typed, []rune(wordEnding), editCount) {
			pattern.text += stemEnding
			stems, isKnown := stemsByPattern[pattern]
			if !isKnown {
				stems = s.findStems(pattern)
				stemsByPattern[pattern] = stems
			}
			s.addWork(endingNanoseconds * len(stems))
			for _, stem := range stems {
				root, hasEnding := strings.CutSuffix(stem.Text, stemEnding)
				derived := Word{root + wordEnding, stem.Frequency}
				best, hasBest := correctionsByStem[stem.Text]
				if hasEnding && (!hasBest || compareCorrections(derived, best) < 0) && stemWord(derived.Text) == stem.Text {
					correctionsByStem[stem.Text] = derived
				}
			}
		}
	}
	delete(correctionsByStem, stemWord(word))
	corrections = slices.SortedFunc(maps.Values(correctionsByStem), compareCorrections)
	return corrections[:min(len(corrections), limit)]
}

// listRootPatterns returns what remains of typed, and of editCount, for each way in which its end can become ending.
func listRootPatterns(typed, ending []rune, editCount int) (patterns []stemPattern) {
	expectedLength := len(typed) - len(ending)
	for length := max(1, expectedLength-editCount); length <= min(len(typed), expectedLength+editCount); length++ {
		if remaining := editCount - computeBoundedDistance(typed[length:], ending); remaining >= 0 {
			patterns = append(patterns, stemPattern{string(typed[:length]), remaining})
		}
		// A transposition may have exchanged the last letter of the root and the first of the ending.
		if length >= 2 && length < len(typed) && len(ending) > 0 && typed[length-1] == ending[0] {
			if remaining := editCount - 1 - computeBoundedDistance(typed[length+1:], ending[1:]); remaining >= 0 {
				patterns = append(patterns, stemPattern{string(typed[:length-1]) + string(typed[length]), remaining})
			}
		}
	}
	return patterns
}

func (s *Statistics) findStems(pattern stemPattern) (stems []Word) {
	if pattern.editCount == 0 {
		if frequency := s.GetFrequency(pattern.text); frequency > 0 {
			stems = append(stems, Word{pattern.text, frequency})
		}
		return stems
	}
	for stem, frequency := range s.iterateNearStrings(s.terms, pattern.text, pattern.editCount) {
		stems = append(stems, Word{string(stem), frequency})
	}
	return stems
}

// computeBoundedDistance returns the distance of optimal string alignment, or any value above maxEdits if it exceeds that.
func computeBoundedDistance(a, b []rune) int {
	automaton := editAutomaton{word: a}
	state := initialEditState
	for _, letter := range b {
		if state = automaton.appendLetter(&state, letter); slices.Min(state.band[:]) > maxEdits {
			break
		}
	}
	if index := len(a) - len(b) + maxEdits; index >= 0 && index < bandWidth {
		return int(state.band[index])
	}
	return maxEdits + 1
}
