package index

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestIndexAgreesWithModel(t *testing.T) {
	testtier.RequireIntegration(t)
	for seed, keyCount := range []int{3, 150, 700, 12000} {
		t.Run(fmt.Sprintf("%d keys", keyCount), func(t *testing.T) {
			t.Parallel()
			config := newListConfig(t, 8, 64<<20)
			x, m := newIndex(t, config), newModel(uint64(seed), config.Schema, keyCount)
			for _, deletePercent := range []int{0, 30, 95, 10} {
				for round := range 8 {
					require.NoError(t, x.SetWorkerCount([]int{2, minParallelWorkers}[round%2]))
					require.NoError(t, x.Apply(m.generateChanges(1+m.IntN(keyCount/3+8), deletePercent)))
					x.Reclaim(time.Millisecond)
				}
				m.requireSameRows(t, x)
				m.requireSameAnswers(t, x, min(100, 200_000/keyCount))
			}
			x.Close()
			require.Zero(t, config.Budget.Used())
		})
	}
}
