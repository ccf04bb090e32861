// Package fieldtype converts the values of each field type between their stored form, their message and their text.
//
// An error's message continues a sentence that starts with the name of the parameter.
package fieldtype

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Type is one of record.ListTypeNames.
type Type struct {
	// description completes "expected".
	description string
	// isQuoted says that the JSON form of a value is its text as a string.
	isQuoted bool
	// decodeMessage returns errWrongType for a value that does not match description.
	decodeMessage func(message *lagboundv1.Value, buffer []byte) (record.Value, error)
	// EncodeMessage returns the message of a stored value, which it does not alias.
	EncodeMessage func(record.Value) *lagboundv1.Value
	// ParseText converts a flag or a cell. It is nil for a list, whose syntax depends on its source.
	ParseText func(string) (*lagboundv1.Value, error)
	// formatText returns the text of a result of EncodeMessage.
	formatText func(*lagboundv1.Value) string
}

// Find returns the type called name, or nil.
func Find(name string) *Type {
	switch record.LogicalType(name) {
	case "keyword":
		return Keyword
	case "keyword_list":
		return KeywordList
	case "int64":
		return Int64
	case record.Float64:
		return Float64
	case record.Bool:
		return Bool
	case record.Timestamp:
		return Timestamp
	case record.GeoPoint:
		return GeoPoint
	case record.Text:
		return Text
	}
	return nil
}

// Get returns the type of a declared field.
func Get(field record.Field) *Type { return Find(field.GetTypeName()) }

var errWrongType = errors.New("the value does not match the description of its type")

func newError(format string, arguments ...any) error {
	return apierror.New(apierror.InvalidArgument, format, arguments...)
}

// DecodeMessage validates message, and returns its stored form, which is Null for a message without a kind.
// The result is read-only: it aliases message, or for a list the end of buffer.
func (t *Type) DecodeMessage(message *lagboundv1.Value, buffer []byte) (record.Value, error) {
	if message.GetKind() == nil {
		return record.Value{}, nil
	}
	value, err := t.decodeMessage(message, buffer)
	if err != nil && errors.Is(err, errWrongType) {
		return value, newError(" is %s, expected %s", describeMessage(message), t.description)
	}
	return value, err
}

func describeMessage(message *lagboundv1.Value) string {
	switch message.GetKind().(type) {
	case *lagboundv1.Value_Keyword:
		return fmt.Sprintf("the string %.64q", FormatText(message))
	case *lagboundv1.Value_Text:
		return fmt.Sprintf("the text %.64q", FormatText(message))
	case *lagboundv1.Value_KeywordList:
		return "an array"
	case *lagboundv1.Value_Int64:
		return "the integer " + FormatText(message)
	default:
		return fmt.Sprintf("%.64s", FormatText(message))
	}
}

// FormatText returns the text of message, which is empty if it has no kind. A list is a JSON array.
func FormatText(message *lagboundv1.Value) string {
	if messageType := Find(message.GetTypeName()); messageType != nil {
		return messageType.formatText(message)
	}
	return ""
}

// AppendJSON appends the form of message in the HTTP API.
func AppendJSON(buffer []byte, message *lagboundv1.Value) []byte {
	switch messageType := Find(message.GetTypeName()); {
	case messageType == nil:
		return append(buffer, "null"...)
	// These two cases only save the allocation of formatText.
	case messageType == Int64:
		return strconv.AppendInt(buffer, message.GetInt64(), 10)
	case messageType == KeywordList:
		return appendKeywordList(buffer, message)
	case messageType.isQuoted:
		return appendQuoted(buffer, messageType.formatText(message))
	default:
		return append(buffer, messageType.formatText(message)...)
	}
}

func appendQuoted(buffer []byte, text string) []byte {
	// The only error is invalid UTF-8, which AppendQuote replaces with U+FFFD.
	buffer, _ = jsontext.AppendQuote(buffer, text)
	return buffer
}
