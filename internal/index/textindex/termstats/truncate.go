package termstats

import "github.com/blevesearch/vellum"

// Truncate returns s if its encoding has at most maxBytes, and otherwise statistics of only as many of its most
// frequent terms and words as fit. That happens only if most of them are long and random, such as hashes.
func (s *Statistics) Truncate(maxBytes int) (truncated *Statistics, err error) {
	var words, endings Frequencies
	if s.words != s.terms {
		words = sumFrequencies([]*vellum.FST{s.words})
	}
	if s.endings != nil {
		endings = sumFrequencies([]*vellum.FST{s.endings})
	}
	truncated, entryCount := s, max(s.terms.Len(), s.words.Len())
	for err == nil && len(truncated.encoding) > maxBytes && entryCount > 1 {
		entryCount = max(1, entryCount*maxBytes/len(truncated.encoding)*15/16)
		truncated, err = buildWithLimit(s.documentCount, s.IterateTerms(), words, endings, entryCount, s.maxSetBytes)
	}
	return truncated, err
}
