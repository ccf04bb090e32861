package jsonapi

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLongValueFailsOnlyItsOperation(t *testing.T) {
	const valueBytes = 2 * maxValueBytes
	text := `"` + strings.Repeat("x", valueBytes) + `"`
	members := []string{
		`"payload":` + text, `"payload":{"a":[` + text + `,1]}`, `"fields":{"a":` + text + `}`, `"fields":{"a":[` + text + `]}`,
		`"fields":{` + text + `:1}`, text + `:1`, `"unknown":[` + text + `]`, `"if_version":` + text,
		`"payload":[` + text + `,{"a":` + text + `}]`, `"payload":[` + text + `,[` + text + `]]`,
		`"embedding":[` + strings.Repeat("0.12345,", valueBytes/8) + `1]`,
	}
	// The tokenizer is interrupted at each byte of the pattern.
	const pattern = `\\\"\u00e9é`
	for padding := range len(pattern) {
		members = append(members, `"payload":"`+strings.Repeat("x", padding)+strings.Repeat(pattern, valueBytes/len(pattern))+`\\"`)
	}
	for index, member := range members {
		invalid := `{"op":"put",` + member + `,"id":"a"},`
		input := NewInput([]byte(`{"operations":[` + invalid + invalid + `{"op":"put","id":"b","payload":"\""}]}`))
		var chargedBytes int64
		input.Charge = func(size int64) error {
			chargedBytes += size
			return nil
		}
		request, operationErrors, err := DecodeWriteRequest(input)
		require.NoError(t, err, index)
		require.Len(t, operationErrors, 2, index)
		require.Len(t, request.Operations, 3, index)
		require.Equal(t, "a", request.Operations[1].Id, index)
		require.Equal(t, `"\""`, request.Operations[2].Payload, index)
		require.Less(t, chargedBytes, int64((bufferGrowthFactor+1)*maxValueBytes), index)
	}
}

func TestMalformedJSONAroundALongValueFailsTheBatch(t *testing.T) {
	prefix := `{"operations":[{"op":"put","id":"a","payload":"` + strings.Repeat("x", 2*maxValueBytes)
	for suffix, expected := range map[string]string{
		"":           "ends inside a string",
		"\n\"}]}":    "control character",
		`\x"}]}`:     "invalid escape",
		`\u12"}]}`:   "invalid escape",
		`\u123g"}]}`: "invalid escape",
		"\xff\"}]}":  "invalid UTF-8",
		`"}, nul]}`:  "invalid JSON",
		`"}, ?]}`:    fmt.Sprintf("byte offset %d", len(prefix)+4),
	} {
		_, _, err := DecodeWriteRequest(NewInput([]byte(prefix + suffix)))
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidUTF8AtTheStartOfALongStringFailsTheBatch(t *testing.T) {
	body := `{"operations":[{"op":"put","id":"a","payload":"` + "\xff" + strings.Repeat("x", 2*maxValueBytes) + `"}]}`
	_, _, err := DecodeWriteRequest(NewInput([]byte(body)))
	require.ErrorContains(t, err, "invalid UTF-8")
}

func TestWhitespaceInALongStringDoesNotAffectLaterOperations(t *testing.T) {
	// The single space exceeds both maxValueBytes and maxWhitespaceRunBytes.
	var readers []io.Reader
	for _, chunk := range []string{
		`{"operations":[{"op":"put","id":"a","payload":"` + strings.Repeat("x", maxValueBytes-maxWhitespaceRunBytes-len(`:"`)),
		strings.Repeat(" ", maxWhitespaceRunBytes), " ", `"},{"op":"delete","id":"b`, " ", `c"}]}`,
	} {
		readers = append(readers, strings.NewReader(chunk))
	}
	request, _, err := DecodeWriteRequest(Input{Reader: io.MultiReader(readers...)})
	require.NoError(t, err)
	require.Equal(t, "b c", request.Operations[1].Id)
}

func TestLineBreakAfterARunOfSpacesInAStringFailsTheBatch(t *testing.T) {
	spaces := strings.Repeat(" ", 4*maxWhitespaceRunBytes)
	_, _, err := DecodeWriteRequest(NewInput([]byte(`{"operations":[{"op":"put","id":"a","payload":"` + spaces + "\n" + spaces + `"}]}`)))
	require.ErrorContains(t, err, "invalid JSON")
}
