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

// H700 and H1020
func TestReserveRefillsOnlyAStableDeficitFromWhichTheNodeRecovers(t *testing.T) {
	for name, test := range map[string]struct {
		deficitBytes, growthBytes int64
		garbageBytes, copyBytes   int64
		isWriteWaiting            bool
		isRefilled                bool
	}{
		"small":                  {deficitBytes: 4 * mebibyte, isRefilled: true},
		"small, with a log":      {deficitBytes: 3 * mebibyte, growthBytes: blockBytes, isRefilled: true},
		"growing":                {deficitBytes: mebibyte, growthBytes: mebibyte / 2, garbageBytes: testDiskBytes},
		"no space for deletes":   {deficitBytes: 7 * mebibyte},
		"waiting write":          {deficitBytes: 7 * mebibyte, isWriteWaiting: true, isRefilled: true},
		"above half a reserve":   {deficitBytes: 9 * mebibyte, isWriteWaiting: true},
		"covered by garbage":     {deficitBytes: 13 * mebibyte, garbageBytes: 9 * mebibyte, copyBytes: mebibyte, isRefilled: true},
		"too little garbage":     {deficitBytes: 13 * mebibyte, garbageBytes: 8 * mebibyte, copyBytes: mebibyte},
		"no space for the copy":  {deficitBytes: 13 * mebibyte, garbageBytes: testDiskBytes, copyBytes: 4 * mebibyte},
		"no space for a restart": {deficitBytes: 15 * mebibyte, garbageBytes: testDiskBytes},
	} {
		t.Run(name, func(t *testing.T) {
			disk := rootShareFS{&limitedFS{FS: vfs.NewMem()}}
			disk.freeBytes.Store(testDiskBytes - testShareBytes)
			budget := Open(disk, "", slog.New(slog.DiscardHandler))
			budget.isRoot = false
			require.NoError(t, budget.adjustReserve(0))
			disk.freeBytes.Store(-test.deficitBytes)
			budget.SetGarbageBytes(test.garbageBytes, test.copyBytes)
			if test.isWriteWaiting {
				budget.waiterCount.Store(1)
			}
			for range 10 {
				disk.freeBytes.Add(-test.growthBytes)
				require.NoError(t, budget.adjustReserve(0))
			}
			budget.waiterCount.Store(0)
			require.Equal(t, test.isRefilled, budget.GetSpareBytes(Maintenance) > 0)
			require.Equal(t, test.isRefilled && test.deficitBytes > minReserveBytes/2, budget.IsExhausted())
			expectedBytes := int64(minReserveBytes)
			if test.isRefilled {
				expectedBytes -= test.deficitBytes
			}
			require.InDelta(t, expectedBytes, budget.reserve.heldBytes.Load(), minReserveFileBytes)
		})
	}
}

// H1020
func TestReserveDoesNotRefillADeficitThatIsSmallOnlyForAMoment(t *testing.T) {
	for phase := range stableCheckCount + 1 {
		disk := rootShareFS{&limitedFS{FS: vfs.NewMem()}}
		disk.freeBytes.Store(testDiskBytes - testShareBytes)
		budget := Open(disk, "", slog.New(slog.DiscardHandler))
		budget.isRoot = false
		require.NoError(t, budget.adjustReserve(0))
		budget.SetGarbageBytes(testDiskBytes, mebibyte)
		for range phase + 1 {
			disk.freeBytes.Store(-testShareBytes)
			require.NoError(t, budget.adjustReserve(0))
		}
		disk.freeBytes.Store(-10 * mebibyte)
		require.NoError(t, budget.adjustReserve(0))
		require.EqualValues(t, minReserveBytes, budget.reserve.heldBytes.Load(), "phase %d", phase)
	}
}
