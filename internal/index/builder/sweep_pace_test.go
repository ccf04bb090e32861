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
	"github.com/lagbound/lagbound/internal/index/builder/scheduler"
	"github.com/lagbound/lagbound/test/testtier"
)

// newRunWithFullIndex also returns a put and a delete for each row.
func newRunWithFullIndex(t *testing.T) (r *run, puts, deletes []index.Change) {
	config := index.Config{
		Schema: &record.Schema{Dimensions: 4, Metric: vector.L2}, Budget: memory.NewBudget("index", 4<<20), Workers: 1,
	}
	x, err := index.New(config)
	require.NoError(t, err)
	t.Cleanup(x.Close)
	random := rand.New(rand.NewPCG(1, 2))
	for i := range x.GetStats().RecordCapacity {
		key, values := record.NewKey(strconv.Itoa(i)), []float32{
			random.Float32(), random.Float32(), random.Float32(), random.Float32(),
		}
		puts = append(puts, index.Change{Key: key, EmbeddingChanged: true, Embedding: record.Embedding{}.AppendValues(values)})
		deletes = append(deletes, index.Change{Key: key, Deleted: true})
	}
	require.NoError(t, x.Apply(puts))
	// With these dimensions, the builder expects even the sweep of this small index to be long.
	config.Schema = &record.Schema{Dimensions: 1 << 24}
	r = &run{ctx: t.Context(), index: x, builder: &Builder{config: Config{Index: config}, urgent: make(chan struct{}, 1)}}
	r.builder.schema.Store(config.Schema)
	r.backfill.schema = config.Schema
	r.builder.run.Store(r)
	return r, puts, deletes
}

func TestInsertsOfARecoveryAdvanceTheSweep(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	r, puts, deletes := newRunWithFullIndex(t)
	require.NoError(t, r.index.Apply(deletes[:len(deletes)/2]))
	// A reconciliation applies its slice in this way, at the end of a turn.
	require.NoError(t, r.applyChanges(puts[:100], index.Overlap{}))
	// A checkpoint pauses the compaction, which would follow the sweep and leave new tombstones.
	defer r.index.BeginCheckpoint().Abort()
	start := time.Now()
	_, err := r.advance()
	require.NoError(t, err)
	require.True(t, r.index.GetStats().TombstoneCount == 0 || time.Since(start) >= scheduler.MaxPacedSlice)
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
	r.scheduler.BeginBatch(start, r.getSweepStats(), 1000)
	r.scheduler.BeginSlices(scheduler.Turn{Start: start, Sweep: r.getSweepStats()})
	slice, _ := r.scheduler.PlanSlice(start)
	require.Equal(t, scheduler.Sweep, slice.Task)
	_, err := r.runSlice(slice)
	require.NoError(t, err)
	require.True(t, x.GetStats().TombstoneCount == 0 || time.Since(start) >= scheduler.MaxPacedSlice,
		"a reader does not end the slice")
}
