package client

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// W631
func TestTimestampOutsideTheRangeDoesNotWrapAround(t *testing.T) {
	lastMicros := time.Date(10000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro()
	for _, seconds := range []int64{1 << 45, 1 << 62, math.MaxInt64} {
		require.Greater(t, Timestamp(time.Unix(seconds, 999_999_999)).GetTimestampMicros(), lastMicros)
		require.Less(t, Timestamp(time.Unix(-seconds, 0)).GetTimestampMicros(), -lastMicros)
	}
	require.EqualValues(t, -999_999, Timestamp(time.Unix(-1, 1500)).GetTimestampMicros())
}
