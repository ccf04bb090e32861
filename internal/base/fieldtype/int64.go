package fieldtype

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Int64 is a signed 64-bit integer.
var Int64 = &Type{
	description:   "an int64",
	decodeMessage: decodeInt64,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewInt64(value.Int64) },
	ParseText:     parseInt64,
	formatText:    func(message *lagboundv1.Value) string { return strconv.FormatInt(message.GetInt64(), 10) },
}

// NewInt64 returns the message of an Int64.
func NewInt64(value int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_Int64{Int64: value}}
}

func decodeInt64(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	switch kind := message.Kind.(type) {
	case *lagboundv1.Value_Int64:
		return record.NewInt64(kind.Int64), nil
	case *lagboundv1.Value_Float64, *lagboundv1.Value_JsonNumber:
		if len(message.GetJsonNumber()) > 0 && !strings.ContainsAny(message.GetJsonNumber(), ".eE") {
			return record.Value{}, newError(" is %.64s, outside the int64 range of %d to %d",
				formatFloat64(message), int64(math.MinInt64), int64(math.MaxInt64))
		}
		return record.Value{}, newError(" is %.64s, expected an int64: an integer without a fraction or an exponent",
			formatFloat64(message))
	}
	return record.Value{}, errWrongType
}

func parseInt64(text string) (*lagboundv1.Value, error) {
	number, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return nil, fmt.Errorf(" is %.64q, expected an int64: a 64-bit integer without a fraction", text)
	}
	return NewInt64(number), nil
}
