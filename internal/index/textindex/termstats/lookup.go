package termstats

import (
	"cmp"
	"slices"
	"strings"

	"github.com/blevesearch/vellum"
)

// Word is an unstemmed word, with the number of documents that have it.
type Word struct {
	Text      string
	Frequency int
}

// fstIterator is what vellum's iterators have in common.
type fstIterator interface {
	Current() ([]byte, uint64)
	Next() error
}

// iterateFST ends at the first error, which for an intact FST is vellum.ErrIteratorDone.
func iterateFST(open func() (fstIterator, error)) Frequencies {
	return func(yield func([]byte, int) bool) {
		for iterator, err := open(); err == nil; err = iterator.Next() {
			if text, frequency := iterator.Current(); !yield(text, int(frequency)) {
				return
			}
		}
	}
}

// iteratePrefix yields the strings of set that have prefix, and that automaton accepts unless it is nil.
func iteratePrefix(set *vellum.FST, prefix string, automaton vellum.Automaton) Frequencies {
	// The byte 0xff does not occur in UTF-8.
	open := func() (fstIterator, error) { return set.Search(automaton, []byte(prefix), []byte(prefix+"\xff")) }
	return iterateFST(open)
}

// IterateTerms yields the terms and their frequencies.
func (s *Statistics) IterateTerms() Frequencies {
	return iterateFST(func() (fstIterator, error) { return s.terms.Iterator(nil, nil) })
}

// SelectTerms returns the limit most frequent terms that isEligible accepts, the most frequent first.
func (s *Statistics) SelectTerms(isEligible func(term []byte) bool, limit int) []Word {
	return selectMostFrequent(s.IterateTerms(), isEligible, limit)
}

// selectMostFrequent takes a nil isEligible for all strings.
func selectMostFrequent(frequencies Frequencies, isEligible func([]byte) bool, limit int) (words []Word) {
	truncateWords := func() {
		slices.SortFunc(words, func(a, b Word) int { return cmp.Or(b.Frequency-a.Frequency, strings.Compare(a.Text, b.Text)) })
		words = words[:min(len(words), limit)]
	}
	rejectedFrequency := 0
	for text, frequency := range frequencies {
		if frequency <= rejectedFrequency || isEligible != nil && !isEligible(text) {
			continue
		}
		if words = append(words, Word{string(text), frequency}); len(words) == 2*limit {
			truncateWords()
			rejectedFrequency = words[limit-1].Frequency
		}
	}
	truncateWords()
	return words
}
