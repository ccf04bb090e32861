// Package analyzer splits text into the terms that the text index stores and that queries look up.
//
// An analyzer's output must never change, because nodes of different releases compare terms and checkpoints store
// them. A change of the rules, or of the Unicode tables of Go, x/text or uax29, needs a new version in the name.
// TestDigestsAreFrozen detects such a change.
package analyzer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

const (
	// MaxTermBytes bounds a word and its term. A longer one is truncated at a character boundary.
	MaxTermBytes = 64

	versionSuffix = "@1"
	// noLanguage names the analyzer that does not stem.
	noLanguage = "none"
	// NameWithoutLanguage is the name of that analyzer.
	NameWithoutLanguage = noLanguage + versionSuffix
)

// Analyzer is an immutable set of rules. It is safe for concurrent use, and its tokenizers share one stem cache.
type Analyzer struct {
	name string
	// stemmer is nil without a language.
	stemmer *stemmer
}

// ListLanguages returns the ISO 639-1 codes of the languages that have a stemmer, in ascending order.
func ListLanguages() []string { return slices.Sorted(maps.Keys(stemFunctions)) }

// GetLatestName returns the name of the newest analyzer for language, such as "en@1". An empty language selects no
// stemming. The schema stores this name.
func GetLatestName(language string) (string, error) {
	if language == "" {
		return NameWithoutLanguage, nil
	}
	if stemFunctions[language] == nil {
		return "", fmt.Errorf("language %q is not supported: use one of %s, or omit it for no stemming",
			language, strings.Join(ListLanguages(), ", "))
	}
	return language + versionSuffix, nil
}

// New returns the analyzer for a name from GetLatestName.
func New(name string) (*Analyzer, error) {
	language, hasVersion := strings.CutSuffix(name, versionSuffix)
	switch {
	case hasVersion && language == noLanguage:
		return &Analyzer{name: name}, nil
	case hasVersion && stemFunctions[language] != nil:
		return &Analyzer{name: name, stemmer: newStemmer(stemFunctions[language])}, nil
	}
	return nil, fmt.Errorf("analyzer %q is unknown to this release", name)
}

// GetName returns the name that was passed to New.
func (a *Analyzer) GetName() string { return a.name }

// String adds the versions of the Unicode tables to the name. A checkpoint stores it, so that a binary whose toolchain
// has other tables rebuilds the index.
func (a *Analyzer) String() string {
	return fmt.Sprintf("%s (Unicode %s, normalization %s)", a.name, unicode.Version, norm.Version)
}

// HasStemmer reports whether a term may differ from its word.
func (a *Analyzer) HasStemmer() bool { return a.stemmer != nil }

// StemWord returns the term of a Token.Word. The result may alias word.
func (a *Analyzer) StemWord(word []byte) []byte { return a.StemWordInto(word, nil) }

// StemString is StemWord for a string.
func (a *Analyzer) StemString(word string) string { return string(a.StemWord([]byte(word))) }

// StemWordInto is StemWord with a buffer that it may overwrite.
func (a *Analyzer) StemWordInto(word, buffer []byte) []byte {
	if a.stemmer == nil {
		return word
	}
	return a.stemmer.stemWord(word, buffer)
}

// RemoveStemming returns the analyzer whose terms are the words of a.
func (a *Analyzer) RemoveStemming() *Analyzer { return &Analyzer{name: NameWithoutLanguage} }
