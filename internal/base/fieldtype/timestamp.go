package fieldtype

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

// Timestamp is an instant. It is stored as microseconds since 1970-01-01T00:00:00Z.
var Timestamp = &Type{
	description: timestampDescription, isQuoted: true,
	decodeMessage: decodeTimestamp,
	EncodeMessage: func(value record.Value) *lagboundv1.Value { return NewTimestamp(value.Int64) },
	ParseText:     parseTimestamp,
	formatText:    formatTimestamp,
}

const timestampDescription = "a timestamp: an RFC 3339 string with an offset, such as 2027-01-09T12:00:00Z"

// The years 1 to 9999 in UTC.
const minTimestampMicros, maxTimestampMicros = -62_135_596_800_000_000, 253_402_300_799_999_999

var (
	// rfc3339Pattern excludes what time.Parse accepts beyond RFC 3339, such as the offset +24:00.
	rfc3339Pattern = regexp.MustCompile(`^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(?:\.\d+)?(?:Z|[+-](?:[01]\d|2[0-3]):[0-5]\d)$`)
	// printedTimePattern captures a date, a time, its seconds, and the hours, minutes and seconds of an offset.
	printedTimePattern = regexp.MustCompile(
		`(?i)^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:\.\d+)?)?(?:Z| UTC| ?([+-]\d\d)(?:(\d\d)|:(\d\d)(?::([0-5]\d))?)?)$`)
)

// NewTimestamp returns the message of a Timestamp.
func NewTimestamp(unixMicros int64) *lagboundv1.Value {
	return &lagboundv1.Value{Kind: &lagboundv1.Value_TimestampMicros{TimestampMicros: unixMicros}}
}

func parseRFC3339(text string) (unixMicros int64, isValid bool) {
	text = strings.ToUpper(text)
	parsed, err := time.Parse(time.RFC3339, text)
	return parsed.UnixMicro(), err == nil && rfc3339Pattern.MatchString(text)
}

func decodeTimestamp(message *lagboundv1.Value, _ []byte) (record.Value, error) {
	var unixMicros int64
	var isValid bool
	switch kind := message.Kind.(type) {
	case *lagboundv1.Value_TimestampMicros:
		unixMicros, isValid = kind.TimestampMicros, true
	case *lagboundv1.Value_Keyword:
		unixMicros, isValid = parseRFC3339(kind.Keyword)
	}
	if !isValid {
		return record.Value{}, errWrongType
	}
	if unixMicros < minTimestampMicros || unixMicros > maxTimestampMicros {
		return record.Value{}, newError(" is %s, expected a timestamp in the years 1 to 9999",
			formatTimestamp(NewTimestamp(unixMicros)))
	}
	return record.NewInt64(unixMicros), nil
}

// parseTimestamp also accepts what pandas, Java and databases write, such as 2027-01-09 12:00:00+01.
func parseTimestamp(text string) (*lagboundv1.Value, error) {
	var unixMicros int64
	var isValid bool
	if match := printedTimePattern.FindStringSubmatch(text); match != nil {
		offset := cmp.Or(match[4], "+00") + ":" + cmp.Or(match[5], match[6], "00")
		unixMicros, isValid = parseRFC3339(match[1] + "T" + match[2] + cmp.Or(match[3], ":00") + offset)
		// PostgreSQL prints the seconds of an offset, which times before standard time zones have.
		offsetSeconds, _ := strconv.ParseInt(offset[:1]+cmp.Or(match[7], "0"), 10, 64)
		unixMicros -= offsetSeconds * time.Second.Microseconds()
	}
	if !isValid {
		return nil, fmt.Errorf(" is %.64q, expected %s", text, timestampDescription)
	}
	return NewTimestamp(unixMicros), nil
}

func formatTimestamp(message *lagboundv1.Value) string {
	return time.UnixMicro(message.GetTimestampMicros()).UTC().Format(time.RFC3339Nano)
}
