package termstats

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"iter"
	"slices"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// replacedCount is the frequency of a replacing word term, with the hash of its stem.
type replacedCount struct {
	stemHash  uint64
	frequency int
}

// ResolveWordTerms takes statistics whose words are the word terms of an index, and returns those with its words.
// The documents of a stem that have no replacing word term have its base word. See analyzer.WordMarker.
func (s *Statistics) ResolveWordTerms(textAnalyzer *analyzer.Analyzer) (*Statistics, error) {
	seed, counts := maphash.MakeSeed(), make([]replacedCount, 0, s.words.Len())
	var buffer [analyzer.MaxTermBytes]byte
	for term, frequency := range iteratePrefix(s.words, analyzer.WordMarker, nil) {
		if word, isReplacing := analyzer.ParseWordTerm(term); isReplacing {
			counts = append(counts, replacedCount{maphash.Bytes(seed, textAnalyzer.StemWordInto(word, buffer[:])), frequency})
		}
	}
	compareHash := func(count replacedCount, hash uint64) int { return cmp.Compare(count.stemHash, hash) }
	slices.SortFunc(counts, func(a, b replacedCount) int { return compareHash(a, b.stemHash) })
	return s.ReplaceWords(uniteFrequencies(s.iterateInflectedWords, func(yield func([]byte, int) bool) {
		for stem, frequency := range s.IterateTerms() {
			hash := maphash.Bytes(seed, stem)
			for i, _ := slices.BinarySearchFunc(counts, hash, compareHash); i < len(counts) && counts[i].stemHash == hash; i++ {
				frequency -= counts[i].frequency
			}
			if frequency > 0 && !yield(stem, frequency) {
				return
			}
		}
	}))
}

// iterateInflectedWords adds up the two word terms of each word.
func (s *Statistics) iterateInflectedWords(yield func([]byte, int) bool) {
	var current []byte
	sum := 0
	for term, frequency := range iteratePrefix(s.words, analyzer.WordMarker, nil) {
		if word, _ := analyzer.ParseWordTerm(term); !bytes.Equal(word, current) {
			if sum > 0 && !yield(current, sum) {
				return
			}
			current, sum = append(current[:0], word...), 0
		}
		sum += frequency
	}
	if sum > 0 {
		yield(current, sum)
	}
}

// uniteFrequencies takes the frequency of first for a string that both have.
func uniteFrequencies(first, second Frequencies) Frequencies {
	return func(yield func([]byte, int) bool) {
		getNext, stop := iter.Pull2(first)
		defer stop()
		next, nextFrequency, hasNext := getNext()
		for text, frequency := range second {
			for ; hasNext && bytes.Compare(next, text) < 0; next, nextFrequency, hasNext = getNext() {
				if !yield(next, nextFrequency) {
					return
				}
			}
			if (!hasNext || !bytes.Equal(next, text)) && !yield(text, frequency) {
				return
			}
		}
		for hasNext && yield(next, nextFrequency) {
			next, nextFrequency, hasNext = getNext()
		}
	}
}
