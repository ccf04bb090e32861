package jsonapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSkippedNestingIsChargedAndLimited(t *testing.T) {
	const nameBytes = 8000
	nestObjects := func(depth int) string {
		return strings.Repeat(`{"`+strings.Repeat("n", nameBytes)+`":`, depth) + "0" + strings.Repeat("}", depth)
	}
	for _, prefix := range []string{`"unknown":`, `"id":`, `"op":1,"fields":`} {
		decodeValue := func(value string) (chargedBytes int64, err error) {
			input := NewInput([]byte(`{"operations":[{` + prefix + value + `}]}`))
			input.Charge = func(size int64) error {
				chargedBytes += size
				return nil
			}
			_, _, err = DecodeWriteRequest(input)
			return chargedBytes, err
		}
		chargedBytes, err := decodeValue(nestObjects(100))
		require.NoError(t, err)
		require.Greater(t, chargedBytes, int64(100*nameBytes), prefix)

		chargedBytes, err = decodeValue("[" + strings.Repeat(nestObjects(2)+",", 200) + "0]")
		require.NoError(t, err)
		require.Less(t, chargedBytes, int64(10*nameBytes), "closed objects hold no memory")

		_, err = decodeValue(nestObjects(1500))
		require.ErrorContains(t, err, "the decoded request exceeds the limit", prefix)
	}
}
