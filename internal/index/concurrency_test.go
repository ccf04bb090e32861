package index

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/test/testtier"
)

// editingContext runs edit whenever a reader checks for cancellation, which is
// before each of its slices.
type editingContext struct {
	context.Context
	edit func()
}

func (c editingContext) Err() error {
	c.edit()
	return nil
}

const (
	// The first editedCount listings are in their own category and far from all others.
	editedCount  = 12
	stableCount  = 12000
	editedOffset = 20
)

var editedScope = newScope(record.Condition{
	Field: categoryField, HasIn: true, In: []record.Value{record.NewKeyword("edited")},
})

// editFixture is an index whose edited rows always match the reads of checkReads.
type editFixture struct {
	*catalog
	index *Index
}

func newEditFixture(t *testing.T) editFixture {
	f := editFixture{catalog: newCatalog(stableCount, 4), index: newIndex(t, newConfig(t, 4, 64<<20))}
	f.fillIndex(t, f.index, true)
	require.NoError(t, f.index.Apply(f.generateEdits(true)))
	return f
}

// generateEdits gives each edited row a new price, seller and optionally embedding.
func (f editFixture) generateEdits(changeEmbeddings bool) []Change {
	changes := make([]Change, editedCount)
	for i := range changes {
		changes[i] = f.generateListing(i, false)
		changes[i].Fields = record.Fields{}.AppendPatched(changes[i].Fields, record.Fields{}.Append(categoryField,
			record.NewKeyword("edited")).
			Append(priceField, record.NewInt64(f.Int64N(priceLimit/8))))
		changes[i].EmbeddingChanged = changeEmbeddings
		changes[i].Embedding = record.Embedding{}.AppendValues([]float32{
			editedOffset + f.Float32(), f.Float32(), f.Float32(), f.Float32(),
		})
	}
	return changes
}

func assertEditedKeysOnce(t *testing.T, keys []record.Key) {
	for i := range editedCount {
		key := getKey(i)
		first := slices.Index(keys, key)
		assert.True(t, first >= 0 && !slices.Contains(keys[first+1:], key), "listing %d is at index %d of %d results",
			i, first, len(keys))
	}
}

func (f editFixture) checkReads(ctx context.Context, t *testing.T) {
	cheap, query := newScope(newRangeCondition(priceField, 0, priceLimit/8)), []float32{editedOffset, 0, 0, 0}
	for _, request := range []QueryRequest{
		{Scope: fullScope, Order: record.Order{HasField: true, Field: priceField}, Limit: stableCount / 2},
		{Scope: cheap, Order: record.Order{HasField: true, Field: priceField, Descending: true}, Limit: stableCount},
		{Scope: cheap, Limit: stableCount},
		{Scope: editedScope, Order: record.Order{HasField: true, Field: sellerField}, Limit: editedCount},
	} {
		positions, err := f.index.Query(ctx, request)
		assert.NoError(t, err)
		var keys []record.Key
		for _, position := range positions {
			keys = append(keys, position.Key)
		}
		assertEditedKeysOnce(t, keys)
	}
	broad := newScope(newRangeCondition(priceField, 0, priceLimit*9/10))
	for _, request := range []SearchRequest{{Scope: fullScope}, {Scope: broad}, {Scope: cheap}, {Scope: broad, Exact: true}} {
		request.Embedding, request.Limit = query, editedCount+4
		candidates, err := f.index.Search(ctx, request)
		assert.NoError(t, err)
		var keys []record.Key
		for _, candidate := range candidates {
			keys = append(keys, candidate.Key)
		}
		assertEditedKeysOnce(t, keys)
	}
	for _, conditions := range []record.Filter{cheap.Filter, {{Field: sellerField}}} {
		count, err := f.index.Count(ctx, newScope(slices.Concat(conditions, editedScope.Filter)...))
		assert.NoError(t, err)
		assert.Equal(t, editedCount, count)
	}
	count, err := f.index.Count(ctx,
		newScope(newRangeCondition(priceField, 0, priceLimit), newRangeCondition(expiresField, 0, stableCount)))
	assert.NoError(t, err)
	assert.Equal(t, stableCount, count)
}

func TestRowsEditedBetweenSlicesAreReturnedOnce(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newEditFixture(t)
	for range 3 {
		reclaimAll(f.index)
		f.checkReads(editingContext{t.Context(), func() {
			require.NoError(t, f.index.Apply(f.generateEdits(f.IntN(8) == 0)))
		}}, t)
	}
}

func TestReadsSurviveEditLogOverflow(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newEditFixture(t)
	f.checkReads(editingContext{t.Context(), func() {
		require.NoError(t, f.index.Apply(f.generateEdits(f.IntN(8) == 0)))
		row := f.index.table.FindRow(getKey(0))
		for range rowtable.EditLogCapacity {
			f.index.rows.Edits.Add(row)
		}
	}}, t)
}

func TestConcurrentEditsAndClose(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	f := newEditFixture(t)
	var checkers, scanners sync.WaitGroup
	for range 2 {
		checkers.Go(func() {
			for range 8 {
				f.checkReads(t.Context(), t)
			}
		})
		scanners.Go(func() {
			var err error
			for err == nil {
				f.index.GetStats()
				_, err = f.index.Search(t.Context(), SearchRequest{
					Scope: fullScope, Embedding: make([]float32, 4), Limit: 1, Exact: true,
				})
			}
			assert.ErrorIs(t, err, ErrClosed)
		})
	}
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		checkers.Wait()
		cancel()
	}()
	for i := 0; ctx.Err() == nil; i++ {
		assert.NoError(t, f.index.Apply(f.generateEdits(i%4 == 0)))
		f.index.Reclaim(100 * time.Microsecond)
	}
	requireValidStructure(t, f.index)
	f.index.Close()
	scanners.Wait()
}

func TestRowCreatedOutsideRangesDuringReadIsExcluded(t *testing.T) {
	x, number := newIndex(t, newConfig(t, 4, 16<<20)), byte(0)
	ctx := editingContext{t.Context(), func() {
		number++
		require.NoError(t, x.Apply([]Change{{Key: record.Key{0, number}}}))
		if number > 1 {
			require.NoError(t, x.Apply([]Change{{Key: record.Key{0xff, number}}}))
		}
	}}
	positions, err := x.Query(ctx, QueryRequest{Scope: Scope{Ranges: record.FullRange.Divide(2)[:1]}, Limit: 10})
	require.NoError(t, err)
	require.NotEmpty(t, positions)
	require.Zero(t, positions[len(positions)-1].Key[0])
}

func TestPanicInWriterLeavesNoLockHeld(t *testing.T) {
	config := newConfig(t, 4, 16<<20)
	x := newIndex(t, config)
	require.Panics(t, func() { _ = x.rows.RunExclusive(func() error { panic(errors.New("planted")) }) })
	_, err := x.Count(t.Context(), fullScope)
	require.ErrorIs(t, err, ErrClosed)
	x.Close()
	require.Zero(t, config.Budget.Used())
}
