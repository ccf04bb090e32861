package expansion

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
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

// phraseWord is a word of a phrase or of a query.
type phraseWord struct {
	// joinedTerm is the compound with the next word, or empty.
	term, joinedTerm string
}

// synonym is a phrase of a group.
type synonym []phraseWord

// synonymEntry refers to a phrase that begins with firstTerm, which may be a compound.
type synonymEntry struct {
	firstTerm               string
	groupIndex, phraseIndex int32
}

// synonymTable stores each group once.
type synonymTable struct {
	groups [][]synonym
	// entries is sorted by firstTerm.
	entries []synonymEntry
}

// ValidateSynonyms checks the limits of groups, as textAnalyzer splits them. Each lists phrases that stand for each other.
func ValidateSynonyms(textAnalyzer *analyzer.Analyzer, groups [][]string) error {
	phraseCount, byteCount := 0, 0
	for groupIndex, texts := range groups {
		if len(texts) < 2 {
			return fmt.Errorf("synonyms[%d]: a group needs at least 2 phrases, but has %d", groupIndex, len(texts))
		}
		if phraseCount += len(texts); phraseCount > MaxSynonymPhrases {
			return fmt.Errorf("synonyms have more than %d phrases", MaxSynonymPhrases)
		}
		for _, text := range texts {
			if err := checkLength("a phrase", text); err != nil {
				return fmt.Errorf("synonyms[%d]: %w", groupIndex, err)
			}
			byteCount += len(text)
		}
		if byteCount > MaxSynonymBytes {
			return fmt.Errorf("the phrases of synonyms have more than %d bytes", MaxSynonymBytes)
		}
	}
	_, violation := newSynonymTable(textAnalyzer.NewTokenizer(), groups)
	return violation
}

// ExceedsLimitWithDuplicates reports whether a phrase has more than MaxEquivalents synonyms, if equal ones count
// separately. A node of release 0.6.0 fails every text request with such groups.
func ExceedsLimitWithDuplicates(textAnalyzer *analyzer.Analyzer, groups [][]string) bool {
	tokenizer, counts := textAnalyzer.NewTokenizer(), map[string]int{}
	for _, texts := range groups {
		for _, text := range texts {
			key := parseSynonym(tokenizer, text).listTerms().joinTerms()
			if counts[key] += len(texts) - 1; counts[key] > MaxEquivalents {
				return true
			}
		}
	}
	return false
}

// newSynonymTable returns a usable table also with a violation of a limit, because the groups may have been accepted
// under another analyzer.
func newSynonymTable(tokenizer *analyzer.Tokenizer, groups [][]string) (table synonymTable, violation error) {
	ids, equivalentsByID := map[string]int32{}, map[int32][]int32{}
	for groupIndex, texts := range groups {
		var group []synonym
		var groupIDs []int32
		var distinctTexts []string
		for _, text := range texts {
			words := parseSynonym(tokenizer, text)
			if violation == nil && (len(words) == 0 || len(words) > MaxPhraseTerms) {
				violation = fmt.Errorf("synonyms[%d]: %q has %d terms, but must have 1 to %d",
					groupIndex, text, len(words), MaxPhraseTerms)
			}
			key := fmt.Sprint(words)
			ids[key] = cmp.Or(ids[key], int32(len(ids)+1))
			if len(words) > 0 && len(words) <= textquery.MaxShortClauses && !slices.Contains(groupIDs, ids[key]) {
				group, groupIDs, distinctTexts = append(group, words), append(groupIDs, ids[key]), append(distinctTexts, text)
			}
		}
		table.groups = append(table.groups, slices.Clone(group))
		for i, id := range groupIDs {
			previous := equivalentsByID[id]
			equivalentsByID[id] = addEquivalentIDs(previous, groupIDs, id)
			isAboveLimit := len(equivalentsByID[id]) > MaxEquivalents
			if violation == nil && isAboveLimit {
				violation = fmt.Errorf("synonyms[%d]: %q has more than %d synonyms", groupIndex, distinctTexts[i], MaxEquivalents)
			}
			if isAboveLimit || len(equivalentsByID[id]) > len(previous) {
				table.addEntries(groupIndex, i)
			}
		}
	}
	slices.SortStableFunc(table.entries, func(a, b synonymEntry) int { return strings.Compare(a.firstTerm, b.firstTerm) })
	return table, violation
}

// addEquivalentIDs adds the groupIDs other than id to the set equivalents, until that exceeds MaxEquivalents.
func addEquivalentIDs(equivalents, groupIDs []int32, id int32) []int32 {
	for _, other := range groupIDs {
		if len(equivalents) > MaxEquivalents {
			break
		}
		if other != id && !slices.Contains(equivalents, other) {
			equivalents = append(equivalents, other)
		}
	}
	return equivalents
}

func parseSynonym(tokenizer *analyzer.Tokenizer, text string) synonym {
	words := splitWords(tokenizer, text)
	parsed := make(synonym, len(words))
	for i, word := range words {
		parsed[i] = word.phraseWord
	}
	return parsed
}

func (t *synonymTable) addEntries(groupIndex, phraseIndex int) {
	first := t.groups[groupIndex][phraseIndex][0]
	for _, term := range []string{first.term, first.joinedTerm} {
		if term != "" {
			t.entries = append(t.entries, synonymEntry{term, int32(groupIndex), int32(phraseIndex)})
		}
	}
}

func (t *synonymTable) addEquivalents(words []typedWord) {
	compareTerm := func(entry synonymEntry, term string) int { return strings.Compare(entry.firstTerm, term) }
	for start, word := range words {
		for _, term := range []string{word.term, word.joinedTerm} {
			i, _ := slices.BinarySearchFunc(t.entries, term, compareTerm)
			for ; i < len(t.entries) && t.entries[i].firstTerm == term; i++ {
				t.addGroup(t.entries[i], words[start:])
			}
		}
	}
}

// addGroup gives the words that match the phrase of entry every spelling of the other phrases. If they match only as a
// compound, they also get those of that phrase.
func (t *synonymTable) addGroup(entry synonymEntry, words []typedWord) {
	group := t.groups[entry.groupIndex]
	wordCount := group[entry.phraseIndex].countMatchingWords(words)
	for i, other := range group {
		// A query could not hold more equivalents.
		if wordCount == 0 || len(words[0].equivalents) > textquery.MaxTerms {
			return
		}
		if i != int(entry.phraseIndex) || wordCount < len(other) {
			other.visitSpellings(nil, func(terms phrase) { addEquivalent(words[:wordCount], terms) })
		}
	}
}

// countMatchingWords returns the length of the prefix of words that equals s, or 0. On either side, two words may count
// as their compound.
func (s synonym) countMatchingWords(words []typedWord) (count int) {
	for len(s) > 0 {
		switch {
		case count >= len(words):
			return 0
		case s[0].term == words[count].term:
			s, count = s[1:], count+1
		case s[0].joinedTerm == words[count].term:
			s, count = s[2:], count+1
		case s[0].term == words[count].joinedTerm:
			s, count = s[1:], count+2
		default:
			return 0
		}
	}
	return min(count, len(words))
}

// visitSpellings passes head and the terms of s to visit, once for each choice of compounds in place of their parts.
func (s synonym) visitSpellings(head phrase, visit func(phrase)) {
	if len(s) == 0 || len(s) > MaxPhraseTerms {
		visit(slices.Concat(head, s.listTerms()))
		return
	}
	s[1:].visitSpellings(append(head, s[0].term), visit)
	if s[0].joinedTerm != "" {
		s[2:].visitSpellings(append(head, s[0].joinedTerm), visit)
	}
}

func (s synonym) listTerms() (terms phrase) {
	for _, word := range s {
		terms = append(terms, word.term)
	}
	return terms
}
