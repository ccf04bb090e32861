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
	// Words holds the unstemmed words of Text, as analyzer.Token.Word has them. The last is the completion.
	Words []string
	// Query matches every record that has all Words, and some that have other words with the same stems. Excluded
	// matches only records of the second kind. ExcludeOtherWords extends it.
	Query, Excluded textquery.Query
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
		if len(words) == 0 || len(words) > textquery.MaxShortClauses {
			return
		}
		folded := foldPrefix(tokenizer, prefix)
		lastWord, isYielded := words[len(words)-1].word, map[string]bool{}
		for _, completion := range statistics.FindCompletions(lastWord, limit) {
			// Every match of an earlier word would confirm its repetition, as in "red red".
			isCompletion := func(word typedWord) bool { return word.word == completion.Text }
			if completion.Text != lastWord && slices.ContainsFunc(words[:len(words)-1], isCompletion) {
				continue
			}
			// A completion may change the words: "l'a" is one, and "l'argent" two and their compound.
			text, stem := folded+completion.Text[len(lastWord):], p.analyzer.StemString(completion.Text)
			textWords := splitWords(tokenizer, text)
			if len(textWords) == 0 || textWords[len(textWords)-1].word != completion.Text {
				textWords = append(textWords, typedWord{word: completion.Text, phraseWord: phraseWord{term: stem}})
			}
			isYielded[stem] = true
			if len(textWords) <= textquery.MaxShortClauses && !yield(p.newSuggestion(text, lastWord, textWords)) {
				return
			}
		}
		// A word that the sample lacks may have a stem that ends before the typed word does.
		for length := len(lastWord); statistics.HasSampledWords() && length >= minRootBytes; length-- {
			for _, term := range []string{lastWord[:length], p.analyzer.StemString(lastWord[:length])} {
				if isYielded[term] || statistics.GetFrequency(term) == 0 {
					continue
				}
				words[len(words)-1], isYielded[term] = typedWord{word: lastWord, phraseWord: phraseWord{term: term}}, true
				if !yield(p.newSuggestion(folded, lastWord, words)) {
					return
				}
			}
		}
	}, nil
}

// foldPrefix also removes repeated spaces, and the separators at the end.
func foldPrefix(tokenizer *analyzer.Tokenizer, prefix string) string {
	isSeparator := func(character rune) bool { return !analyzer.IsWordCharacter(character) }
	return strings.Join(strings.Fields(strings.TrimRightFunc(tokenizer.FoldText(prefix), isSeparator)), " ")
}

// FindSubstitute returns s with another completion of the same stem: one of recordWords that the statistics lack, and
// so cannot propose. It returns "" if there is none.
func (p *Parser) FindSubstitute(statistics *termstats.Statistics, s Suggestion, recordWords iter.Seq[string]) string {
	for word := range recordWords {
		if strings.HasPrefix(word, s.typedWord) && !statistics.HasWord(word) && p.analyzer.StemString(word) == s.lastTerm {
			completionBytes := len(s.Words[len(s.Words)-1]) - len(s.typedWord)
			text := s.Text[:len(s.Text)-completionBytes] + word[len(s.typedWord):]
			if words := splitWords(p.analyzer.NewTokenizer(), text); len(words) > 0 && words[len(words)-1].word == word {
				return text
			}
		}
	}
	return ""
}

// ExcludeOtherWords takes the words of a match of s that lacks some of s.Words. An index has no word term for a word
// that equals its stem, so s.Excluded gets the word terms that replace such a word in that record.
func (p *Parser) ExcludeOtherWords(s *Suggestion, recordWords iter.Seq[string]) (hasAdded bool) {
	if !p.analyzer.HasWordTerms() {
		return false
	}
	var excluded textquery.Clause
	if len(s.Excluded.Clauses) > 0 {
		excluded = s.Excluded.Clauses[0]
	}
	for word := range recordWords {
		stem := p.analyzer.StemString(word)
		if stem == word || !slices.Contains(s.Words, stem) || p.analyzer.StemString(stem) != stem {
			continue
		}
		alternative := newWordAlternative(word, true)
		isAlternative := func(other textquery.Alternative) bool { return slices.Equal(other, alternative) }
		if len(excluded) < textquery.MaxTerms && !slices.ContainsFunc(excluded, isAlternative) {
			excluded, hasAdded = append(excluded, alternative), true
			s.Excluded.Clauses = []textquery.Clause{excluded}
		}
	}
	return hasAdded
}

func newWordAlternative(word string, isReplacing bool) textquery.Alternative {
	return textquery.Alternative{{Text: string(analyzer.AppendWordTerm(nil, word, isReplacing)), Weight: 1}}
}

func (p *Parser) newSuggestion(text, typed string, words []typedWord) Suggestion {
	suggestion := Suggestion{
		Text: text, Query: textquery.Query{RequiresAll: true}, typedWord: typed, lastTerm: words[len(words)-1].term,
	}
	for _, word := range words {
		clause := textquery.Clause{{{Text: word.term, Weight: 1}}}
		if p.analyzer.HasWordTerms() && word.word != word.term {
			clause = textquery.Clause{newWordAlternative(word.word, true), newWordAlternative(word.word, false)}
		}
		suggestion.Words, suggestion.Query.Clauses = append(suggestion.Words, word.word), append(suggestion.Query.Clauses, clause)
	}
	return suggestion
}
