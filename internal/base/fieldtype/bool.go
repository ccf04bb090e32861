package fieldtype

import (
	"fmt"
	"strconv"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Bool is stored as 0 or 1.
var Bool = &Type{
	description:   "a bool: true or false",
	decodeMessage: decodeBool,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewBool(value.Int64 != 0) },
	ParseText:     parseBool,
	formatText:    func(message *lagboundv1.Value) string { return strconv.FormatBool(message.GetBool()) },
}

// NewBool returns the message of a Bool.
func NewBool(value bool) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Bool{Bool: value}}
}

func decodeBool(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	switch kind, isBool := message.Kind.(*lagboundv1.Value_Bool); {
	case !isBool:
		return record.Value{}, errWrongType
	case kind.Bool:
		return record.NewInt64(1), nil
	default:
		return record.NewInt64(0), nil
	}
}

// parseBool accepts the spellings of spreadsheets, Python, PostgreSQL and MySQL.
func parseBool(text string) (*lagboundv1.Value, error) {
	// pandas stores a column of 1 and 0 with missing values as floats.
	if text == "1.0" || text == "0.0" {
		return NewBool(text == "1.0"), nil
	}
	value, err := strconv.ParseBool(text)
	if err != nil {
		return nil, fmt.Errorf(" is %.64q, expected a bool: true or false", text)
	}
	return NewBool(value), nil
}
