package fieldtype

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

func TestEveryTypeRestoresItsValues(t *testing.T) {
	samples := map[string]*lagboundv1.Value{}
	for expectedJSON, message := range map[string]*lagboundv1.Value{
		`"a\""`: NewKeyword(`a"`), `["b","a"]`: NewKeywordList([]string{"b", "a"}), `-7`: NewInt64(-7), `-4.0`: NewFloat64(-4),
		`false`: NewBool(false), `"1969-12-31T23:59:59.999999Z"`: NewTimestamp(-1), `"a\nb"`: NewText("a\nb"),
		`{"lat":-0.000001,"lon":180.0}`: NewGeoPoint(-1e-6, 180),
	} {
		samples[message.GetTypeName()] = message
		require.Equal(t, expectedJSON, string(AppendJSON(nil, message))) //nolint:testifylint // The text must be exact.
	}
	for _, name := range record.ListTypeNames() {
		schema := &record.Schema{}
		require.NoError(t, schema.AddField("field", name))
		fieldType := Get(schema.Fields[0])
		stored, err := fieldType.DecodeMessage(samples[name], nil)
		require.NoError(t, err, name)
		require.Equal(t, schema.Fields[0].Type, stored.Type, name)
		require.Equal(t, samples[name], fieldType.EncodeMessage(stored))
		if fieldType != KeywordList {
			parsed, err := fieldType.ParseText(FormatText(samples[name]))
			require.NoError(t, err)
			require.Equal(t, samples[name], parsed)
		}
	}
}

func TestStoredFloatsKeepTheirOrderAndValue(t *testing.T) {
	numbers := []float64{0, math.Copysign(0, -1), 5e-324, -5e-324, math.MaxFloat64, -math.MaxFloat64, 1e20, 1e21}
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		numbers = append(numbers, math.Ldexp(random.NormFloat64(), random.IntN(2000)-1000))
	}
	stored := make([]record.Value, len(numbers))
	for i, number := range numbers {
		parsed, err := Float64.ParseText(FormatText(NewFloat64(number)))
		require.NoError(t, err)
		stored[i], err = Float64.DecodeMessage(parsed, nil)
		require.NoError(t, err)
		require.Zero(t, number-Float64.EncodeMessage(stored[i]).GetFloat64())
		for j := range i {
			require.Equal(t, cmp.Compare(number, numbers[j]), stored[i].Compare(stored[j]), "%g and %g", number, numbers[j])
		}
	}
}

func TestTimestampsAreReturnedInUTC(t *testing.T) {
	for text, expected := range map[string]string{
		"2027-01-09T12:00:00+05:30":        "2027-01-09T06:30:00Z",
		"2027-01-09t12:00:00.50z":          "2027-01-09T12:00:00.5Z",
		"1969-12-31T23:59:59.9999999Z":     "1969-12-31T23:59:59.999999Z",
		"0001-01-01T00:00:00Z":             "0001-01-01T00:00:00Z",
		"9999-12-31T23:59:59.99999999999Z": "9999-12-31T23:59:59.999999Z",
	} {
		stored, err := Timestamp.DecodeMessage(NewKeyword(text), nil)
		require.NoError(t, err, text)
		require.Equal(t, expected, FormatText(Timestamp.EncodeMessage(stored)))
	}
	for _, cell := range []string{
		"2027-01-09 13:00:00+01", "2027-01-09 12:00:00.000+00:00", "2027-01-09T06:30:00-0530", "2027-01-09t12:00:00z",
		"2027-01-09 12:00:00 UTC", "2027-01-09 13:00:00 +01:00", "2027-01-09 13:00:00 +0100", "2027-01-09T13:00+01:00",
		"2027-01-09T12:00Z", "2027-01-09 12:53:28+00:53:28", "2027-01-09 11:15:30-00:44:30",
	} {
		parsed, err := Timestamp.ParseText(cell)
		require.NoError(t, err)
		require.Equal(t, "2027-01-09T12:00:00Z", FormatText(parsed))
	}
}

func TestBoolAcceptsTheFloatsOfPandas(t *testing.T) {
	for text, expected := range map[string]string{"1.0": "true", "0.0": "false"} {
		parsed, err := Bool.ParseText(text)
		require.NoError(t, err)
		require.Equal(t, expected, FormatText(parsed))
	}
}

func TestInvalidValuesAreRefused(t *testing.T) {
	for fieldType, messages := range map[*Type][]*lagboundv1.Value{
		Int64:   {NewFloat64(1), NewBool(true), NewTimestamp(1)},
		Float64: {NewFloat64(math.NaN()), NewFloat64(math.Inf(-1)), NewKeyword("1.5"), NewBool(true)},
		Bool:    {NewInt64(1), NewKeyword("true")},
		Text:    {NewInt64(1), NewText("\xff"), NewKeyword(strings.Repeat("x", record.MaxTextBytes+1))},
		Timestamp: {
			NewInt64(1), NewTimestamp(math.MaxInt64), NewKeyword("2027-01-09"), NewKeyword("2027-01-09T12:00:00"),
			NewKeyword("2027-02-30T12:00:00Z"), NewKeyword("2027-01-09T12:00:00+24:00"), NewKeyword("2027-01-09T2:00:00Z"),
			NewKeyword("0001-01-01T00:00:00+00:01"), NewKeyword("9999-12-31T23:59:59-00:01"),
		},
	} {
		for _, message := range messages {
			_, err := fieldType.DecodeMessage(message, nil)
			require.Error(t, err, "%v as %s", message, fieldType.description)
		}
	}
	for fieldType, texts := range map[*Type][]string{
		Float64: {"", "4,5", "NaN", "inf", "0x1p2", "1_0", "1e999"}, Bool: {"", "2", "yes", "2.0", "0.5"},
		Timestamp: {
			"1799496000", "2027-01-09", "2027-01-09 12:00:00", "2027-01-09 12:00", "2027-01-09 12:00:00 CST",
			"2027-01-09 12:00:00 UTC+1", "2027-01-09 12:00:00 +24", "2027-01-09 12:00:00 +01:60",
		},
	} {
		for _, text := range texts {
			_, err := fieldType.ParseText(text)
			require.Error(t, err, text)
		}
	}
}

func TestInt64ErrorQuotesAJSONNumberAsWritten(t *testing.T) {
	for text, expected := range map[string]string{
		"19.99": " is 19.99, expected an int64", "19.90": " is 19.90, expected an int64", "1e3": " is 1e3, expected an int64",
		"9223372036854775808": " is 9223372036854775808, outside the int64 range",
	} {
		_, err := Int64.DecodeMessage(NewJSONNumber([]byte(text)), nil)
		require.ErrorContains(t, err, expected)
		_, err = Float64.DecodeMessage(NewJSONNumber([]byte(text)), nil)
		require.NoError(t, err)
	}
	_, err := Float64.DecodeMessage(NewJSONNumber([]byte("1e999")), nil)
	require.ErrorContains(t, err, " is 1e999, expected a finite float64")
}
