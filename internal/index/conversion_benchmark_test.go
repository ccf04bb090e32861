package index

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/workload"
	"github.com/lagbound/lagbound/internal/index/component"
)

// BenchmarkConversion stops a conversion at several shares of 4-bit codes. For each it logs the CPU time of the slots
// that were converted before it, and of the changes of BenchmarkChurn with their sweep. Use -benchtime 1x -v.
func BenchmarkConversion(b *testing.B) {
	*workloadKeepsInt8 = true
	f := newWorkloadFixture(b)
	x, source := f.loadIndex(b), newChangeSource(b, f)
	defer x.Close()
	f.index.Close()
	f.index = x
	// A budget that is just over half full leaves the conversion to RunTask.
	budget := x.config.Budget
	require.NoError(b, budget.TryReserve(budget.Limit()*51/100-budget.Used()))
	previousShare := 0.0
	for _, share := range []float64{0, 0.01, 0.1, 0.5, 0.9, 1} {
		var convert, apply, sweep stopwatch
		f.config.PostponesConversion.Store(share == 0)
		convert.measureCall(b, "convert", func() {
			for getShortCodeShare(b, x) < share {
				hasWorked, err := x.RunTask(component.FillCache)
				require.NoError(b, err)
				require.True(b, hasWorked)
			}
		})
		changes := make([]Change, *churnBatchSize)
		for range *churnChangeCount / *churnBatchSize {
			for i := range changes {
				changes[i] = source.drawChange()
			}
			apply.measureCall(b, fmt.Sprint("apply-", share), func() { require.NoError(b, x.Apply(changes)) })
		}
		sweep.measureCall(b, fmt.Sprint("sweep-", share), func() { reclaimAll(x) })
		changeCount := float64(*churnChangeCount / *churnBatchSize * *churnBatchSize)
		b.Logf("share %.2f: CPU µs per converted slot %.1f, per change %.1f, and for its sweep %.1f", share,
			float64(convert.cpuTime.Microseconds())/max(1, (share-previousShare)*float64(*workloadRowCount)),
			float64(apply.cpuTime.Microseconds())/changeCount, float64(sweep.cpuTime.Microseconds())/changeCount)
		previousShare = share
	}
	f.measureSearches(b, SearchRequest{Limit: rerankCount, Ef: 24}, 10, func(*rand.Rand) workload.Filter {
		return workload.Filter{}
	})
}
