package safefile_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

func TestLatchedSyncNeverSucceedsAfterAFailure(t *testing.T) {
	var result error
	sync := safefile.LatchSyncError(func() error { return result })
	require.NoError(t, sync())
	result = syscall.EIO
	require.ErrorIs(t, sync(), syscall.EIO)
	result = nil
	require.ErrorIs(t, sync(), syscall.EIO)
}
