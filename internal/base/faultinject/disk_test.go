package faultinject

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestDiskFaultsApplyToRecycledFiles(t *testing.T) {
	injector := &Injector{}
	injector.current.Store(&generation{})
	filesystem := injector.WrapFS(vfs.NewMem())
	spare, err := filesystem.Create("spare", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, spare.Close())
	recycled, err := filesystem.ReuseForWrite("spare", "segment", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)

	injector.current.Store(&generation{Faults: Faults{IsDiskFull: true, IsSyncFailing: true}})
	_, err = recycled.Write([]byte("frame"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, recycled.SyncData(), syscall.EIO)
	require.NoError(t, recycled.Close())
}
