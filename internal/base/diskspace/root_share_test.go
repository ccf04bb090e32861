package diskspace

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testShareBytes = testDiskBytes / 20

// rootShareFS keeps testShareBytes for root. A negative freeBytes is the deficit of that share.
type rootShareFS struct{ *limitedFS }

func (r rootShareFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	freeBytes := r.freeBytes.Load()
	return vfs.DiskUsage{
		TotalBytes: testDiskBytes, AvailBytes: uint64(max(freeBytes, 0)), UsedBytes: uint64(testDiskBytes - testShareBytes - freeBytes),
	}, nil
}

// H700
func TestReserveRefillsOnlyASmallAndStableDeficitOfRoot(t *testing.T) {
	for name, test := range map[string]struct {
		deficitBytes, growthBytes int64
		isRefilled                bool
	}{
		"small":                {4 * mebibyte, 0, true},
		"small, with a log":    {4 * mebibyte, blockBytes, true},
		"growing":              {mebibyte, mebibyte / 2, false},
		"above half a reserve": {minReserveBytes/2 + mebibyte, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk := rootShareFS{&limitedFS{FS: vfs.NewMem()}}
			disk.freeBytes.Store(testDiskBytes - testShareBytes)
			budget := Open(disk, "", slog.New(slog.DiscardHandler))
			budget.isRoot = false
			require.NoError(t, budget.adjustReserve(0))
			disk.freeBytes.Store(-test.deficitBytes)
			for range 10 {
				disk.freeBytes.Add(-test.growthBytes)
				require.NoError(t, budget.adjustReserve(0))
			}
			require.Equal(t, test.isRefilled, budget.GetSpareBytes(Maintenance) > 0)
			require.False(t, budget.IsExhausted())
			expectedBytes := int64(minReserveBytes)
			if test.isRefilled {
				expectedBytes -= test.deficitBytes
			}
			require.InDelta(t, expectedBytes, budget.reserve.heldBytes.Load(), minReserveFileBytes)
		})
	}
}
