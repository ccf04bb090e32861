package index

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

// readDuringChanges changes and compacts x before each slice of read. It returns the keys that matched at some time.
// The value is true for those that matched throughout.
func (m *model) readDuringChanges(
	t *testing.T, x *Index, filter record.Filter, needsEmbedding bool, read func(editingContext),
) map[record.Key]bool {
	isMatch := func(key record.Key) bool {
		row, exists := m.rows[key]
		return exists && filter.MatchesFields(key, row.Fields) && (len(row.Embedding) > 0 || !needsEmbedding)
	}
	matches := map[record.Key]bool{}
	for key := range m.rows {
		if isMatch(key) {
			matches[key] = true
		}
	}
	read(editingContext{t.Context(), func() {
		changes := make([]Change, 20)
		for i := range changes {
			changes[i] = m.generateChanges(1, 25)[0]
			if key := changes[i].Key; matches[key] != isMatch(key) {
				matches[key] = false
			}
		}
		require.NoError(t, x.Apply(changes))
		forceCompaction(t, x, m.IntN(2)*m.IntN(8))
	}})
	x.Reclaim(time.Millisecond)
	return matches
}

func TestRandomFiltersKeepTheirMatchesDuringChanges(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	config := newListConfig(t, 8, 64<<20)
	x, m := newIndex(t, config), newModel(13, config.Schema, 7000)
	require.NoError(t, x.Apply(m.generateChanges(14_000, 0)))
	fillCells(t, x)
	for range 120 {
		scope := newScope(m.generateFilter(0)...)
		for _, isSearch := range []bool{false, true} {
			found := map[record.Key]bool{}
			matches := m.readDuringChanges(t, x, scope.Filter, isSearch, func(ctx editingContext) {
				if isSearch {
					request := SearchRequest{Scope: scope, Embedding: m.generateVector(), Limit: m.keyCount + 1}
					for _, candidate := range searchWithCells(ctx, t, x, request) {
						found[candidate.Key] = true
					}
					return
				}
				order := record.Order{HasField: m.IntN(2) == 0, Field: priceField}
				positions, err := x.Query(ctx, QueryRequest{Scope: scope, Order: order, Limit: m.keyCount + 1})
				require.NoError(t, err)
				for _, position := range positions {
					found[position.Key] = true
				}
			})
			for key, isRequired := range matches {
				require.True(t, found[key] || !isRequired, "filter %+v", scope.Filter)
				delete(found, key)
			}
			require.Empty(t, found)
		}
		count, requiredCount := 0, 0
		matches := m.readDuringChanges(t, x, scope.Filter, false, func(ctx editingContext) {
			var err error
			count, err = x.Count(ctx, scope)
			require.NoError(t, err)
		})
		for _, isRequired := range matches {
			if isRequired {
				requiredCount++
			}
		}
		require.True(t, requiredCount <= count && count <= len(matches),
			"filter %+v has count %d, expected %d to %d", scope.Filter, count, requiredCount, len(matches))
	}
	m.requireSameRows(t, x)
}
