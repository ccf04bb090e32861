package bm25

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

func TestCompletionImpactIsThatOfTheBestStem(t *testing.T) {
	english, err := analyzer.New("en@2")
	require.NoError(t, err)
	field, err := NewField(1, 4)
	require.NoError(t, err)
	batch := NewBatch(english, []Field{field})
	for prefix, stem := range map[string]string{"runni": "run", "run": "run", "runne": "runner", "happi": "happi", "x": "x", "": "x"} {
		batch.SelectPrefix(prefix)
		batch.AddDocument([][]byte{[]byte("happy runner runs running")})
		require.Equal(t, batch.GetImpact(stem), batch.GetCompletionImpact(), prefix)
		require.Equal(t, stem != "x", batch.GetCompletionImpact() > 0, prefix)
	}
}
