package inflight

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent/clocktest"
)

func TestOnlyTheRetryOfARefusedCallIgnoresEarlierPauses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// This detector has no goroutine, so each sleep is a pause.
		socket := &acceptedSocket{pauses: &pauseDetector{runningAt: time.Now()}, openedAfter: time.Now()}
		newAttempt := func(callID uint64) context.Context { return WithCallID(WithSocket(t.Context(), socket), callID) }
		for range 2 {
			time.Sleep(2 * minShortPause)
			for callID := range uint64(3) {
				require.NotZero(t, FindRecentPause(newAttempt(callID)), "call %d", callID)
				RecordRefusal(newAttempt(callID))
				require.Equal(t, callID != 0, FindRecentPause(newAttempt(callID)).IsZero(), "retry of call %d", callID)
			}
		}
	})
}

func TestSuspendOfTheMachineIsAPause(t *testing.T) {
	beforeSuspend := clocktest.ShiftWallClock(t, time.Now(), -time.Hour)
	socket := &acceptedSocket{pauses: &pauseDetector{runningAt: beforeSuspend}, openedAfter: beforeSuspend}
	require.ErrorContains(t, CheckSocket(WithSocket(t.Context(), socket)), "may be outdated")
}
