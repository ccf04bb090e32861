package analyzer

import (
	"bytes"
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

type stemFunction func(*snowballstem.Env) bool

var stemFunctions = map[string]stemFunction{
	"de": german.Stem, "en": english.Stem, "es": spanish.Stem, "fi": finnish.Stem, "fr": french.Stem,
	"it": italian.Stem, "nl": dutch.Stem, "pt": portuguese.Stem, "ru": russian.Stem, "sv": swedish.Stem,
	"tr": turkish.Stem,
}

// stemmer is a Snowball stemmer behind a cache. It is safe for concurrent use.
type stemmer struct {
	cache *stemCache
	stem  stemFunction
	// restoreAccents may be nil.
	restoreAccents func(word string) string
	maxWordBytes   int
}

func newStemmer(language string, version Version) *stemmer {
	if version == Version1 {
		return &stemmer{new(stemCache), stemFunctions[language], nil, MaxTermBytes}
	}
	return &stemmer{new(stemCache), stemFunctions[language], accentRestorers[language], maxStemmedWordBytes}
}

// stemWord returns a prefix of word, or overwrites buffer.
func (s *stemmer) stemWord(word, buffer []byte) []byte {
	key, isCacheable := newWordKey(word), len(word) <= maxCachedWordBytes
	set := s.cache.getSet(&key)
	if edit, isFound := set.findEdit(&key); isFound && isCacheable {
		return edit.applyTo(word, buffer)
	}
	if len(word) > s.maxWordBytes || bytes.ContainsFunc(word, preventsStemming) {
		return word
	}
	stem := s.computeStem(string(word))
	if edit, isPossible := newStemEdit(word, stem); isPossible && isCacheable {
		set.storeEdit(&key, edit)
	}
	return append(buffer[:0], stem...)
}

func preventsStemming(character rune) bool {
	return unicode.IsDigit(character) || isUnspaced(character)
}

func (s *stemmer) computeStem(word string) string {
	var stem string
	if s.restoreAccents == nil {
		stem = s.stem.computeRawStem(word)
	} else {
		stem = foldStem(s.stem.computeRawStem(s.restoreAccents(word)))
	}
	if stem != "" && len(stem) <= MaxTermBytes && stem[0] == word[0] {
		return stem
	}
	return word
}

func (f stemFunction) computeRawStem(word string) string {
	environment := snowballstem.NewEnv(word)
	f(environment)
	return environment.Current()
}
