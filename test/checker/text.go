package checker

import (
	"maps"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// The parameters of BM25F, as docs/guides/text-search.md states them, and those of the fields of NewTextSchema.
const (
	bm25K1, bm25B, maxImpact = 1.2, 0.75, 255
	titleWeight, meanLength  = 3, 6
	// rankPerImpact makes distanceTolerance cover the rounding of two impacts to integers.
	rankPerImpact = distanceTolerance / 1.1
)

// NewTextSchema returns FieldTypes with the fields for text and typed values.
func NewTextSchema(dimensions int) *lagboundv1.Schema {
	fields := map[string]string{
		"title": "text", "description": "text", "rating": "float64", "promoted": "bool", "listed_at": "timestamp",
		"location": "geo_point",
	}
	maps.Copy(fields, FieldTypes)
	return &lagboundv1.Schema{Dimensions: uint32(dimensions), Fields: fields, FieldOptions: map[string]*lagboundv1.FieldOptions{
		"title":       {Weight: new(float64(titleWeight)), MeanLength: new(float64(meanLength))},
		"description": {MeanLength: new(float64(meanLength))},
	}}
}

// TextQuery has words that consist of lowercase letters and then digits, which no language changes and no typo matches.
type TextQuery struct {
	Words      []string
	MatchesAny bool `json:",omitempty"`
	// IsPrefix makes the last word also match its completions, of which there must be at most 256.
	IsPrefix bool `json:",omitempty"`
}

// matches reports whether content has the words in its title or its description. A nil q matches everything.
func (q *TextQuery) matches(content *Content) bool {
	if q == nil {
		return true
	}
	for i, word := range q.Words {
		isPrefix := q.IsPrefix && i == len(q.Words)-1
		isFound := containsWord(content.Title, word, isPrefix) || containsWord(content.Description, word, isPrefix)
		if isFound == q.MatchesAny {
			return isFound
		}
	}
	return !q.MatchesAny
}

func containsWord(text, word string, isPrefix bool) bool {
	for candidate := range strings.SplitSeq(text, " ") {
		if candidate == word || isPrefix && strings.HasPrefix(candidate, word) {
			return true
		}
	}
	return false
}

// computeRank is 0 for a query of several terms, whose weights depend on statistics that lag.
func (q *TextQuery) computeRank(content *Content) float64 {
	if len(q.Words) > 1 || q.IsPrefix {
		return 0
	}
	frequency := titleWeight*computeFrequency(content.Title, q.Words[0]) + computeFrequency(content.Description, q.Words[0])
	return -rankPerImpact * maxImpact * frequency / (bm25K1 + frequency)
}

func computeFrequency(text, word string) float64 {
	words := strings.Fields(text)
	length := float64(len(words))
	count := float64(len(slices.DeleteFunc(words, func(other string) bool { return other != word })))
	return count / (1 - bm25B + bm25B*length/meanLength)
}

// encode returns nil for a nil q.
func (q *TextQuery) encode() *lagboundv1.TextQuery {
	if q == nil {
		return nil
	}
	message := &lagboundv1.TextQuery{
		Query: strings.Join(q.Words, " "), Match: lagboundv1.TextMatch_TEXT_MATCH_ALL, Prefix: q.IsPrefix,
	}
	if q.MatchesAny {
		message.Match = lagboundv1.TextMatch_TEXT_MATCH_ANY
	}
	return message
}

// mayLackText reports whether a later change may have replaced a text that this one did not log.
func (c *Change) mayLackText() bool {
	return c.IsSuperseded && c.Content.Title == "" && c.Content.Description == ""
}

// checkScores requires positive scores that never rise within a page.
func (c *queryCheck) checkScores(page *Page) {
	for i, record := range page.Records {
		if record.Score <= 0 || i > 0 && record.Score > page.Records[i-1].Score {
			c.reportQuery(P3, "record %d, %s, has a score that is not positive or is above its predecessor's", i, formatJSON(record))
		}
	}
}
