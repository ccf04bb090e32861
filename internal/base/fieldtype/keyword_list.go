package fieldtype

import (
	"fmt"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

// KeywordList is a sequence of keywords.
var KeywordList = &Type{
	description:   "a list of keyword strings",
	decodeMessage: decodeKeywordList,
	EncodeMessage: encodeKeywordList,
	formatText:    func(message *lagboundv1.Value) string { return string(appendKeywordList(nil, message)) },
}

// NewKeywordList returns the message of a KeywordList.
func NewKeywordList(keywords []string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_KeywordList{KeywordList: &lagboundv1.KeywordList{Keywords: keywords}}}
}

func decodeKeywordList(message *lagboundv1.Value, buffer []byte) (record.Value, error) {
	kind, isList := message.Kind.(*lagboundv1.Value_KeywordList)
	if !isList {
		return record.Value{}, errWrongType
	}
	keywords := kind.KeywordList.GetKeywords()
	if count := len(keywords); count > record.MaxListLength {
		return record.Value{}, newError(" has %d elements, above the limit of %d", count, record.MaxListLength)
	}
	for i, keyword := range keywords {
		if ValidateString("", keyword, record.MaxKeywordBytes) != nil {
			return record.Value{}, ValidateString(fmt.Sprintf("[%d]", i), keyword, record.MaxKeywordBytes)
		}
		buffer = wire.AppendBytes(buffer, keyword)
	}
	return record.Value{Type: record.KeywordList, Keyword: buffer}, nil
}

// encodeKeywordList returns a list whose keywords share one allocation.
func encodeKeywordList(list record.Value) *lagboundv1.Value {
	var text strings.Builder
	text.Grow(len(list.Keyword))
	keywords := make([]string, 0, list.CountElements())
	for keyword := range list.Keywords() {
		text.Write(keyword)
		keywords = append(keywords, text.String()[text.Len()-len(keyword):])
	}
	return NewKeywordList(keywords)
}

func appendKeywordList(buffer []byte, message *lagboundv1.Value) []byte {
	buffer = append(buffer, '[')
	for i, keyword := range message.GetKeywordList().GetKeywords() {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendQuoted(buffer, keyword)
	}
	return append(buffer, ']')
}
