package analyzer

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// SpellingMarker ends a spelling term. In a language whose accents are guessed, a word has one if Snowball's stem of the
// word as it is spelled differs from its term, which follows from the folded word. So "comía" has the term "comi", as
// "comia" has, and the spelling term "com" with the marker, which a query for "comer" also looks up.
// The marker keeps these terms out of the statistics and the completions.
const SpellingMarker = "\x02"

// IsStem reports whether a term of an index is neither a word term nor a spelling term.
func IsStem(term []byte) bool { return !IsWordTerm(term) && !isSpellingTerm(term) }

func isSpellingTerm(term []byte) bool { return term[len(term)-1] == SpellingMarker[0] }

// MayBeSpelledStem reports whether a spelling term can consist of term and SpellingMarker.
func MayBeSpelledStem(term string) bool {
	return len(term) <= maxStemmedWordBytes && !strings.ContainsFunc(term, preventsStemming)
}

// newSpellingStemmer returns a stemmer that maps a lower-case word to its spelling term, or else to itself.
func newSpellingStemmer(termStemmer *stemmer) *stemmer {
	computeSpellingTerm := func(word string) string {
		folder := normalizer{version: Version2, caser: cases.Fold()}
		foldString := func(text string) string {
			folded, _ := folder.foldText([]byte(text))
			return string(folded)
		}
		folded, stem := foldString(word), foldString(termStemmer.stem.computeRawStem(norm.NFC.String(word)))
		// Initials requires that the term begins like the word.
		if stem == "" || len(stem) > maxStemmedWordBytes || folded == "" || stem[0] != folded[0] ||
			stem == string(termStemmer.stemWord([]byte(folded), nil)) {
			return word
		}
		return stem + SpellingMarker
	}
	return &stemmer{cache: new(stemCache), computeTerm: computeSpellingTerm, maxWordBytes: maxStemmedWordBytes}
}

// HasSpellingTerms reports whether a SpellingScanner may find any.
func (a *Analyzer) HasSpellingTerms() bool { return a.spellingStemmer != nil }

// SpellingScanner finds the spelling terms of one text at a time. It is not safe for concurrent use.
type SpellingScanner struct {
	stemmer     *stemmer
	specialCase unicode.SpecialCase
	initials    *Initials
	word        []byte
	term        [MaxTermBytes]byte
}

// NewSpellingScanner returns a scanner with the analyzer's rules.
func (a *Analyzer) NewSpellingScanner() *SpellingScanner {
	scanner := &SpellingScanner{stemmer: a.spellingStemmer}
	if a.language == "tr" {
		scanner.specialCase = unicode.TurkishCase
	}
	return scanner
}

// SelectInitials lets VisitTerms skip the terms whose first byte is not in initials, unless that is nil.
func (s *SpellingScanner) SelectInitials(initials *Initials) { s.initials = initials }

// VisitTerms calls visit for each word of text that has a spelling term. word is in lower case, and keeps its accents.
// Both arguments are valid only during the call.
func (s *SpellingScanner) VisitTerms(text []byte, visit func(word, term []byte)) {
	if s.stemmer == nil {
		return
	}
	word := s.word[:0]
	for _, character := range string(text) {
		switch {
		case character >= 'a' && character <= 'z':
			word = append(word, byte(character))
		case character != ' ' && IsWordCharacter(character) && !isApostrophe(character):
			word = utf8.AppendRune(word, s.specialCase.ToLower(character))
		case character < utf8.RuneSelf || character == zeroWidthSpace || !unicode.Is(unicode.Cf, character):
			s.visitWord(word, visit)
			word = word[:0]
		}
	}
	s.visitWord(word, visit)
	s.word = word
}

func (s *SpellingScanner) visitWord(word []byte, visit func(word, term []byte)) {
	if len(word) == 0 || word[0] < utf8.RuneSelf && !s.initials.includes(word) {
		return
	}
	if term := s.stemmer.stemWord(word, s.term[:]); isSpellingTerm(term) {
		visit(word, term)
	}
}
