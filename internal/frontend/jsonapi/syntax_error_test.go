package jsonapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSyntaxErrorInAPayloadHasItsPathAtEveryChunkSize(t *testing.T) {
	for payload, expectedPath := range map[string]string{
		`{"embedding": [1, 2, 3, 4, 5, 6, 7 8]}}]}`:                "embedding",
		`{"photos": {"front": [1, 2, 3, 4, 5, 6, x]}}}]}`:          "photos.front[6]",
		`{"photos": {"front": [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11,`: "photos.front",
		`{"photos": "` + strings.Repeat("a", 9000) + "\n":          "photos",
	} {
		text := `{"operations": [{"op": "put", "id": "m1", "payload": ` + payload
		for size := 1; size <= min(len(text), 128); size++ {
			_, _, err := DecodeWriteRequest(Input{Reader: chunkReader{strings.NewReader(text), size}})
			require.ErrorContains(t, err, "invalid JSON in operations[0].payload."+expectedPath+" at", "chunk size %d", size)
		}
	}
}
