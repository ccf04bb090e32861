package jsonapi

import (
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
)

var (
	textQueryKeys    = []string{"query", "match", "typos", "prefix"}
	textSettingsKeys = []string{"language", "synonyms"}
	suggestKeys      = []string{"prefix", "limit"}

	textMatches = map[string]lagboundv1.TextMatch{
		"all": lagboundv1.TextMatch_TEXT_MATCH_ALL, "any": lagboundv1.TextMatch_TEXT_MATCH_ANY,
		"auto": lagboundv1.TextMatch_TEXT_MATCH_AUTO,
	}
)

// readTextQuery reads a string, or an object with the key query.
func (d *decoder) readTextQuery() (query *lagboundv1.TextQuery, err error) {
	query = &lagboundv1.TextQuery{}
	switch d.tokens.PeekKind() {
	case '"':
		query.Query, err = d.readString()
		return query, err
	case '{':
	default:
		return nil, d.rejectValue(`a string or an object such as {"query": "wool coat"}`)
	}
	hasQuery := false
	err = d.readOptions(textQueryKeys, func(key string) (err error) {
		switch key {
		case "query":
			query.Query, err = d.readString()
			hasQuery = true
		case "match":
			query.Match, err = readEnum(d, textMatches, "all, any or auto")
		case "typos":
			query.Typos = new(bool)
			*query.Typos, err = d.readBool()
		case "prefix":
			query.Prefix, err = d.readBool()
		}
		return err
	})
	if err == nil && !hasQuery {
		return nil, d.newError(" has no query, expected a string under that key")
	}
	return query, err
}

// DecodeSuggestRequest decodes the body of a request for suggestions.
func DecodeSuggestRequest(input Input) (*lagboundv1.SuggestRequest, error) {
	return decode(input, func(d *decoder, request *lagboundv1.SuggestRequest) error {
		return d.readOptions(suggestKeys, func(key string) (err error) {
			if key == "prefix" {
				request.Prefix, err = d.readString()
			} else {
				request.Limit, err = readOptionalUnsigned[uint32](d)
			}
			return err
		})
	})
}

// DecodeSetTextRequest decodes the body that replaces the text settings. An empty body would remove them, so it is
// an error.
func DecodeSetTextRequest(input Input) (*lagboundv1.SetTextRequest, error) {
	input.isRequired = true
	return decode(input, func(d *decoder, request *lagboundv1.SetTextRequest) (err error) {
		request.Text, err = d.readTextSettings()
		return err
	})
}

func (d *decoder) readTextSettings() (*lagboundv1.TextSettings, error) {
	settings := &lagboundv1.TextSettings{}
	return settings, d.readOptions(textSettingsKeys, func(key string) (err error) {
		if key == "language" {
			settings.Language, err = d.readString()
			return err
		}
		return d.readArray(expansion.MaxSynonymPhrases, func() error {
			phrases, err := d.readNames(expansion.MaxEquivalents + 1)
			settings.Synonyms = append(settings.Synonyms, &lagboundv1.SynonymGroup{Phrases: phrases})
			return err
		})
	})
}

// TextResponse is a response to a request that may have a text query.
type TextResponse interface {
	GetTextMatch() lagboundv1.TextMatch
	GetCorrections() map[string]*lagboundv1.KeywordList
	GetIncompleteTerms() bool
}

// encodeTextMatch adds nothing if the request had no text query.
func (e *encoder) encodeTextMatch(response TextResponse) {
	match := response.GetTextMatch()
	if match == lagboundv1.TextMatch_TEXT_MATCH_UNSPECIFIED {
		return
	}
	e.buffer = appendString(append(e.buffer, `,"text_match":`...), getEnumName(match.Descriptor(), match.Number()))
	e.appendText(`,"corrections":{`)
	for i, word := range slices.Sorted(maps.Keys(response.GetCorrections())) {
		e.buffer = appendString(appendSeparator(e.buffer, i), word)
		encodeList(e, ":", response.GetCorrections()[word].GetKeywords(), appendString)
	}
	e.appendText("}")
	if response.GetIncompleteTerms() {
		e.appendText(`,"incomplete_terms":true`)
	}
}
