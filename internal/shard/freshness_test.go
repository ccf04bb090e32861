package shard

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
)

// shiftWallClock changes only the wall reading of now, for which package time has no function.
func shiftWallClock(t *testing.T, now time.Time, offset time.Duration) time.Time {
	shifted := now.Add(offset)
	(*[2]int64)(unsafe.Pointer(&shifted))[1] -= int64(offset)
	require.Zero(t, shifted.Sub(now))
	require.Equal(t, offset, shifted.Round(0).Sub(now.Round(0)))
	return shifted
}

func TestBarrierAgesDuringASuspend(t *testing.T) {
	const lagBound = time.Hour
	var f freshness
	isServing := func(watermark uint64, now time.Time) bool {
		coveredAt, _ := f.getTimes(watermark)
		return isWithinBound(coveredAt, now, lagBound)
	}
	beforeSuspend := time.Now()
	f.add(barrier{beforeSuspend, 1}, time.Minute)
	require.True(t, isServing(1, beforeSuspend))
	require.False(t, isServing(1, shiftWallClock(t, beforeSuspend.Add(lagBound), -lagBound)))

	afterSuspend := shiftWallClock(t, beforeSuspend.Add(time.Second), lagBound)
	require.False(t, isServing(1, afterSuspend))
	f.add(barrier{afterSuspend, 2}, time.Minute)
	require.False(t, isServing(1, afterSuspend))
	require.True(t, isServing(2, afterSuspend))
}
