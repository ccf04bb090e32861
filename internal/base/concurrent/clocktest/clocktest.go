// Package clocktest creates the clock readings that a suspend of the machine leaves.
package clocktest

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// ShiftWallClock changes only the wall reading of now, for which package time has no function.
func ShiftWallClock(t *testing.T, now time.Time, offset time.Duration) time.Time {
	shifted := now.Add(offset)
	(*[2]int64)(unsafe.Pointer(&shifted))[1] -= int64(offset)
	require.Zero(t, shifted.Sub(now))
	require.Equal(t, offset, shifted.Round(0).Sub(now.Round(0)))
	return shifted
}
