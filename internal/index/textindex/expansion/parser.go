// Package expansion turns what a buyer typed into a textquery.Query, with synonyms, corrections and completions.
// It does no I/O: its results depend only on the text, the schema and the term statistics.
package expansion

import (
	"fmt"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// MaxQueryBytes bounds the text of a query, and the prefix of a suggestion.
const MaxQueryBytes = 1024

// Parser holds a schema's analyzer and synonyms. It is safe for concurrent use.
type Parser struct {
	analyzer *analyzer.Analyzer
	synonyms synonymTable
}

// NewParser takes synonymGroups that ValidateSynonyms has accepted, under any analyzer.
func NewParser(textAnalyzer *analyzer.Analyzer, synonymGroups [][]string) *Parser {
	synonyms, _ := newSynonymTable(textAnalyzer.NewTokenizer(), synonymGroups)
	return &Parser{textAnalyzer, synonyms}
}

// phrase is a sequence of terms.
type phrase []string

// typedWord is a Primary token of the query.
type typedWord struct {
	phraseWord
	word string
	// equivalents has the synonyms and compounds that can replace a range of words which includes this one. Each word
	// of the range lists them, so (louis OR lv) AND (vuitton OR lv) stands for (louis AND vuitton) OR lv.
	equivalents []phrase
	// elements has the first numbers of a list such as "38,39,40". Together they can replace it.
	elements phrase
}

// ParsedQuery is the analyzed text of a query.
type ParsedQuery struct {
	analyzer *analyzer.Analyzer
	words    []typedWord
	// isTruncated means that words lacks the last word of the text.
	isTruncated bool
}

// ParseQuery fails only if text exceeds MaxQueryBytes, or has more than textquery.MaxTerms terms.
func (p *Parser) ParseQuery(text string) (*ParsedQuery, error) {
	if err := checkLength("query", text); err != nil {
		return nil, err
	}
	words := splitWords(p.analyzer.NewTokenizer(), text)
	if len(words) > textquery.MaxTerms {
		return nil, fmt.Errorf("query has %d terms, but the limit is %d", len(words), textquery.MaxTerms)
	}
	p.synonyms.addEquivalents(words)
	return &ParsedQuery{analyzer: p.analyzer, words: words}, nil
}

// Truncate keeps the terms that a node of the previous release takes. If it drops any, each attempt is incomplete.
func (q *ParsedQuery) Truncate() {
	if len(q.words) > textquery.MaxShortClauses {
		q.words, q.isTruncated = q.words[:textquery.MaxShortClauses], true
	}
}

func checkLength(name, text string) error {
	if len(text) > MaxQueryBytes {
		return fmt.Errorf("%s has %d bytes, but the limit is %d", name, len(text), MaxQueryBytes)
	}
	return nil
}

func splitWords(tokenizer *analyzer.Tokenizer, text string) (words []typedWord) {
	tokenizer.VisitTokens([]byte(text), func(token analyzer.Token) {
		switch token.Kind {
		case analyzer.Primary:
			words = append(words, typedWord{word: string(token.Word), phraseWord: phraseWord{term: string(token.Term)}})
		case analyzer.Compound:
			parts := words[len(words)-2:]
			parts[0].joinedTerm = string(token.Term)
			addEquivalent(parts, phrase{parts[0].joinedTerm})
		case analyzer.ListElement:
			if list := &words[len(words)-1]; len(list.elements) < textquery.MaxShortClauses {
				list.elements = append(list.elements, string(token.Term))
			}
		case analyzer.Unigram, analyzer.DottedElement:
			// The Primary tokens imply it.
		}
	})
	return words
}

func addEquivalent(words []typedWord, equivalent phrase) {
	for i := range words {
		words[i].equivalents = append(words[i].equivalents, equivalent)
	}
}

// GetPrefix returns the word that Options.MatchesPrefix completes, or "" if there is none.
func (q *ParsedQuery) GetPrefix() string {
	if len(q.words) == 0 || q.isTruncated {
		return ""
	}
	return q.words[len(q.words)-1].word
}

// joinTerms returns a map key. No term has a space.
func (p phrase) joinTerms() string { return strings.Join(p, " ") }
