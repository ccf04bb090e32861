package expansion

import (
	"iter"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// minRootBytes is the length of the shortest stem that is tried for a longer typed word.
const minRootBytes = 3

// Suggestion is a candidate for the search box. It may be shown once a current record is found that has all its Words.
type Suggestion struct {
	// Text is the folded prefix, with its last word completed.
	Text string
	// Words holds the unstemmed words of Text, as analyzer.Token.Word has them.
	Words []string
	// Query matches every record that has all Words, and those that have other words with the same stems.
	Query textquery.Query
	// typedWord is the last word of the prefix, and lastTerm the stem of its completion.
	typedWord, lastTerm string
}

// IterateSuggestions yields up to limit completions, the most frequent first, and then the candidates for
// FindSubstitute. It fails only if prefix exceeds MaxQueryBytes.
func (p *Parser) IterateSuggestions(
	statistics *termstats.Statistics, prefix string, limit int,
) (iter.Seq[Suggestion], error) {
	if err := checkLength("prefix", prefix); err != nil {
		return nil, err
	}
	return func(yield func(Suggestion) bool) {
		tokenizer := p.analyzer.NewTokenizer()
		words := splitWords(tokenizer, prefix)
		if len(words) == 0 || len(words) > textquery.MaxClauses {
			return
		}
		isSeparator := func(character rune) bool { return !analyzer.IsWordCharacter(character) }
		folded := strings.Join(strings.Fields(strings.TrimRightFunc(tokenizer.FoldText(prefix), isSeparator)), " ")
		lastWord, isYielded := words[len(words)-1].word, map[string]bool{}
		for _, completion := range statistics.FindCompletions(lastWord, limit) {
			// Every match of an earlier word would confirm its repetition, as in "red red".
			isCompletion := func(word typedWord) bool { return word.word == completion.Text }
			if completion.Text != lastWord && slices.ContainsFunc(words[:len(words)-1], isCompletion) {
				continue
			}
			words[len(words)-1] = typedWord{word: completion.Text, term: p.analyzer.StemString(completion.Text)}
			isYielded[words[len(words)-1].term] = true
			if !yield(newSuggestion(folded+completion.Text[len(lastWord):], lastWord, words)) {
				return
			}
		}
		// A word that the sample lacks may have a stem that ends before the typed word does.
		for length := len(lastWord); statistics.HasSampledWords() && length >= minRootBytes; length-- {
			for _, term := range []string{lastWord[:length], p.analyzer.StemString(lastWord[:length])} {
				if isYielded[term] || statistics.GetFrequency(term) == 0 {
					continue
				}
				words[len(words)-1], isYielded[term] = typedWord{word: lastWord, term: term}, true
				if !yield(newSuggestion(folded, lastWord, words)) {
					return
				}
			}
		}
	}, nil
}

// FindSubstitute returns s with another completion of the same stem: one of recordWords that the statistics lack, and
// so cannot propose. It returns "" if there is none.
func (p *Parser) FindSubstitute(statistics *termstats.Statistics, s Suggestion, recordWords iter.Seq[string]) string {
	for word := range recordWords {
		if strings.HasPrefix(word, s.typedWord) && !statistics.HasWord(word) && p.analyzer.StemString(word) == s.lastTerm {
			completionBytes := len(s.Words[len(s.Words)-1]) - len(s.typedWord)
			return s.Text[:len(s.Text)-completionBytes] + word[len(s.typedWord):]
		}
	}
	return ""
}

func newSuggestion(text, typed string, words []typedWord) Suggestion {
	suggestion := Suggestion{
		Text: text, Query: textquery.Query{RequiresAll: true}, typedWord: typed, lastTerm: words[len(words)-1].term,
	}
	for _, word := range words {
		suggestion.Words = append(suggestion.Words, word.word)
		suggestion.Query.Clauses = append(suggestion.Query.Clauses, textquery.Clause{{{Text: word.term, Weight: 1}}})
	}
	return suggestion
}
