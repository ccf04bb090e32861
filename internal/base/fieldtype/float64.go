package fieldtype

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Float64 is a finite number. It is stored as the bits of its magnitude, negated if the number is negative.
// These integers have the order of the numbers, and -0 equals 0.
var Float64 = &Type{
	description:   "a finite float64",
	decodeMessage: decodeFloat64,
	EncodeMessage: encodeFloat64,
	ParseText:     parseFloat64,
	formatText:    formatFloat64,
}

// NewFloat64 returns the message of a Float64.
func NewFloat64(value float64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Float64{Float64: value}}
}

// NewJSONNumber returns the message of a valid JSON number whose field is unknown. FormatText restores text from it.
func NewJSONNumber(text []byte) *lagboundv1.Value {
	if !bytes.ContainsAny(text, ".eE") {
		if value, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			return NewInt64(value)
		}
	}
	if value, err := strconv.ParseFloat(string(text), 64); err == nil {
		if message := NewFloat64(value); formatFloat64(message) == string(text) {
			return message
		}
	}
	return &lagboundv1.Value{Kind: &lagboundv1.Value_JsonNumber{JsonNumber: string(text)}}
}

func decodeFloat64(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	var number float64
	switch kind := message.Kind.(type) {
	case *lagboundv1.Value_Float64:
		number = kind.Float64
	case *lagboundv1.Value_Int64:
		number = float64(kind.Int64)
	case *lagboundv1.Value_JsonNumber:
		var err error
		if number, err = strconv.ParseFloat(kind.JsonNumber, 64); err != nil || !jsontext.Value(kind.JsonNumber).IsValid() {
			return record.Value{}, errWrongType
		}
	default:
		return record.Value{}, errWrongType
	}
	if math.IsNaN(number) || math.IsInf(number, 0) {
		return record.Value{}, errWrongType
	}
	magnitude := int64(math.Float64bits(math.Abs(number)))
	if number < 0 {
		return record.NewInt64(-magnitude), nil
	}
	return record.NewInt64(magnitude), nil
}

func encodeFloat64(value record.Value) *lagboundv1.Value {
	return NewFloat64(DecodeStoredFloat64(value.Int64))
}

// DecodeStoredFloat64 returns the number that a Float64 is stored as. It is finite and monotonic for every integer.
func DecodeStoredFloat64(stored int64) float64 {
	const maxMagnitude = 0x7fef_ffff_ffff_ffff
	if stored < 0 {
		return -math.Float64frombits(min(-uint64(stored), maxMagnitude))
	}
	return math.Float64frombits(min(uint64(stored), maxMagnitude))
}

// parseFloat64 refuses the hexadecimal numbers, NaN and infinities that strconv.ParseFloat accepts.
func parseFloat64(text string) (*lagboundv1.Value, error) {
	number, err := strconv.ParseFloat(text, 64)
	if err != nil || strings.Trim(text, "0123456789+-.eE") != "" {
		return nil, fmt.Errorf(" is %.64q, expected a finite float64 with a decimal point, such as 4.5", text)
	}
	return NewFloat64(number), nil
}

// formatFloat64 writes 4 as 4.0, so that a JSON parser returns one type for all of a field's values.
func formatFloat64(message *lagboundv1.Value) string {
	if text := message.GetJsonNumber(); text != "" {
		return text
	}
	text := jsontext.AppendFloat(make([]byte, 0, 32), message.GetFloat64(), 64)
	if len(bytes.Trim(text, "-0123456789")) == 0 {
		text = append(text, ".0"...)
	}
	return string(text)
}
