package index

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/testtier"
)

const longListRowCount = 8192

func listTags(first, count int) (tags []string) {
	for i := range count {
		tags = append(tags, fmt.Sprint("t", (first+i)%2000))
	}
	return tags
}

// newLongListIndex gives each row 64 consecutive tags of 2,000, and an embedding.
func newLongListIndex(t *testing.T) *Index {
	x, changes := newIndex(t, newListConfig(t, 2, 128<<20)), make([]Change, longListRowCount)
	for i := range changes {
		changes[i] = Change{
			Key: getKey(i), Version: 1, EmbeddingChanged: true,
			Embedding: record.Embedding{}.AppendValues([]float32{float32(i), 1}),
			Fields: record.Fields{}.Append(priceField, record.NewInt64(int64(i))).
				Append(tagsField, record.NewKeywordList(listTags(i, record.MaxListLength)...)),
		}
	}
	require.NoError(t, x.Apply(changes))
	return x
}

// newWideCondition excludes every 50th tag in each alternative, so it matches no row of newLongListIndex.
func newWideCondition() record.Condition {
	alternatives := make([]record.Filter, record.MaxAlternatives)
	for i := range alternatives {
		var tags []string
		for tag := i; tag < 2000; tag += 50 {
			tags = append(tags, listTags(tag, 1)...)
		}
		alternatives[i] = record.Filter{{Field: tagsField, NotIn: newKeywords(tags...)}}
	}
	return newDisjunction(alternatives...)
}

func TestSlicesOfAWideFilterHaveFewRows(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const maxRowsPerSlice = 256
	x := newLongListIndex(t)
	for name, read := range map[string]func(context.Context, Scope) (matchCount int, err error){
		"count": x.Count,
		"query": func(ctx context.Context, scope Scope) (int, error) {
			page, err := x.Query(ctx, QueryRequest{Scope: scope, Order: record.Order{HasField: true, Field: priceField}, Limit: 9})
			return len(page), err
		},
		"search": func(ctx context.Context, scope Scope) (int, error) {
			hits, err := x.Search(ctx, SearchRequest{Scope: scope, Embedding: []float32{1, 1}, Limit: 9, Exact: true})
			return len(hits), err
		},
		"facets": func(ctx context.Context, scope Scope) (int, error) {
			result, err := x.CountFacets(ctx, scope, []Facet{{Field: tagsField, Limit: 9}})
			return result.Count, err
		},
	} {
		// The narrower range is walked, and the other is scanned.
		for _, rowCount := range []int{longListRowCount / 4, longListRowCount} {
			sliceCount, scope := 0, newScope(newRangeCondition(priceField, 0, int64(rowCount)), newWideCondition())
			matchCount, err := read(editingContext{t.Context(), func() { sliceCount++ }}, scope)
			require.NoError(t, err, name)
			require.Zero(t, matchCount, name)
			require.Greater(t, sliceCount, rowCount/maxRowsPerSlice, "%s of %d rows", name, rowCount)
		}
		errLong, scope := errors.New("the read is long"), newScope(newWideCondition())
		scope.OnLongRead = func() error { return errLong }
		_, err := read(t.Context(), scope)
		require.ErrorIs(t, err, errLong, name)
	}
}

func TestShortenedSlicesAgreeWithModel(t *testing.T) {
	t.Parallel()
	config := newListConfig(t, 8, 64<<20)
	x, m := newIndex(t, config), newModel(5, config.Schema, 3000)
	// These conditions match every row, and shorten a slice to less than a batch.
	padding := slices.Repeat(record.Filter{{Field: sellerField, NotIn: newKeywords("no such seller")}}, 500)
	for _, deletePercent := range []int{0, 50} {
		require.NoError(t, x.Apply(m.generateChanges(4000, deletePercent)))
		for range 4 {
			scope := m.generateScope()
			matches := m.getMatches(scope)
			scope.Filter = append(scope.Filter, padding...)
			count, err := x.Count(m.getReadContext(t), scope)
			require.NoError(t, err)
			require.Equal(t, len(matches), count)
			m.requireSameNeighbors(t, x, scope, matches)
		}
	}
}
