package turnclock

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClockIgnoresDelayedAndOldReadings(t *testing.T) {
	clock := Clock{TurnDuration: 10}.WithOffset(50)
	for _, expected := range []uint64{6, 6, 6, 3} {
		clock = clock.WithOffset(20)
		turn, _ := clock.GetTurn(10)
		require.Equal(t, expected, turn)
	}
}
