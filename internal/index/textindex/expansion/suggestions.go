package expansion

import (
	"iter"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// Suggestion is a candidate for the search box. It may be shown once a current record is found that has all its Words.
type Suggestion struct {
	// Text is the folded prefix, with its last word completed.
	Text string
	// Words holds the unstemmed words of Text, as analyzer.Token.Word has them.
	Words []string
	// Query matches every record that has all Words, and those that have other words with the same stems.
	Query textquery.Query
}

// IterateSuggestions yields up to limit candidates, the most frequent completion first. It fails only if prefix exceeds
// MaxQueryBytes.
func (p *Parser) IterateSuggestions(statistics *termstats.Statistics, prefix string, limit int) (iter.Seq[Suggestion], error) {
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
		lastWord := words[len(words)-1].word
		for _, completion := range statistics.FindCompletions(lastWord, limit) {
			// Every match of an earlier word would confirm its repetition, as in "red red".
			isCompletion := func(word typedWord) bool { return word.word == completion.Text }
			if completion.Text != lastWord && slices.ContainsFunc(words[:len(words)-1], isCompletion) {
				continue
			}
			words[len(words)-1] = typedWord{word: completion.Text, term: string(p.analyzer.StemWord([]byte(completion.Text)))}
			if !yield(newSuggestion(folded+completion.Text[len(lastWord):], words)) {
				return
			}
		}
	}, nil
}

func newSuggestion(text string, words []typedWord) Suggestion {
	suggestion := Suggestion{Text: text, Query: textquery.Query{RequiresAll: true}}
	for _, word := range words {
		suggestion.Words = append(suggestion.Words, word.word)
		suggestion.Query.Clauses = append(suggestion.Query.Clauses, textquery.Clause{{{Text: word.term, Weight: 1}}})
	}
	return suggestion
}
