package transfer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/transfer/rowformat"
	"github.com/lagbound/lagbound/internal/frontend/jsonapi"
)

func TestRowsOfOneIDKeepTheEmbeddingsThatTheyOmit(t *testing.T) {
	message, err := jsonapi.DecodeSchema([]byte(`{"dimensions": 1, "embeddings": {"x": {"dimensions": 1},
		"y": {"dimensions": 1, "element_type": "float16"}}}`))
	require.NoError(t, err)
	schema, err := ParseSchema(message)
	require.NoError(t, err)
	for _, mode := range []rowformat.Mode{rowformat.Replace, rowformat.Patch} {
		reader := rowformat.NewJSONLinesReader(strings.NewReader(`{"id": "a", "embedding": [1], "embeddings": {"x": [2]}}
			{"id": "a", "embeddings.y": [0.1]}
			{"id": "a", "embeddings": {"x": null, "y": [0.1]}}`), rowformat.ReadOptions{Schema: schema, Mode: mode})
		var updates []*update
		for range 3 {
			row, err := reader.ReadRow()
			require.NoError(t, err)
			require.NoError(t, row.Err)
			updates = append(updates, &update{operation: row.Operation})
		}
		stored := &lagboundv1.Record{
			Id: "a", Embedding: []float32{1},
			Embeddings: map[string]*lagboundv1.Embedding{"y": {Values: []float32{0.099975586}}},
		}
		require.True(t, matchesRecord(schema, updates, stored))
		stored.Embeddings["x"] = &lagboundv1.Embedding{Values: []float32{2}}
		require.False(t, matchesRecord(schema, updates, stored))
	}
}
