package purge

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSmallFiltersAllowFewConcurrentSteps(t *testing.T) {
	for nodeCount, expectedStepCount := range map[int]int64{1: 32, 8: 64, 200: 256} {
		require.Equal(t, expectedStepCount, maxStepFilterBytes/computeStepWeight(10, nodeCount), "%d nodes", nodeCount)
	}
	require.EqualValues(t, maxFilterBytes, computeStepWeight(maxFilterBytes, 3))
}
