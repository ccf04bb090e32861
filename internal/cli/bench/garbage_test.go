package bench

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGarbageOfALargeModelIsBounded(t *testing.T) {
	for liveBytes, expected := range map[uint64]int{0: 100, maxGarbageBytes: 100, 5 * maxGarbageBytes: 20, 1 << 40: 5} {
		require.Equal(t, expected, computeGCPercent(liveBytes), liveBytes)
	}
}
