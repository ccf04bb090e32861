package rowtable

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
)

var fullScope = Scope{Ranges: []record.Range{record.FullRange}}

func newConfig() Config {
	return Config{Budget: memory.NewBudget("index", 64<<20), MaxRows: 1 << 20, Workers: 2}
}

// newTable returns a table with one integer column, whose ID is 0.
func newTable(t *testing.T, config Config) *Table {
	table, err := New(config)
	require.NoError(t, err)
	t.Cleanup(func() { table.Close(func() {}) })
	require.NoError(t, table.Columns.SetFields([]record.Field{{Name: "price", Type: record.Int64}}))
	return table
}

// newExcludingScope returns a scope whose filter lists valueCount values.
func newExcludingScope(valueCount int64) Scope {
	var condition record.Condition
	for value := range valueCount {
		condition.NotIn = append(condition.NotIn, record.NewInt64(2*value))
	}
	return Scope{Ranges: fullScope.Ranges, Filter: record.Filter{condition}}
}

// readScope runs a read of one slice.
func readScope(ctx context.Context, table *Table, scope Scope) error {
	r, err := table.OpenReader(ctx, &scope, scope.EstimateScratchBytes())
	if err != nil {
		return err
	}
	defer r.Close()
	return r.Begin(scope, func() error { return nil })
}

func TestCostlyReadsPauseAfterDelayingTheWriter(t *testing.T) {
	t.Parallel()
	const sliceDuration = 20 * time.Millisecond
	table, scope, writeResult := newTable(t, newConfig()), newExcludingScope(maxCheapFilterValues), make(chan error)
	r, err := table.OpenReader(t.Context(), &fullScope, 0)
	require.NoError(t, err)
	defer r.Close()
	var sliceEnd time.Time
	require.NoError(t, r.Begin(scope, func() error {
		go func() { writeResult <- table.RunExclusive(func() error { return nil }) }()
		require.Eventually(t, table.priority.isWriterWaiting.Load, time.Minute, time.Millisecond)
		time.Sleep(sliceDuration)
		sliceEnd = time.Now()
		return nil
	}))
	err = readScope(t.Context(), table, scope)
	require.NoError(t, err)
	require.GreaterOrEqual(t, time.Since(sliceEnd), pauseFactor*sliceDuration)
	require.NoError(t, <-writeResult)

	table.priority.pauseEnd.Store(new(time.Now().Add(time.Hour)))
	err = readScope(t.Context(), table, newExcludingScope(1))
	require.NoError(t, err, "a cheap read does not pause")
	ctx, cancel := context.WithTimeout(t.Context(), sliceDuration)
	defer cancel()
	err = readScope(ctx, table, scope)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestLargeReadsLeaveScanMemoryToSmallOnes(t *testing.T) {
	t.Parallel()
	config := newConfig()
	config.ScanBudget = memory.NewBudget("scan memory", 8<<20)
	table := newTable(t, config)
	large, err := table.OpenReader(t.Context(), &fullScope, int(config.ScanBudget.Limit()))
	require.NoError(t, err)
	err = readScope(t.Context(), table, fullScope)
	assert.NoError(t, err)
	_, err = table.ReserveScratch(t.Context(), &fullScope, maxSmallScratchBytes+1)
	assert.ErrorIs(t, err, memory.ErrExhausted)
	large.Close()
	require.Zero(t, config.ScanBudget.Used())
	require.Zero(t, table.longScratch.Used())
}

func TestLongReadsLeaveScanMemoryToCheapOnes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ budgetBytes, readBytes, expectedLongCount int }{
		{8 << 20, 1 << 20, 6}, {8 << 20, maxSmallScratchBytes, 3}, {8 << 20, 3 << 20, 2}, {4 << 20, 3 << 19, 2},
	} {
		config := newConfig()
		config.ScanBudget = memory.NewBudget("scan memory", int64(test.budgetBytes))
		table, scope := newTable(t, config), fullScope
		scope.OnLongRead = func() error { return nil }
		var readers []*Reader
		startLongRead := func() error {
			r, err := table.OpenReader(t.Context(), &scope, test.readBytes)
			if err != nil {
				return err
			}
			assert.NoError(t, r.Begin(scope, func() error { return nil }))
			for i := 0; err == nil && i < LongReadSlice; i++ {
				err = r.RunSlice(func() {})
			}
			if err != nil {
				r.Close()
			} else {
				readers = append(readers, r)
			}
			return err
		}
		for range test.expectedLongCount {
			assert.NoError(t, startLongRead(), "%+v", test)
		}
		for range 2 {
			assert.ErrorIs(t, startLongRead(), ErrRepeatAsLong, "%+v", test)
		}
		err := readScope(t.Context(), table, scope)
		assert.NoError(t, err, "%+v", test)

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, err = table.ReserveScratch(ctx, &Scope{IsLong: true}, test.readBytes)
		cancel()
		assert.ErrorContains(t, err, table.longScratch.Name(), "%+v", test)
		for _, r := range readers {
			r.Close()
		}
		require.Zero(t, config.ScanBudget.Used())
		require.Zero(t, table.longScratch.Used())
	}
}

func TestScanHelpersLeaveScanMemoryToCheapReads(t *testing.T) {
	t.Parallel()
	const helperBytes = 2 << 20
	config := newConfig()
	config.ScanBudget, config.Workers = memory.NewBudget("scan memory", 4*helperBytes), 4
	table := newTable(t, config)
	helperCount := table.acquireScanHelpers(config.Workers, helperBytes)
	require.Equal(t, 3, helperCount)
	table.releaseScanHelpers(helperCount, helperBytes)
	require.Zero(t, config.ScanBudget.Used())
	require.Zero(t, table.longScratch.Used())
}
