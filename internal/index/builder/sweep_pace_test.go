package builder

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestPacedSweepEndsBeforeTheSpareSlots(t *testing.T) {
	const insertSeconds, batchSize, sweepDuration = 200e-6, 1000, 45 * time.Second
	stats := index.Stats{RowCount: 735_000, TombstoneCount: 735_000, SpareSlotCount: 100_000}
	for remaining := sweepDuration; remaining > 0; remaining -= computeSweepPace(stats, insertSeconds).computeSlice(batchSize) {
		stats.RowCount, stats.SpareSlotCount = stats.RowCount+batchSize, stats.SpareSlotCount-batchSize
		require.Positive(t, stats.SpareSlotCount)
	}
}

func TestSweepIsNotPacedIfItIsShortOrSlotsAreSpare(t *testing.T) {
	for _, stats := range []index.Stats{
		{},
		{RowCount: 920_000, TombstoneCount: 80_000, SpareSlotCount: 200_000},
		{RowCount: 10_000, TombstoneCount: 700},
	} {
		require.Zero(t, computeSweepPace(stats, 200e-6).timeRatio, "%+v", stats)
	}
}

// newRunWithFullIndex also returns a put and a delete for each row.
func newRunWithFullIndex(t *testing.T) (r *run, puts, deletes []index.Change) {
	config := index.Config{Schema: &record.Schema{Dimensions: 4, Metric: vector.L2}, Budget: memory.NewBudget("index", 4<<20), Workers: 1}
	x, err := index.New(config)
	require.NoError(t, err)
	t.Cleanup(x.Close)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range x.GetStats().RecordCapacity {
		key, values := record.NewKey(strconv.Itoa(i)), []float32{random.Float32(), random.Float32(), random.Float32(), random.Float32()}
		puts = append(puts, index.Change{Key: key, EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values)})
		deletes = append(deletes, index.Change{Key: key, Deleted: true})
	}
	require.NoError(t, x.Apply(puts))
	// With these dimensions, the builder expects even the sweep of this small index to be long.
	config.Schema = &record.Schema{Dimensions: 1 << 24}
	r = &run{ctx: t.Context(), index: x, builder: &Builder{config: Config{Index: config}, urgent: make(chan struct{}, 1)}}
	r.builder.run.Store(r)
	return r, puts, deletes
}

func TestInsertsOfARecoveryAdvanceTheSweep(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	r, puts, deletes := newRunWithFullIndex(t)
	require.NoError(t, r.index.Apply(deletes[:len(deletes)/2]))
	// A reconciliation applies its slice in this way, at the end of a turn.
	require.NoError(t, r.applyChanges(puts[:100]))
	start := time.Now()
	_, err := r.advance()
	require.NoError(t, err)
	require.True(t, r.index.GetStats().TombstoneCount == 0 || time.Since(start) >= maxPacedSlice)
}

func TestInsertsAfterAPurgeOfAFullIndexAdvanceTheSweep(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	r, _, deletes := newRunWithFullIndex(t)
	x := r.index
	require.Equal(t, x.GetWorkRates(), r.builder.GetWorkRates())

	require.NoError(t, x.Apply(deletes[:len(deletes)/2]))
	require.Less(t, r.builder.GetWorkRates()[admission.GraphWork], x.GetWorkRates()[admission.GraphWork]/2)
	r.builder.urgent <- struct{}{}
	start := time.Now()
	require.True(t, r.advanceSweep(0, 1000, false))
	require.True(t, x.GetStats().TombstoneCount == 0 || time.Since(start) >= maxPacedSlice, "a reader does not end the slice")
}
