package jsonapi

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func nestInArrays(value string, depth int) string {
	return strings.Repeat("[", depth) + value + strings.Repeat("]", depth)
}

func TestDeepValueFailsOnlyItsOperation(t *testing.T) {
	testtier.RequireIntegration(t)
	values := []string{
		nestInArrays("", 2_000_000),
		strings.Repeat(`{"a" : [1, `, maxTokenizerDepth) + `"]}"` + strings.Repeat(`], "b":null}`, maxTokenizerDepth),
		`["` + strings.Repeat("x", 2*maxValueBytes) + `",` + nestInArrays("", maxTokenizerDepth) + "]",
	}
	for depth := maxTokenizerDepth - operationDepth - 2; depth <= maxTokenizerDepth; depth++ {
		values = append(values, nestInArrays("{}", depth))
	}
	for index, value := range values {
		for _, format := range []string{`"payload":%s`, `"embedding":%s`, `"unknown":%s`, `"fields":{"a":%s,"b":1}`} {
			body := `{"operations":[{"op":"delete","id":"a"},{"op":"put",` + fmt.Sprintf(format, value) + `,"id":"b"},[` +
				value + `,1],{"op":1},{"op":"put","id":"c","payload":[1]}],"elastic":true}`
			request, operationErrors, err := DecodeWriteRequest(NewInput([]byte(body)))
			require.NoError(t, err, "%d %s", index, format)
			require.Len(t, request.Operations, 5)
			require.Len(t, operationErrors, 3)
			require.ErrorContains(t, operationErrors[1], "operations[1]."+strings.Split(format, `"`)[1])
			require.ErrorContains(t, operationErrors[3], "operations[3].op")
			require.Equal(t, "b", request.Operations[1].Id)
			require.Equal(t, "[1]", request.Operations[4].Payload)
			require.True(t, request.Elastic)
		}
	}
}

func TestDeepValueIsValidatedLikeAShallowOne(t *testing.T) {
	testtier.RequireIntegration(t)
	const valid = `[{"a":-1.5,"":[]},{}, "\n",true,false,null]`
	for offset := range len(valid) {
		for _, replacement := range append(strings.Split(`[]{}:," 0`, ""), "") {
			value := valid[:offset] + replacement + valid[offset+1:]
			body := `{"operations":[{"unknown":` + nestInArrays(value, maxTokenizerDepth) + `}]}`
			_, _, err := DecodeWriteRequest(Input{Reader: iotest.OneByteReader(strings.NewReader(body))})
			require.Equal(t, json.Valid([]byte(nestInArrays(value, 3))), err == nil, "%s: %v", value, err)
		}
	}
	prefix := `{"operations":[{"payload":` + nestInArrays(valid, maxTokenizerDepth) + `},`
	_, _, err := DecodeWriteRequest(NewInput([]byte(prefix + "?")))
	require.ErrorContains(t, err, fmt.Sprintf("byte offset %d:", len(prefix)))
}

func TestDeepValueIsCharged(t *testing.T) {
	const depth = 4_000_000
	input := NewInput([]byte(`{"operations":[{"payload":` + strings.Repeat("[", depth)))
	var chargedBytes int64
	input.Charge = func(size int64) error {
		chargedBytes += size
		return nil
	}
	_, _, err := DecodeWriteRequest(input)
	require.ErrorContains(t, err, "the document ends inside")
	require.InDelta(t, 2*depth, chargedBytes, depth)
}
