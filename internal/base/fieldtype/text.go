package fieldtype

import (
	"cmp"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Text is a long string, which is stored in record.TextPart.
var Text = &Type{
	description: "a text string", isQuoted: true,
	decodeMessage: decodeText,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewText(string(value.Keyword)) },
	ParseText:     func(text string) (*lagboundv1.Value, error) { return NewText(text), nil },
	formatText:    (*lagboundv1.Value).GetText,
}

// NewText returns the message of a Text.
func NewText(value string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Text{Text: value}}
}

func decodeText(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	switch message.Kind.(type) {
	case *lagboundv1.Value_Text, *lagboundv1.Value_Keyword:
		text := cmp.Or(message.GetText(), message.GetKeyword())
		return aliasString(text), ValidateString("", text, record.MaxTextBytes)
	}
	return record.Value{}, errWrongType
}
