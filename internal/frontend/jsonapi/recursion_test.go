package jsonapi

import (
	"io"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

// measureStackGrowth runs call in a new goroutine, and returns the growth of all stacks in bytes.
func measureStackGrowth(call func()) int64 {
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A collection shrinks stacks.
	growth := make(chan int64)
	go func() {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		growth <- int64(after.StackInuse) - int64(before.StackInuse)
	}()
	return <-growth
}

func TestDeepValueDoesNotGrowGoroutineStack(t *testing.T) {
	decoders := map[string]func(body string) error{
		"put": func(body string) error {
			_, err := DecodePutRequest(NewInput([]byte(body)))
			return err
		},
		"patch": func(body string) error {
			_, err := DecodePatchRequest(NewInput([]byte(body)))
			return err
		},
		"batch": func(body string) error {
			_, operationErrors, err := DecodeWriteRequest(NewInput([]byte(`{"operations":[` + body + `]}`)))
			if err != nil || len(operationErrors) == 0 {
				return err
			}
			return operationErrors[0]
		},
	}
	// After a long value, the tokenizer's buffer has room for the whole nested value.
	longMember := `"fields":{"a":"` + strings.Repeat("x", 70_000) + `"},`
	nestedObjects := "[" + strings.Repeat(`{"":`, 5000) + "0" + strings.Repeat("}", 5000) + "]"
	for name, decodeBody := range decoders {
		for _, prefix := range []string{`"payload":`, `"embedding":`, longMember + `"payload":`} {
			for _, value := range []string{nestInArrays("", 5000), nestInArrays("", maxTokenizerDepth+1), nestedObjects} {
				var err error
				growth := measureStackGrowth(func() { err = decodeBody("{" + prefix + value + "}") })
				require.Less(t, growth, int64(512<<10), "%s %.12s", name, prefix)
				require.ErrorContains(t, err, "depth", "%s %.12s", name, prefix)
			}
		}
	}
}

func TestDepthLimitIgnoresStringsAndOtherValues(t *testing.T) {
	brackets := strings.Repeat("[{", record.MaxJSONDepth)
	for _, text := range []string{`1`, `"` + brackets + `"`, `"\"` + brackets + `\\"`, `"]}"`} {
		payload := "[" + text + strings.Repeat(","+nestInArrays(text, record.MaxJSONDepth-1), 2) + "]"
		body := `{"operations":[{"op":"put","payload":[` + payload + `]},{"op":"put","payload" : ` + payload +
			`},{"op":"put","payload":` + text + `},{"op":"put","payload":[[[` + payload + `]]]}]}`
		for _, reader := range []io.Reader{strings.NewReader(body), iotest.OneByteReader(strings.NewReader(body))} {
			request, operationErrors, err := DecodeWriteRequest(Input{Reader: reader})
			require.NoError(t, err)
			require.Len(t, operationErrors, 2)
			require.ErrorContains(t, operationErrors[0], "operations[0].payload has nesting depth 65")
			require.Equal(t, payload, request.Operations[1].Payload)
			require.Equal(t, text, request.Operations[2].Payload)
		}
	}
}
