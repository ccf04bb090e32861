package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

func TestListEditsReturnsTheEditedMatchesOrReportsAGap(t *testing.T) {
	x := newIndex(t, newConfig(t, 4, 64<<20))
	setPrices := func(rowCount int, price int64) {
		changes := make([]Change, rowCount)
		for i := range changes {
			changes[i] = Change{Key: getKey(i), Fields: record.Fields{}.Append(priceField, record.NewInt64(price+int64(i)))}
		}
		require.NoError(t, x.Apply(changes))
	}
	listEdits := func(scope Scope, start EditPosition) Edits {
		edits, err := x.ListEdits(t.Context(), scope, start)
		require.NoError(t, err)
		return edits
	}
	setPrices(rowtable.EditLogCapacity+1, 0)
	unknown := listEdits(fullScope, EditPosition{})
	require.False(t, unknown.IsComplete)
	require.Equal(t, Edits{End: unknown.End, IsComplete: true}, listEdits(fullScope, unknown.End))

	setPrices(3, 1)
	setPrices(3, 2)
	edits := listEdits(newScope(newRangeCondition(priceField, 0, 4)), unknown.End)
	require.True(t, edits.IsComplete)
	require.ElementsMatch(t, []record.Key{getKey(0), getKey(1)}, edits.Keys)
	require.Empty(t, listEdits(fullScope, edits.End).Keys)

	setPrices(rowtable.EditLogCapacity/2, 5)
	require.Len(t, listEdits(fullScope, edits.End).Keys, rowtable.EditLogCapacity/2)

	setPrices(rowtable.EditLogCapacity+1, 10)
	require.False(t, listEdits(fullScope, edits.End).IsComplete)
}
