package termstats

import (
	"math"

	"github.com/blevesearch/vellum"
)

// Merge adds up the statistics of nodes that together cover all shards. One node is a uniform sample, which is enough
// for weights, but it lacks the rare words that a small cluster must still correct and suggest.
func Merge(parts []*Statistics) (*Statistics, error) {
	var terms, words, endings []*vellum.FST
	documentCount, hasWords, maxSetBytes := 0, false, math.MaxInt
	for _, part := range parts {
		terms, words = append(terms, part.terms), append(words, part.words)
		documentCount, maxSetBytes = documentCount+part.documentCount, min(maxSetBytes, part.maxSetBytes)
		hasWords = hasWords || part.words != part.terms
		if part.endings != nil {
			endings = append(endings, part.endings)
		}
	}
	if !hasWords {
		return BuildWithin(maxSetBytes, documentCount, sumFrequencies(terms), nil)
	}
	var sumOfEndings Frequencies
	if endings != nil {
		sumOfEndings = sumFrequencies(endings)
	}
	return buildWithLimit(documentCount, sumFrequencies(terms), sumFrequencies(words), sumOfEndings, MaxEntries, maxSetBytes)
}

// SumTerms yields the terms of parts, with the sums of their frequencies.
func SumTerms(parts []*Statistics) Frequencies {
	var terms []*vellum.FST
	for _, part := range parts {
		terms = append(terms, part.terms)
	}
	return sumFrequencies(terms)
}

func sumFrequencies(parts []*vellum.FST) Frequencies {
	return iterateFST(func() (fstIterator, error) {
		var iterators []vellum.Iterator
		for _, part := range parts {
			if iterator, err := part.Iterator(nil, nil); err == nil {
				iterators = append(iterators, iterator)
			}
		}
		return vellum.NewMergeIterator(iterators, vellum.MergeSum)
	})
}
