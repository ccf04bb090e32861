package termstats

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/blevesearch/vellum"
)

const (
	minLettersForOneEdit, minLettersForTwoEdits = 5, 9
	maxEdits                                    = 2
	bandWidth                                   = 2*maxEdits + 1
	deadState, startState                       = 0, 1
)

func countAllowedEdits(word string) int {
	switch letterCount := utf8.RuneCountInString(word); {
	case letterCount < minLettersForOneEdit || strings.ContainsFunc(word, unicode.IsDigit):
		return 0
	case letterCount < minLettersForTwoEdits:
		return 1
	}
	return maxEdits
}

// FindCorrections returns up to limit other words with the same first letter, at one edit from a word of at least 5
// letters, or two from one of at least 9. Closer words come first, and then more frequent ones. A word with a digit
// has no corrections.
func (s *Statistics) FindCorrections(word string, limit int) (corrections []Word) {
	for editCount := 1; editCount <= countAllowedEdits(word) && len(corrections) < limit; editCount++ {
		words := s.iterateNearStrings(s.words, word, editCount)
		for _, found := range selectMostFrequent(words, nil, limit+1) {
			if found.Text != word && len(corrections) < limit && !slices.Contains(corrections, found) {
				corrections = append(corrections, found)
			}
		}
	}
	return corrections
}

// iterateNearStrings yields the strings of set that are within editCount edits of word, and have its first letter.
func (s *Statistics) iterateNearStrings(set *vellum.FST, word string, editCount int) Frequencies {
	_, firstLetterBytes := utf8.DecodeRuneInString(word)
	return iteratePrefix(set, word[:firstLetterBytes], meteredAutomaton{newEditAutomaton(word, editCount), s})
}

// meteredAutomaton matches nothing once the meter of statistics has ended the search.
type meteredAutomaton struct {
	*editAutomaton
	statistics *Statistics
}

func (a meteredAutomaton) Accept(state int, input byte) int {
	if !a.statistics.addWork(transitionNanoseconds) {
		return deadState
	}
	return a.editAutomaton.Accept(state, input)
}

// editState describes an input of letterCount letters, and the first bytes of another.
type editState struct {
	lastLetter  rune
	letterCount uint8
	// band[i] is the edit distance between the input and the first letterCount+i-maxEdits letters of the word.
	// previousBand is the band before lastLetter.
	band, previousBand [bandWidth]uint8
	pendingCount       uint8
	pending            [utf8.UTFMax]byte
}

var initialEditState = editState{band: [bandWidth]uint8{maxEdits + 1, maxEdits + 1, 0, 1, 2}}

// editAutomaton is a vellum.Automaton for the strings within editCount edits of word that keep its first letter.
// A transposition is one edit. It creates only the states that a search reaches, whereas vellum's own Levenshtein
// automaton allocates 1 to 5 MB for a word. See journal/text-analysis.md.
type editAutomaton struct {
	word      []rune
	editCount uint8
	states    []editState
}

func newEditAutomaton(word string, editCount int) *editAutomaton {
	return &editAutomaton{[]rune(word), uint8(editCount), []editState{startState: initialEditState}}
}

func (a *editAutomaton) Start() int               { return startState }
func (a *editAutomaton) CanMatch(state int) bool  { return state != deadState }
func (a *editAutomaton) WillAlwaysMatch(int) bool { return false }

func (a *editAutomaton) IsMatch(state int) bool {
	current := &a.states[state]
	index := len(a.word) - int(current.letterCount) + maxEdits
	return state != deadState && index >= 0 && index < bandWidth && current.band[index] <= a.editCount
}

func (a *editAutomaton) Accept(state int, input byte) int {
	if state == deadState {
		return deadState
	}
	next := a.states[state]
	next.pending[next.pendingCount] = input
	next.pendingCount++
	if pending := next.pending[:next.pendingCount]; utf8.FullRune(pending) {
		letter, _ := utf8.DecodeRune(pending)
		next = a.appendLetter(&a.states[state], letter)
		if slices.Min(next.band[:]) > a.editCount || next.letterCount == 1 && letter != a.word[0] {
			return deadState
		}
	}
	a.states = append(a.states, next)
	return len(a.states) - 1
}

// appendLetter computes the next row of the matrix of optimal string alignment, near its diagonal.
func (a *editAutomaton) appendLetter(current *editState, letter rune) editState {
	next := editState{lastLetter: letter, letterCount: current.letterCount + 1, previousBand: current.band}
	for i := range next.band {
		column, distance := int(next.letterCount)+i-maxEdits, uint8(maxEdits+1)
		if i+1 < bandWidth {
			distance = min(distance, current.band[i+1]+1)
		}
		if column >= 1 && column <= len(a.word) {
			distance = min(distance, current.band[i]+1)
			if i > 0 {
				distance = min(distance, next.band[i-1]+1)
			}
			if letter == a.word[column-1] {
				distance = min(distance, current.band[i])
			} else if column >= 2 && letter == a.word[column-2] && current.lastLetter == a.word[column-1] {
				distance = min(distance, current.previousBand[i]+1)
			}
		}
		next.band[i] = distance
	}
	return next
}
