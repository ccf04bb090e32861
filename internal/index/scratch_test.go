package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex"
	"github.com/lagbound/lagbound/test/testtier"
)

// scanRowCount rows of 64 dimensions make a scan add two goroutines.
const scanRowCount = 3*rowtable.ScanRowsPerTask + 1000

// newScanIndex returns an index of scanRowCount rows, and one of their embeddings.
func newScanIndex(t *testing.T, scanBudget *memory.Budget) (*Index, []float32) {
	const dimensions = 64
	config := newConfig(t, dimensions, 64<<20)
	config.ScanBudget = scanBudget
	require.GreaterOrEqual(t, scanRowCount*dimensions/vectorindex.ScanBytesPerGoroutine, 1+config.Workers)
	x := newIndex(t, config)
	// Rows share few embeddings, which keeps the graph small.
	random, embeddings := rand.New(rand.NewPCG(1, 2)), make([][]float32, 500)
	for i := range embeddings {
		for range dimensions {
			embeddings[i] = append(embeddings[i], random.Float32())
		}
	}
	changes := make([]Change, scanRowCount)
	for i := range changes {
		changes[i] = Change{Key: getKey(i), Version: 1, EmbeddingChanged: true}
		changes[i].Embedding = changes[i].Embedding.AppendValues(embeddings[i%len(embeddings)])
		changes[i].Fields = changes[i].Fields.Append(priceField, record.NewInt64(int64(i))).
			Append(sellerField, record.NewKeyword(fmt.Sprintf("%-*d", record.MaxKeywordBytes, i%100)))
	}
	require.NoError(t, x.Apply(changes))
	return x, embeddings[0]
}

// sliceObserver is a context that calls observe before each slice of a read, on one
// goroutine at a time.
type sliceObserver struct {
	context.Context
	mutex   sync.Mutex
	observe func()
}

func (o *sliceObserver) Err() error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.observe()
	return o.Context.Err()
}

func measureLiveHeap() int64 {
	var stats runtime.MemStats
	// The second collection empties the sync.Pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

type readFunc func(context.Context) error

func listLargeReads(x *Index, embedding []float32) map[string]readFunc {
	prices := make([]record.Value, record.MaxFilterValues)
	for i := range prices {
		prices[i] = record.NewInt64(int64(2 * i))
	}
	in, notIn := newScope(record.Condition{Field: priceField, HasIn: true, In: prices}), newScope(record.Condition{
		Field: priceField, NotIn: prices,
	})
	reads := map[string]readFunc{"count with a value list": func(ctx context.Context) error {
		_, err := x.Count(ctx, notIn)
		return err
	}}
	for name, request := range map[string]SearchRequest{
		"parallel scan":            {Scope: fullScope, Limit: vectorindex.MaxParallelLimit, Exact: true},
		"scan with a value list":   {Scope: notIn, Limit: 10, Exact: true},
		"scan for many candidates": {Scope: fullScope, Limit: scanRowCount / 3, Exact: true},
		"traversal":                {Scope: fullScope, Limit: 100, Ef: 400},
	} {
		request.Embedding = embedding
		reads[name] = func(ctx context.Context) error {
			_, err := x.Search(ctx, request)
			return err
		}
	}
	for name, request := range map[string]QueryRequest{
		"query with in":      {Scope: in, Limit: 10},
		"query with not_in":  {Scope: notIn, Limit: 10, Order: record.Order{HasField: true, Field: priceField}},
		"query in key order": {Scope: fullScope, Limit: scanRowCount / 3},
		"query in keyword order": {
			Scope: fullScope, Limit: scanRowCount / 3, Order: record.Order{HasField: true, Field: sellerField},
		},
	} {
		reads[name] = func(ctx context.Context) error {
			_, err := x.Query(ctx, request)
			return err
		}
	}
	return reads
}

func TestReadsReserveTheirScratchMemory(t *testing.T) {
	budget := memory.NewBudget("scan memory", 64<<20)
	for name, read := range listLargeReads(newScanIndex(t, budget)) {
		t.Run(name, func(t *testing.T) {
			var peakHeapBytes, peakReservedBytes int64
			initialHeapBytes := measureLiveHeap()
			require.NoError(t, read(&sliceObserver{Context: t.Context(), observe: func() {
				peakHeapBytes, peakReservedBytes =
					max(peakHeapBytes, measureLiveHeap()-initialHeapBytes), max(peakReservedBytes, budget.Used())
			}}))
			require.Positive(t, peakReservedBytes)
			require.LessOrEqual(t, peakHeapBytes, peakReservedBytes)
			require.Zero(t, budget.Used())
		})
	}
}

func TestReadsRunAloneInASmallScanBudgetAndFailInAFullOne(t *testing.T) {
	budget := memory.NewBudget("scan memory", rowtable.ReaderBytes)
	x, embedding := newScanIndex(t, budget)
	for name, read := range listLargeReads(x, embedding) {
		var maxHelperCount int64
		require.NoError(t, read(&sliceObserver{Context: t.Context(), observe: func() {
			maxHelperCount = max(maxHelperCount, x.rows.CountScanHelpers())
		}}), name)
		require.Zero(t, maxHelperCount, name)

		require.NoError(t, budget.TryReserve(1))
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		require.ErrorIs(t, read(ctx), memory.ErrExhausted, name)
		cancel()
		budget.Release(1)
		require.Zero(t, budget.Used(), name)
	}
}

func TestMaintenanceQueryIgnoresAFullScanBudget(t *testing.T) {
	budget := memory.NewBudget("scan memory", rowtable.ReaderBytes)
	x, _ := newScanIndex(t, budget)
	require.NoError(t, budget.TryReserve(budget.Limit()))
	positions, err := x.Query(t.Context(), QueryRequest{Scope: fullScope, Limit: 10, IsMaintenance: true})
	require.NoError(t, err)
	require.Len(t, positions, 10)
	require.Equal(t, budget.Limit(), budget.Used())
}

func TestOnlyLongReadsAreReported(t *testing.T) {
	testtier.RequireIntegration(t)
	x, c := newIndex(t, newConfig(t, 4, 64<<20)), newCatalog(rowtable.LongReadSlice*rowtable.WalkRowsPerSlice/2+10_000, 4)
	c.fillIndex(t, x, false)
	scope := Scope{Ranges: fullScope.Ranges, OnLongRead: func() error { return context.DeadlineExceeded }}
	_, err := x.Query(t.Context(), QueryRequest{Scope: scope, Limit: 1000})
	require.NoError(t, err)
	_, err = x.Query(t.Context(), QueryRequest{Scope: scope, Limit: c.rowCount})
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
