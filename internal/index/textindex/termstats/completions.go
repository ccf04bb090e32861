package termstats

import (
	"slices"
	"sync"
)

// MaxCompletions is the largest limit that FindCompletions serves from its cache.
const MaxCompletions = 1024

// An FST cannot be searched by frequency, so a prefix costs 0.1 µs for each of its words. The results of up to
// maxCachedPrefixes with minCachedWords or more are kept, at about 40 KB each.
const minCachedWords, maxCachedPrefixes = 8192, 24

type completionCache struct {
	mutex   sync.Mutex
	entries map[string][]Word
}

func (c *completionCache) getEntry(prefix string) []Word {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[prefix]
}

func (c *completionCache) addEntry(prefix string, words []Word) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[string][]Word{}
	}
	if len(c.entries) < maxCachedPrefixes {
		c.entries[prefix] = slices.Clone(words)
	}
}

// FindCompletions returns up to limit words that begin with prefix, the most frequent first. They are read-only.
func (s *Statistics) FindCompletions(prefix string, limit int) []Word {
	if limit > MaxCompletions {
		return selectMostFrequent(iteratePrefix(s.words, prefix, nil), nil, limit)
	}
	words := s.completions.getEntry(prefix)
	if words == nil {
		wordCount := 0
		words = selectMostFrequent(func(yield func([]byte, int) bool) {
			iteratePrefix(s.words, prefix, nil)(func(word []byte, frequency int) bool {
				wordCount++
				return s.addWork(stringNanoseconds) && yield(word, frequency)
			})
		}, nil, MaxCompletions)
		if wordCount >= minCachedWords && s.addWork(0) {
			s.completions.addEntry(prefix, words)
		}
	}
	return slices.Clip(words[:min(len(words), limit)])
}
