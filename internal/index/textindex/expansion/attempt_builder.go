package expansion

import (
	"maps"
	"slices"

	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// minTypedWeight leaves a lower positive weight for the corrections of a term that nearly every record has.
const minTypedWeight = 2

type alternativeKey struct {
	wordIndex int
	terms     string
}

// attemptBuilder has a clause for each typed word, to which it only adds alternatives.
type attemptBuilder struct {
	parsed     *ParsedQuery
	statistics *termstats.Statistics
	attempt    Attempt
	// weights has the weight of each typed word.
	weights        []int
	alternatives   map[alternativeKey]bool
	termCount      int
	hasCompletions bool
}

func newAttemptBuilder(parsed *ParsedQuery, statistics *termstats.Statistics, requiresAll bool) *attemptBuilder {
	query := textquery.Query{Clauses: make([]textquery.Clause, len(parsed.words)), RequiresAll: requiresAll}
	builder := &attemptBuilder{
		parsed: parsed, statistics: statistics, alternatives: map[alternativeKey]bool{},
		attempt: Attempt{Query: query, Corrections: map[string][]string{}, IsIncomplete: parsed.isTruncated},
	}
	maxWeight := textquery.ComputeMaxWeight(len(parsed.words))
	for i, word := range parsed.words {
		builder.weights = append(builder.weights, min(max(minTypedWeight, statistics.ComputeWeight(word.term)), maxWeight))
		builder.addAlternative(i, phrase{word.term}, builder.weights[i])
	}
	return builder
}

func (b *attemptBuilder) stemWord(word string) string {
	return b.parsed.analyzer.StemString(word)
}

func (b *attemptBuilder) addEquivalents() {
	for i, word := range b.parsed.words {
		for _, equivalent := range word.equivalents {
			b.addAlternative(i, equivalent, b.weights[i])
		}
		if len(word.elements) > 0 {
			b.addAlternative(i, word.elements, b.weights[i])
		}
	}
}

// addAlternative divides weight among the terms. It adds no duplicate, and nothing beyond textquery.MaxTerms.
func (b *attemptBuilder) addAlternative(wordIndex int, terms phrase, weight int) (isAdded bool) {
	key := alternativeKey{wordIndex, terms.joinTerms()}
	if b.alternatives[key] {
		return false
	}
	if b.termCount+len(terms) > textquery.MaxTerms {
		b.attempt.IsIncomplete = true
		return false
	}
	alternative := make(textquery.Alternative, len(terms))
	for i, term := range terms {
		alternative[i] = textquery.Term{Text: term, Weight: max(1, weight/len(terms))}
	}
	b.attempt.Query.Clauses[wordIndex] = append(b.attempt.Query.Clauses[wordIndex], alternative)
	b.alternatives[key] = true
	b.termCount += len(terms)
	return true
}

// copyAttempt returns a value that later additions do not change.
func (b *attemptBuilder) copyAttempt() Attempt {
	attempt := b.attempt
	attempt.Query.Clauses, attempt.Corrections = slices.Clone(attempt.Query.Clauses), maps.Clone(attempt.Corrections)
	return attempt
}
