package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestIntersectedWalksYieldEveryMatchDespiteEdits(t *testing.T) {
	testtier.RequireIntegration(t)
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
	listRows := func(collect func(*rowtable.Reader, rowtable.RowConsumer) error) map[uint32]bool {
		r, rows := openReader(editingContext{t.Context(), moveWithinScope}, t, x), map[uint32]bool{}
		require.NoError(t, r.Begin(scope, func() error { return nil }))
		require.NoError(t, collect(r, func(matches []uint32) {
			for _, row := range matches {
				rows[row] = true
			}
		}))
		return rows
	}
	expected := listRows((*rowtable.Reader).ScanRows)
	require.Greater(t, len(expected), editedCount)
	count, err := x.Count(editingContext{t.Context(), moveWithinScope}, scope)
	require.NoError(t, err)
	require.Len(t, expected, count)
	r := openReader(editingContext{t.Context(), moveWithinScope}, t, x)
	require.NoError(t, r.BeginDistinct(scope, func() error { return nil }))
	r.Matcher.Estimate()
	count, err = r.CountDistinctRows(r.PlanCollection())
	require.NoError(t, err)
	require.Len(t, expected, count)
	require.Equal(t, expected, listRows(func(r *rowtable.Reader, consume rowtable.RowConsumer) error {
		r.Matcher.Estimate()
		plan := r.PlanCollection()
		require.NotNil(t, plan.SieveWalk)
		return r.CollectRows(plan, consume)
	}))
}
