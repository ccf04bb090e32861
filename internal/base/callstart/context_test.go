package callstart

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATimeOnThisClockProvesThatACallFollowsTheProcessStart(t *testing.T) {
	require.False(t, IsAfter(t.Context(), 0))
	for header, expected := range map[string]bool{
		formatTime(processClock.id, 0): true, formatTime(processClock.id, -1): false,
		formatTime(processClock.id, 1<<50): false, formatTime("other", 0): false, unknownStart: false,
	} {
		require.Equal(t, expected, IsAfter(WithHeader(t.Context(), []string{header}), 0), header)
	}
	require.False(t, IsAfter(WithHeader(t.Context(), []string{formatTime(processClock.id, 0)}), 1))
}
