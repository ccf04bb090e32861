package resultstore

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

// A false report of corruption makes a node set its data aside, and a power loss can hit all nodes.
func TestCrashBeforeAnyFileOperationIsNotCorruption(t *testing.T) {
	testtier.RequireIntegration(t)
	type crash struct {
		disk         *vfs.MemFS
		operation    errorfs.Op
		flushedCount byte
	}
	var mutex sync.Mutex
	var crashes []crash
	var flushedCount byte
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	config := newConfig(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			for _, percent := range []int{0, 50, 100} {
				crashes = append(crashes, crash{
					disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), operation, flushedCount,
				})
			}
		}
		return nil
	})))
	// A run without checksums stands for a downgrade.
	for _, savesChecksum := range []bool{true, true, false, true, false, false, true} {
		s, err := Open(config)
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, s.Restore(Key{0}, separatedValue)) // Overlapping tables cause compactions.
			require.NoError(t, s.Restore(Key{flushedCount}, separatedValue))
			if savesChecksum {
				require.NoError(t, s.Flush())
			} else {
				require.NoError(t, s.db.Flush())
			}
			mutex.Lock()
			flushedCount++
			mutex.Unlock()
		}
		require.NoError(t, s.Close())
	}
	t.Logf("opening %d disks", len(crashes))
	for _, crashed := range crashes {
		config := newConfig(crashed.disk)
		config.MustExist = crashed.flushedCount > 0
		config.OnFailure = func(err error) { t.Errorf("after a crash before %+v: %v", crashed.operation, err) }
		s, err := Open(config)
		require.NoError(t, err, "after a crash before %+v", crashed.operation)
		reader := s.NewReader()
		for group := range crashed.flushedCount {
			value, err := reader.Get(Key{group})
			require.NoError(t, err)
			require.Equal(t, separatedValue, value, "after a crash before %+v", crashed.operation)
		}
		reader.Close()
		require.NoError(t, s.Close())
	}
}
