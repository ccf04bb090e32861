// Package analyzer splits text into the terms that the text index stores and that queries look up.
//
// An analyzer's output must never change, because nodes of different releases compare terms and checkpoints store
// them. A change of the rules, or of the Unicode tables of Go, x/text or uax29, needs a new version in the name.
// TestDigestsAreFrozen detects such a change.
package analyzer

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

// MaxTermBytes bounds a word and its term. A longer one is truncated at a character boundary.
const MaxTermBytes = 64

// Version is the number in an analyzer's name.
type Version int

const (
	// Version1 is that of release 0.6.0.
	Version1 Version = 1
	// Version2 adds the elements of number lists, spells out symbols such as "㎝", removes Arabic and Hebrew vowel marks,
	// restores accents for the stemmer, and has word terms.
	Version2 Version = 2
)

// noLanguage names the analyzer that does not stem.
const noLanguage = "none"

// Analyzer is an immutable set of rules. It is safe for concurrent use, and its tokenizers share one stem cache.
type Analyzer struct {
	// language is empty without stemming.
	language string
	version  Version
	// stemmer is nil without a language.
	stemmer *stemmer
}

// ListLanguages returns the ISO 639-1 codes of the languages that have a stemmer, in ascending order.
func ListLanguages() []string { return slices.Sorted(maps.Keys(stemFunctions)) }

// CheckLanguage accepts an element of ListLanguages, and an empty language, which selects no stemming.
func CheckLanguage(language string) error {
	if language != "" && stemFunctions[language] == nil {
		return fmt.Errorf("language %q is not supported: use one of %s, or omit it for no stemming",
			language, strings.Join(ListLanguages(), ", "))
	}
	return nil
}

// FormatName returns the name of an analyzer, such as "en@2", for a language that CheckLanguage accepts.
func FormatName(language string, version Version) string {
	return fmt.Sprintf("%s@%d", cmp.Or(language, noLanguage), version)
}

// New returns the analyzer for a name from FormatName.
func New(name string) (*Analyzer, error) {
	language, _, _ := strings.Cut(name, "@")
	for _, version := range []Version{Version1, Version2} {
		switch {
		case name == FormatName("", version):
			return &Analyzer{version: version}, nil
		case name == FormatName(language, version) && stemFunctions[language] != nil:
			return &Analyzer{language: language, version: version, stemmer: newStemmer(language, version)}, nil
		}
	}
	return nil, fmt.Errorf("analyzer %q is unknown to this release", name)
}

// GetName returns the name that was passed to New.
func (a *Analyzer) GetName() string { return FormatName(a.language, a.version) }

// GetLanguage returns the language of the name.
func (a *Analyzer) GetLanguage() string { return a.language }

// GetVersion returns the version of the name.
func (a *Analyzer) GetVersion() Version { return a.version }

// String adds the versions of the Unicode tables to the name. A checkpoint stores it, so that a binary whose toolchain
// has other tables rebuilds the index.
func (a *Analyzer) String() string {
	return fmt.Sprintf("%s (Unicode %s, normalization %s)", a.GetName(), unicode.Version, norm.Version)
}

// HasStemmer reports whether a term may differ from its word.
func (a *Analyzer) HasStemmer() bool { return a.stemmer != nil }

// HasWordTerms reports whether an index has the terms of AppendWordTerm.
func (a *Analyzer) HasWordTerms() bool { return a.stemmer != nil && a.version >= Version2 }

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
func (a *Analyzer) RemoveStemming() *Analyzer { return &Analyzer{version: a.version} }
