package dataservice

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
)

func TestCanStartScanReportsAFreeSlotWithoutKeepingIt(t *testing.T) {
	service := &Service{scans: semaphore.NewWeighted(1)}
	require.True(t, service.canStartScan())
	require.True(t, service.scans.TryAcquire(1))
	require.False(t, service.canStartScan())
	service.scans.Release(1)
	require.True(t, service.canStartScan())
}
