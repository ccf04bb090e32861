package callstart

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATimeOnThisClockProvesThatACallFollowsTheProcessStart(t *testing.T) {
	require.False(t, IsAfterProcessStart(t.Context()))
	for header, expected := range map[string]bool{
		formatTime(processClock.id, 0): true, formatTime(processClock.id, -1): false,
		formatTime(processClock.id, 1<<50): false, formatTime("other", 0): false, unknownStart: false,
	} {
		require.Equal(t, expected, IsAfterProcessStart(WithHeader(t.Context(), []string{header})), header)
	}
}
