package fieldtype

import (
	"unicode/utf8"
	"unsafe"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Keyword is a short string.
var Keyword = &Type{
	description: "a keyword string", isQuoted: true,
	decodeMessage: decodeKeyword,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewKeyword(string(value.Keyword)) },
	ParseText:     func(text string) (*lagboundv1.Value, error) { return NewKeyword(text), nil },
	formatText:    (*lagboundv1.Value).GetKeyword,
}

// NewKeyword returns the message of a Keyword.
func NewKeyword(value string) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Keyword{Keyword: value}}
}

func decodeKeyword(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	kind, isKeyword := message.Kind.(*lagboundv1.Value_Keyword)
	if !isKeyword {
		return record.Value{}, errWrongType
	}
	return aliasString(kind.Keyword), ValidateString("", kind.Keyword, record.MaxKeywordBytes)
}

func aliasString(text string) record.Value {
	return record.Value{Type: record.Keyword, Keyword: unsafe.Slice(unsafe.StringData(text), len(text))}
}

// ValidateString requires UTF-8 of at most maxBytes. parameter starts the error's message.
func ValidateString(parameter, text string, maxBytes int) error {
	if len(text) > maxBytes {
		return apierror.NewTooLarge("%s has %d bytes, above the limit of %d", parameter, len(text), maxBytes)
	}
	if !utf8.ValidString(text) {
		return newError("%s is %.64q, expected valid UTF-8", parameter, text)
	}
	return nil
}
