package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
)

func TestIntersectedWalksYieldEveryMatchDespiteEdits(t *testing.T) {
	t.Parallel()
	const rowCount, divisor, editedCount = 300_000, 10, 50
	x, c := newIndex(t, newConfig(t, 4, 64<<20)), newCatalog(rowCount, 4)
	c.fillIndex(t, x, false)
	scope := newScope(newRangeCondition(priceField, 0, priceLimit/divisor), newRangeCondition(expiresField, 0, rowCount/divisor))
	moveWithinScope := func() {
		changes := make([]Change, editedCount)
		for i := range changes {
			changes[i] = Change{Key: getKey(i), Fields: record.Fields{}.
				Append(expiresField, record.NewInt64(c.Int64N(rowCount/divisor))).
				Append(priceField, record.NewInt64(c.Int64N(priceLimit/divisor)))}
		}
		require.NoError(t, x.Apply(changes))
	}
	listRows := func(collect func(*reader, rowConsumer) error) map[uint32]bool {
		r, rows := x.newUnlockedReader(editingContext{t.Context(), moveWithinScope}), map[uint32]bool{}
		require.NoError(t, r.begin(scope, func() error { return nil }))
		require.NoError(t, collect(r, func(matches []uint32) {
			for _, row := range matches {
				rows[row] = true
			}
		}))
		return rows
	}
	expected := listRows((*reader).scanRows)
	require.Greater(t, len(expected), editedCount)
	count, err := x.Count(editingContext{t.Context(), moveWithinScope}, scope)
	require.NoError(t, err)
	require.Len(t, expected, count)
	r := x.newUnlockedReader(editingContext{t.Context(), moveWithinScope})
	require.NoError(t, r.beginDistinct(scope, func() error { return nil }))
	r.matcher.Estimate()
	count, err = r.countDistinctRows(r.planCollection())
	require.NoError(t, err)
	require.Len(t, expected, count)
	require.Equal(t, expected, listRows(func(r *reader, consume rowConsumer) error {
		r.matcher.Estimate()
		plan := r.planCollection()
		require.NotNil(t, plan.sieveWalk)
		return r.collectRows(plan, consume)
	}))
}
