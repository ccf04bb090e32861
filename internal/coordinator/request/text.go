package request

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"unicode/utf8"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const defaultSuggestionCount = 10

var textMatches = map[lagboundv1.TextMatch]expansion.Match{
	lagboundv1.TextMatch_TEXT_MATCH_ALL: expansion.MatchAll, lagboundv1.TextMatch_TEXT_MATCH_ANY: expansion.MatchAny,
	lagboundv1.TextMatch_TEXT_MATCH_AUTO: expansion.MatchAuto,
}

// TextQuery is a validated text query. It is immutable.
type TextQuery struct {
	Text    string
	Options expansion.Options
	// Resolution is nil until the coordinator has chosen the terms. A later page has those of the first.
	Resolution *TextResolution
}

// TextResolution is the interpretation of a text query that a request uses.
type TextResolution struct {
	expansion.Attempt
	Message *peerpb.TextQuery
}

// NewTextMessage returns query, whose terms are those of the text index componentID, as nodes take it.
func NewTextMessage(componentID record.ComponentID, query textquery.Query) *peerpb.TextQuery {
	return &peerpb.TextQuery{ComponentId: uint32(componentID), Query: query.AppendEncoding(nil), Prefix: query.Prefix}
}

// Resolve returns a copy of q that has attempt, whose terms are those of the schema's text index.
func (q *TextQuery) Resolve(schema *record.Schema, attempt expansion.Attempt) *TextQuery {
	resolution := &TextResolution{Attempt: attempt, Message: NewTextMessage(schema.Text.Index.ID, attempt.Query)}
	return &TextQuery{Text: q.Text, Options: q.Options, Resolution: resolution}
}

// parseTextQuery returns nil for a nil message. The caller names the parameter with addParameter.
func parseTextQuery(
	schema *record.Schema, message *lagboundv1.TextQuery, defaultMatch lagboundv1.TextMatch,
) (query *TextQuery, _ error) {
	if message == nil {
		return query, nil
	}
	match, isKnown := textMatches[cmp.Or(message.Match, defaultMatch)]
	if !isKnown {
		return nil, newInvalidError(".match is %d, expected all, any or auto", message.Match)
	}
	if err := validateTypedText(schema, message.Query); err != nil {
		return nil, err
	}
	return &TextQuery{Text: message.Query, Options: expansion.Options{
		Match: match, CorrectsTypos: message.Typos == nil || *message.Typos, MatchesPrefix: message.Prefix,
	}}, nil
}

// validateTypedText also requires an index in which to look for text.
func validateTypedText(schema *record.Schema, text string) error {
	switch {
	case len(text) > expansion.MaxQueryBytes:
		return newInvalidError(" has %d bytes, above the limit of %d", len(text), expansion.MaxQueryBytes)
	case !utf8.ValidString(text):
		return newInvalidError(" is %.64q, expected valid UTF-8", text)
	case schema.Text.Index != nil:
		return nil
	case schema.Text.NextIndex != nil:
		return newSchemaError(apierror.InvalidArgument,
			" needs the text index, which is still being built; status shows its progress")
	}
	return newSchemaError(apierror.InvalidArgument,
		" needs an indexed field of type text, and the schema has none; `lagbound index add FIELD text` adds one")
}

// parseTextFilter returns the "$text" of a filter, or nil.
func parseTextFilter(schema *record.Schema, messages map[string]*lagboundv1.Condition) (query *TextQuery, err error) {
	message, exists := messages[lagboundv1.TextKey]
	if !exists {
		return query, nil
	}
	if err = checkOperators(message, textOperator, "a text condition"); err == nil {
		query, err = parseTextQuery(schema, message.Text, lagboundv1.TextMatch_TEXT_MATCH_ALL)
	}
	if err != nil {
		return nil, addParameter(err, "filter.%s", lagboundv1.TextKey)
	}
	return query, nil
}

// parseTextPresence parses a condition on a text field. The caller names the parameter with addParameter.
func parseTextPresence(schema *record.Schema, field record.Field, message *lagboundv1.Condition) (record.Condition, error) {
	if collectOperators(message) != existsOperator {
		return record.Condition{}, newInvalidError(" names the text field %q, expected only exists, or $text to search it",
			field.Name)
	}
	if schema.Dropped.Contains(field.ID) || !schema.Text.Index.HasField(field.ID) {
		return record.Condition{}, newSchemaError(apierror.InvalidArgument,
			" names a text field whose index is still being built, or was dropped; status shows which")
	}
	return record.NewTextPresenceCondition(field.ID, *message.Exists), nil
}

// ParseSuggest validates message, and returns its limit.
func ParseSuggest(schema *record.Schema, message *lagboundv1.SuggestRequest) (limit int, _ error) {
	if err := validateTypedText(schema, message.Prefix); err != nil {
		return 0, addParameter(err, "prefix")
	}
	return parseCount("limit", message.Limit, defaultSuggestionCount, record.MaxResultCount)
}

// appendIdentity appends what must stay the same from page to page, or nothing if q is nil.
func (q *TextQuery) appendIdentity(buffer []byte, parameter string) []byte {
	if q == nil {
		return buffer
	}
	buffer = append(wire.AppendBytes(wire.AppendBytes(buffer, parameter), q.Text), byte(q.Options.Match))
	return wire.AppendBool(wire.AppendBool(buffer, q.Options.CorrectsTypos), q.Options.MatchesPrefix)
}

// appendResolution appends the input of readResolution, or nothing if q is nil.
func (q *TextQuery) appendResolution(buffer []byte) []byte {
	if q == nil {
		return buffer
	}
	resolution := q.Resolution
	buffer = wire.AppendBool(binary.AppendUvarint(buffer, uint64(resolution.Message.ComponentId)), resolution.IsIncomplete)
	buffer = wire.AppendBytes(buffer, resolution.Message.Query)
	for _, typed := range slices.Sorted(maps.Keys(resolution.Corrections)) {
		for _, correction := range resolution.Corrections[typed] {
			buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBool(buffer, true), typed), correction)
		}
	}
	return wire.AppendBool(buffer, false)
}

// readResolution sets Resolution from a cursor, or Options.Previous if the cursor's text index has been replaced.
// q may be nil.
func (q *TextQuery) readResolution(schema *record.Schema, decoder *wire.Decoder) {
	if q == nil {
		return
	}
	componentID := decoder.ReadUvarint()
	attempt := expansion.Attempt{IsIncomplete: decoder.ReadBool(), Corrections: map[string][]string{}}
	var err error
	if attempt.Query, err = textquery.Decode(decoder.ReadBytes()); err != nil {
		decoder.Fail()
	}
	for count := 0; decoder.ReadBool(); count++ {
		typed, correction := string(decoder.ReadBytes()), string(decoder.ReadBytes())
		if count == textquery.MaxTerms || !utf8.ValidString(typed) || !utf8.ValidString(correction) {
			decoder.Fail()
		}
		attempt.Corrections[typed] = append(attempt.Corrections[typed], correction)
	}
	if componentID == uint64(schema.Text.Index.ID) {
		*q = *q.Resolve(schema, attempt)
	} else {
		q.Options.Previous = &attempt
	}
}
