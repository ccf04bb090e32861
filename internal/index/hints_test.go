package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

func TestVisitHintsVisitsEachPresentEmbeddingInOrder(t *testing.T) {
	config := newConfig(t, 8, 32<<20)
	x, changes := newIndex(t, config), newModel(3, config.Schema, 300).generateChanges(1000, 10)
	require.NoError(t, x.Apply(changes))
	type visit struct {
		changeIndex int
		hint        hnsw.Hint
	}
	var expected, actual []visit
	for i, change := range changes {
		if row := x.table.FindRow(change.Key); !change.Deleted && len(change.Embedding) > 0 && row != noRow && inspect(x).GetSlot(row) != hnsw.NoSlot {
			expected = append(expected, visit{i, inspect(x).Graph.AppendHint(nil, inspect(x).GetSlot(row))})
		}
	}
	x.VisitHints(changes, func(changeIndex int, hint hnsw.Hint) {
		actual = append(actual, visit{changeIndex, append(hnsw.Hint(nil), hint...)})
	})
	require.Greater(t, len(expected), 2*vectorindex.HintsPerGroup)
	require.Equal(t, expected, actual)
}
