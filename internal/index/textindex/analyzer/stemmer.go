package analyzer

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
	"unicode"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/dutch"
	"github.com/blevesearch/snowballstem/english"
	"github.com/blevesearch/snowballstem/finnish"
	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/german"
	"github.com/blevesearch/snowballstem/italian"
	"github.com/blevesearch/snowballstem/portuguese"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
	"github.com/blevesearch/snowballstem/swedish"
	"github.com/blevesearch/snowballstem/turkish"
)

const (
	// maxStemmedBytes is the length of the longest word that is stemmed. It makes a stemEntry 96 bytes.
	maxStemmedBytes = 47
	// stemCacheSets bounds the cache to 16,384 entries, or 1.6 MiB.
	stemCacheSets = 1 << 13
)

type stemFunction func(*snowballstem.Env) bool

var stemFunctions = map[string]stemFunction{
	"de": german.Stem, "en": english.Stem, "es": spanish.Stem, "fi": finnish.Stem, "fr": french.Stem,
	"it": italian.Stem, "nl": dutch.Stem, "pt": portuguese.Stem, "ru": russian.Stem, "sv": swedish.Stem,
	"tr": turkish.Stem,
}

// stemEntry is immutable. content holds the word and then its stem.
type stemEntry struct {
	wordEnd, stemEnd uint8
	content          [2 * maxStemmedBytes]byte
}

func (e *stemEntry) hasWord(word []byte) bool {
	return e != nil && bytes.Equal(e.content[:e.wordEnd], word)
}

func (e *stemEntry) getStem() []byte { return e.content[e.wordEnd:e.stemEnd:e.stemEnd] }

// stemmer is a Snowball stemmer behind a lock-free, two-way set-associative cache. A new word enters the second way
// and moves to the first on a hit, so words that occur once do not evict frequent ones.
type stemmer struct {
	stem  stemFunction
	seed  maphash.Seed
	cache [stemCacheSets][2]atomic.Pointer[stemEntry]
}

func newStemmer(stem stemFunction) *stemmer { return &stemmer{stem: stem, seed: maphash.MakeSeed()} }

func (s *stemmer) stemWord(word []byte) []byte {
	if len(word) > maxStemmedBytes {
		return word
	}
	set := &s.cache[maphash.Bytes(s.seed, word)%stemCacheSets]
	first := set[0].Load()
	if first.hasWord(word) {
		return first.getStem()
	}
	if second := set[1].Load(); second.hasWord(word) {
		set[0].Store(second)
		set[1].Store(first)
		return second.getStem()
	}
	if bytes.ContainsFunc(word, preventsStemming) {
		return word
	}
	entry := s.computeEntry(string(word))
	set[1].Store(entry)
	return entry.getStem()
}

func preventsStemming(character rune) bool {
	return unicode.IsDigit(character) || isUnspaced(character)
}

func (s *stemmer) computeEntry(word string) *stemEntry {
	environment := snowballstem.NewEnv(word)
	s.stem(environment)
	stem := environment.Current()
	if stem == "" || len(stem) > maxStemmedBytes {
		stem = word
	}
	entry := &stemEntry{wordEnd: uint8(len(word)), stemEnd: uint8(len(word) + len(stem))}
	copy(entry.content[:], word)
	copy(entry.content[len(word):], stem)
	return entry
}
