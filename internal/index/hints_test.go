package index

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// applyAndAttachHints applies changes, and then gives the first hintedCount of them the hints of x.
func applyAndAttachHints(t testing.TB, x *Index, changes []Change, hintedCount int) {
	hints := make([]hnsw.Hint, hintedCount)
	require.NoError(t, x.ApplyOverlapped(changes, Overlap{AfterPrepare: func() {
		previousIndex := -1
		x.VisitHints(0, hintedCount, func(changeIndex int, hint hnsw.Hint) {
			if changeIndex <= previousIndex {
				t.Errorf("VisitHints visited change %d after change %d", changeIndex, previousIndex)
			}
			hints[changeIndex], previousIndex = slices.Clone(hint), changeIndex
		})
	}}))
	for i, hint := range hints {
		changes[i].Hint = hint
	}
}

func TestVisitHintsVisitsTheLastEmbeddingOfEachKey(t *testing.T) {
	for _, workerCount := range []int{1, 4} {
		config := newConfig(t, 8, 32<<20)
		config.Workers = workerCount
		x, changes := newIndex(t, config), newModel(3, config.Schema, 3000).generateChanges(3000, 10)
		applyAndAttachHints(t, x, changes, len(changes))
		isSuperseded, hintCount := map[record.Key]bool{}, 0
		for i, change := range slices.Backward(changes) {
			embedding, isChanged := change.GetPart(record.EmbeddingPart)
			if len(embedding) == 0 || isSuperseded[change.Key] {
				require.Empty(t, change.Hint, "change %d", i)
			} else {
				slot := inspect(x).GetSlot(x.table.FindRow(change.Key))
				require.EqualValues(t, inspect(x).Graph.AppendHint(nil, slot), change.Hint, "change %d", i)
				hintCount++
			}
			isSuperseded[change.Key] = isSuperseded[change.Key] || isChanged
		}
		require.Greater(t, hintCount, 2*vectorindex.HintsPerGroup)
	}
}

func TestOverlapIsCalledOnceForEachBatch(t *testing.T) {
	config := newConfig(t, 8, 32<<20)
	config.Workers = 4
	x, m := newIndex(t, config), newModel(4, config.Schema, 12000)
	for _, length := range []int{1, 4000, 50, 4000, 4000, 1} {
		var afterPrepareCount, nearEndCount int
		overlap := Overlap{AfterPrepare: func() { afterPrepareCount++ }, NearEnd: func() bool {
			nearEndCount++
			return true
		}}
		require.NoError(t, x.ApplyOverlapped(m.generateChanges(length, 10), overlap))
		require.Equal(t, 1, afterPrepareCount)
		require.Equal(t, min(1, length/minChunkLength), nearEndCount)
		// The cells are valid although their maintenance is pending.
		requireValidStructure(t, x)
	}
	m.requireSameRows(t, x)
	m.requireSameAnswers(t, x, 20)
}
