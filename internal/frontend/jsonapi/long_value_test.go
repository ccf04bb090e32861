package jsonapi

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestLongValueFailsOnlyItsOperation(t *testing.T) {
	testtier.RequireIntegration(t)
	const valueBytes = 2 * maxValueBytes
	text := `"` + strings.Repeat("x", valueBytes) + `"`
	members := []string{
		`"payload":` + text, `"payload":{"a":[` + text + `,1]}`, `"fields":{"a":` + text + `}`, `"fields":{"a":[` + text + `]}`,
		`"fields":{` + text + `:1}`, text + `:1`, `"unknown":[` + text + `]`, `"if_version":` + text,
		`"payload":[` + text + `,{"a":` + text + `}]`, `"payload":[` + text + `,[` + text + `]]`,
		`"embedding":[` + strings.Repeat("0.12345,", valueBytes/8) + `1]`,
	}
	digits, spaces := strings.Repeat("1", valueBytes), strings.Repeat(" \n", valueBytes/2)
	members = append(members,
		`"payload":`+digits, `"if_version":-0.`+digits+`e+`+digits, `"embedding":[1,`+digits+`]`, `"unknown":`+digits,
		text+`:{"a":[1]}`, `"fields":{`+text+`:[1]}`, `"payload":{`+text+`:{`+text+`:[`+text+`]}}`,
		`"unknown"`+spaces+`:`+spaces+text, `"payload":{`+text+`:[`+spaces+digits+`]}`,
		`"payload":"`+strings.Repeat(" ", valueBytes)+text[1:],
		`"payload":`+strings.Repeat(`{`+spaces+`"x":`, 5)+text+`}}}}}`,
		"\"payload\":\"\xff\"", "\"payload\":\"\xff"+text[1:], "\"\xff\":1", "\"unknown\":[\"\xff\"]",
		"\"fields\":{\"\xff\":1}", "\"fields\":{\"a\":[\"\xff\"]}",
	)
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
		require.Less(t, chargedBytes, int64((bufferGrowthFactor+1)*maxValueBytes*(1+strings.Count(member, `x":`))), index)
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
		`"}, nul]}`:  "invalid JSON",
		`"}, ?]}`:    fmt.Sprintf("byte offset %d", len(prefix)+4),
	} {
		_, _, err := DecodeWriteRequest(NewInput([]byte(prefix + suffix)))
		require.ErrorContains(t, err, expected)
	}
}

func TestLongNumberIsValidatedWhereverItIsInterrupted(t *testing.T) {
	testtier.RequireIntegration(t)
	const tailBytes = 8
	head := `{"operations":[{"op":"put","if_version":` + strings.Repeat("1", maxValueBytes-tailBytes)
	for suffix, isValid := range map[string]bool{".5e+123": true, "": true, ".": false, "e+": false, ".1.1": false} {
		for padding := range 2 * tailBytes {
			tail := strings.NewReader(strings.Repeat("1", padding) + suffix + `,"id":"a"}]}`)
			reader := io.MultiReader(strings.NewReader(head), iotest.OneByteReader(tail))
			request, operationErrors, err := DecodeWriteRequest(Input{Reader: reader})
			if !isValid {
				require.ErrorContains(t, err, "invalid JSON")
				continue
			}
			require.NoError(t, err)
			require.Len(t, operationErrors, 1)
			require.Equal(t, "a", request.Operations[0].Id)
		}
	}
}

func TestLongWhitespaceBetweenTokensFailsNothing(t *testing.T) {
	body := strings.ReplaceAll(`{"operations":[_{"op"_:_"put"_,_"id":"a","embedding":[1_,_2]}_]}`,
		"_", strings.Repeat(" \r\n", maxValueBytes/2))
	request, operationErrors, err := DecodeWriteRequest(NewInput([]byte(body)))
	require.NoError(t, err)
	require.Empty(t, operationErrors)
	require.Equal(t, []float32{1, 2}, request.Operations[0].Embedding)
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
	_, _, err := DecodeWriteRequest(
		NewInput([]byte(`{"operations":[{"op":"put","id":"a","payload":"` + spaces + "\n" + spaces + `"}]}`)))
	require.ErrorContains(t, err, "invalid JSON")
}
