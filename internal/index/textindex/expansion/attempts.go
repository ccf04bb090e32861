package expansion

import (
	"iter"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const (
	// MaxCompletions bounds the terms that a prefix matches.
	MaxCompletions = 256
	// A word that the statistics lack gets likelyCorrectionCount corrections at once. After an empty result, every
	// word gets up to maxCorrectionCount.
	likelyCorrectionCount, maxCorrectionCount = 3, 16
)

// Match says how many of the typed terms a record needs.
type Match uint8

// MatchAuto is MatchAll, and MatchAny if that finds nothing.
const (
	MatchAll Match = iota
	MatchAny
	MatchAuto
)

// Options holds the keys of a text query other than its text.
type Options struct {
	Match                        Match
	CorrectsTypos, MatchesPrefix bool
	// IndexedCompletions has the terms and word terms of the nodes' indexes that complete ParsedQuery.GetPrefix, in any
	// order, up to MaxCompletions+1 from each node. MatchesPrefix requires them, and so never waits for the statistics.
	IndexedCompletions []string
	// Previous, if not nil, is the attempt of an earlier page in a text index that has been replaced since.
	Previous *Attempt
}

// Attempt is one interpretation of a query.
type Attempt struct {
	Query textquery.Query
	// Corrections maps a folded, typed word to the words that it also matches.
	Corrections map[string][]string
	// IsIncomplete means that a limit on expansions may have cut the matches.
	IsIncomplete bool
}

// IterateAttempts yields ever wider interpretations, and computes each only when it is needed. A request uses the
// first that matches a record which passes its filter, or else the last.
func (q *ParsedQuery) IterateAttempts(statistics *termstats.Statistics, options Options) iter.Seq[Attempt] {
	return func(yield func(Attempt) bool) {
		builder := newAttemptBuilder(q, statistics, options.Match != MatchAny)
		if options.MatchesPrefix && q.GetPrefix() != "" {
			builder.addCompletions(options.IndexedCompletions)
		}
		builder.addEquivalents()
		if options.Previous != nil {
			yield(builder.repeatAttempt(options.Previous))
			return
		}
		if options.CorrectsTypos {
			builder.addLikelyCorrections()
		}
		if !yield(builder.copyAttempt()) {
			return
		}
		deriveCorrections := func(word string, limit int) []termstats.Word {
			return statistics.DeriveCorrections(word, builder.stemWord, limit)
		}
		for _, findCorrections := range []correctionSource{statistics.FindCorrections, deriveCorrections} {
			if options.CorrectsTypos && builder.addAllCorrections(findCorrections) && !yield(builder.copyAttempt()) {
				return
			}
		}
		if options.Match == MatchAuto {
			builder.attempt.Query.RequiresAll = false
			yield(builder.copyAttempt())
		}
	}
}

// AddPrefix returns attempt, which is one of q, with textquery.Query.Prefix. It omits that if a limit may have cut
// the completions, because the nodes would then each add others.
func (q *ParsedQuery) AddPrefix(attempt Attempt) Attempt {
	if !attempt.IsIncomplete && len(attempt.Query.Clauses) == len(q.words) {
		attempt.Query.Prefix = q.GetPrefix()
	}
	return attempt
}

// repeatAttempt takes the corrections and the kind of match from previous, and the weights of the terms that both have.
func (b *attemptBuilder) repeatAttempt(previous *Attempt) Attempt {
	for i, word := range b.parsed.words {
		for _, correction := range previous.Corrections[word.word] {
			if isTerm := correction != "" && len(correction) <= analyzer.MaxTermBytes; isTerm {
				b.addCorrections(i, []termstats.Word{{Text: correction}})
			}
		}
	}
	hasSameText := func(a, b textquery.Term) bool { return a.Text == b.Text }
	clauses := b.attempt.Query.Clauses
	for i := range min(len(clauses), len(previous.Query.Clauses)) {
		for _, earlier := range previous.Query.Clauses[i] {
			for j, alternative := range clauses[i] {
				if slices.EqualFunc(alternative, earlier, hasSameText) {
					clauses[i][j] = limitWeights(earlier, textquery.ComputeMaxWeight(len(clauses)))
				}
			}
		}
	}
	b.attempt.Query.RequiresAll = previous.Query.RequiresAll
	b.attempt.IsIncomplete = b.attempt.IsIncomplete || previous.IsIncomplete
	return b.attempt
}

// limitWeights returns alternative with a total weight of at most maxWeight.
func limitWeights(alternative textquery.Alternative, maxWeight int) textquery.Alternative {
	limited := slices.Clone(alternative)
	for i := range limited {
		limited[i].Weight = min(limited[i].Weight, max(1, maxWeight/len(limited)))
	}
	return limited
}

// addCompletions gives all completions the weight of the most frequent one, so that rare words do not come first.
func (b *attemptBuilder) addCompletions(indexedCompletions []string) {
	stems := slices.Clone(indexedCompletions)
	for i, term := range stems {
		// Both word terms of a word count as one completion.
		stems[i] = strings.TrimSuffix(term, analyzer.WordMarker)
	}
	stems = slices.Compact(slices.Sorted(slices.Values(stems)))
	for i, term := range stems {
		if word, isWordTerm := strings.CutPrefix(term, analyzer.WordMarker); isWordTerm {
			stems[i] = b.stemWord(word)
		}
	}
	terms, isIncomplete := b.listCompletions(stems)
	last := len(b.parsed.words) - 1
	weight := b.weights[last]
	for _, term := range terms {
		weight = min(weight, b.statistics.ComputeWeight(term))
	}
	for _, term := range terms {
		b.addAlternative(last, phrase{term}, weight)
	}
	b.hasCompletions, b.attempt.IsIncomplete = len(terms) > 0, b.attempt.IsIncomplete || isIncomplete
}

// listCompletions returns up to MaxCompletions distinct terms. The statistics supply the most frequent ones if
// indexedTerms are too many. For an index without word terms, they also supply the stems that lack a part of the prefix,
// as "run" does for "runni".
func (b *attemptBuilder) listCompletions(indexedTerms []string) (terms []string, isIncomplete bool) {
	prefix, hasAllIndexedTerms := b.parsed.GetPrefix(), len(indexedTerms) <= MaxCompletions
	var words []termstats.Word
	if !hasAllIndexedTerms || !b.parsed.analyzer.HasWordTerms() {
		words = b.statistics.FindCompletions(prefix, MaxCompletions+1)
	}
	var stems []string
	for _, word := range words {
		stem := b.stemWord(word.Text)
		if !hasAllIndexedTerms || !strings.HasPrefix(stem, prefix) {
			stems = append(stems, stem)
		}
		isIncomplete = isIncomplete || len(words) > MaxCompletions && stem != word.Text
	}
	candidates := slices.Concat(stems, indexedTerms)
	if hasAllIndexedTerms {
		candidates = slices.Concat(indexedTerms, stems)
	}
	isListed := map[string]bool{}
	for _, term := range candidates {
		if !isListed[term] {
			terms, isListed[term] = append(terms, term), true
		}
	}
	return terms[:min(len(terms), MaxCompletions)], isIncomplete || !hasAllIndexedTerms || len(terms) > MaxCompletions
}

func (b *attemptBuilder) addLikelyCorrections() {
	for i, word := range b.parsed.words {
		isExpanded := len(word.equivalents) > 0 || b.hasCompletions && i == len(b.parsed.words)-1
		if !isExpanded && b.statistics.GetFrequency(word.term) == 0 {
			b.addCorrections(i, b.statistics.FindCorrections(word.word, likelyCorrectionCount))
		}
	}
}

// correctionSource returns up to limit corrections of word, the likeliest first.
type correctionSource func(word string, limit int) []termstats.Word

func (b *attemptBuilder) addAllCorrections(findCorrections correctionSource) (hasAdded bool) {
	previousTermCount := b.termCount
	for i, word := range b.parsed.words {
		corrections := findCorrections(word.word, maxCorrectionCount+1)
		if len(corrections) > maxCorrectionCount {
			corrections, b.attempt.IsIncomplete = corrections[:maxCorrectionCount], true
		}
		b.addCorrections(i, corrections)
	}
	return b.termCount > previousTermCount
}

// addCorrections halves the lower of the two weights, so that a rare misspelling ranks below the typed word.
func (b *attemptBuilder) addCorrections(wordIndex int, corrections []termstats.Word) {
	typed := b.parsed.words[wordIndex].word
	for _, correction := range corrections {
		term := b.stemWord(correction.Text)
		weight := min(b.weights[wordIndex], b.statistics.ComputeWeight(term)) / 2
		isAdded := b.addAlternative(wordIndex, phrase{term}, weight)
		if isAdded && !slices.Contains(b.attempt.Corrections[typed], correction.Text) {
			b.attempt.Corrections[typed] = append(b.attempt.Corrections[typed], correction.Text)
		}
	}
}
