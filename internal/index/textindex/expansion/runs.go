package expansion

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// runScript is a script whose terms are pairs of characters, and in which a run of them is usually one word.
type runScript struct {
	hasCharacter func(rune) bool
	// A longer run than maxLength is a phrase, as in Chinese.
	maxLength int
}

var runScripts = []runScript{
	{func(character rune) bool { return unicode.Is(unicode.Hangul, character) }, 20},
	{func(character rune) bool { return unicode.Is(unicode.Katakana, character) || character == 'ー' }, 20},
	{func(character rune) bool { return unicode.Is(unicode.Han, character) }, 6},
}

// RunCompleter completes a Japanese or Korean word. The statistics have only its pairs of characters, so the word must
// come from records. It is not safe for concurrent use.
type RunCompleter struct {
	// Suggestion has the typed text. Its Query matches the records that may complete it.
	Suggestion
	script    runScript
	tokenizer *analyzer.Tokenizer
	// typedRun is the end of Text that is in script.
	typedRun     string
	recordCounts map[string]int
}

// NewRunCompleter returns nil unless prefix ends in one of runScripts. It takes a prefix of up to MaxQueryBytes.
func (p *Parser) NewRunCompleter(statistics *termstats.Statistics, prefix string) *RunCompleter {
	tokenizer := p.analyzer.NewTokenizer()
	folded := foldPrefix(tokenizer, prefix)
	last, _ := utf8.DecodeLastRuneInString(folded)
	index := slices.IndexFunc(runScripts, func(script runScript) bool { return script.hasCharacter(last) })
	if index < 0 {
		return nil
	}
	words := splitWords(tokenizer, prefix)
	if len(words) == 0 || len(words) > textquery.MaxShortClauses {
		return nil
	}
	c := &RunCompleter{
		Suggestion: p.newSuggestion(folded, "", words), script: runScripts[index], tokenizer: tokenizer,
		typedRun: folded[len(strings.TrimRightFunc(folded, runScripts[index].hasCharacter)):], recordCounts: map[string]int{},
	}
	if lastIndex := len(words) - 1; words[lastIndex].word == string(last) {
		// A record has a single character only as the start of a pair.
		c.Words = c.Words[:lastIndex]
		for _, pair := range statistics.FindCompletions(string(last), MaxCompletions) {
			c.Query.Clauses[lastIndex] = append(c.Query.Clauses[lastIndex], textquery.Alternative{{Text: pair.Text, Weight: 1}})
		}
	}
	return c
}

// AddRecord takes the texts of a record that has all Words.
func (c *RunCompleter) AddRecord(texts [][]byte) {
	runs, isSeparator := map[string]bool{}, func(character rune) bool { return !c.script.hasCharacter(character) }
	for _, text := range texts {
		for run := range strings.FieldsFuncSeq(c.tokenizer.FoldText(string(text)), isSeparator) {
			if strings.HasPrefix(run, c.typedRun) && utf8.RuneCountInString(run) <= c.script.maxLength && !runs[run] {
				runs[run] = true
				c.recordCounts[strings.Clone(run)]++
			}
		}
	}
}

// ListSuggestions returns up to limit texts, those of the most records first.
func (c *RunCompleter) ListSuggestions(limit int) []string {
	runs := slices.SortedFunc(maps.Keys(c.recordCounts), func(a, b string) int {
		return cmp.Or(c.recordCounts[b]-c.recordCounts[a], strings.Compare(a, b))
	})
	runs = runs[:min(len(runs), limit)]
	for i, run := range runs {
		runs[i] = c.Text + run[len(c.typedRun):]
	}
	return runs
}
