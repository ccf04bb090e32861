package expansion

import (
	"fmt"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// The limits of a schema's synonyms.
const (
	MaxSynonymPhrases = 20_000
	// MaxSynonymBytes keeps the phrases within a quarter of the metadata's limit.
	MaxSynonymBytes = 256 << 10
	// MaxEquivalents bounds the other phrases in all groups of one phrase.
	MaxEquivalents = 32
	MaxPhraseTerms = 8
)

type synonymEntry struct {
	phrase      phrase
	equivalents []phrase
}

// synonymTable maps a term to the phrases that begin with it.
type synonymTable map[string][]*synonymEntry

func newSynonymTable(tokenizer *analyzer.Tokenizer, groups [][]string) (synonymTable, error) {
	table, entries, phraseCount, byteCount := synonymTable{}, map[string]*synonymEntry{}, 0, 0
	for groupIndex, texts := range groups {
		if phraseCount += len(texts); phraseCount > MaxSynonymPhrases {
			return nil, fmt.Errorf("synonyms have more than %d phrases", MaxSynonymPhrases)
		}
		for _, text := range texts {
			byteCount += len(text)
		}
		if byteCount > MaxSynonymBytes {
			return nil, fmt.Errorf("the phrases of synonyms have more than %d bytes", MaxSynonymBytes)
		}
		phrases, err := parseGroup(tokenizer, texts)
		if err != nil {
			return nil, fmt.Errorf("synonyms[%d]: %w", groupIndex, err)
		}
		for i, terms := range phrases {
			entry := entries[terms.joinTerms()]
			if entry == nil {
				entry = &synonymEntry{phrase: terms}
				entries[terms.joinTerms()], table[terms[0]] = entry, append(table[terms[0]], entry)
			}
			entry.equivalents = append(append(entry.equivalents, phrases[:i]...), phrases[i+1:]...)
			if len(entry.equivalents) > MaxEquivalents {
				return nil, fmt.Errorf("synonyms[%d]: %q has more than %d synonyms", groupIndex, texts[i], MaxEquivalents)
			}
		}
	}
	return table, nil
}

func parseGroup(tokenizer *analyzer.Tokenizer, texts []string) ([]phrase, error) {
	if len(texts) < 2 {
		return nil, fmt.Errorf("a group needs at least 2 phrases, but has %d", len(texts))
	}
	phrases := make([]phrase, len(texts))
	for i, text := range texts {
		if err := checkLength("a phrase", text); err != nil {
			return nil, err
		}
		for _, word := range splitWords(tokenizer, text) {
			phrases[i] = append(phrases[i], word.term)
		}
		if len(phrases[i]) == 0 || len(phrases[i]) > MaxPhraseTerms {
			return nil, fmt.Errorf("%q has %d terms, but must have 1 to %d", text, len(phrases[i]), MaxPhraseTerms)
		}
	}
	return phrases, nil
}

func (t synonymTable) addEquivalents(words []typedWord) {
	for start := range words {
		for _, entry := range t[words[start].term] {
			if entry.phrase.isPrefixOf(words[start:]) {
				for _, equivalent := range entry.equivalents {
					addEquivalent(words[start:][:len(entry.phrase)], equivalent)
				}
			}
		}
	}
}
