package safefile

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestOnlyALastingReadErrorOfAnAvailableVolumeIsDamage(t *testing.T) {
	testtier.RequireIntegration(t)
	for name, test := range map[string]struct {
		failureCount   int
		syncError      error
		probeReadError error
		expectedError  error
		expectedDamage bool
	}{
		"transient error":     {readRetryCount, nil, nil, nil, false},
		"bad sector":          {100, nil, nil, syscall.EIO, true},
		"on a full disk":      {100, syscall.ENOSPC, nil, syscall.EIO, true},
		"full and unreadable": {100, syscall.ENOSPC, syscall.EIO, syscall.EIO, false},
		"unavailable volume":  {100, syscall.EIO, nil, syscall.EIO, false},
		"only writes succeed": {100, nil, syscall.EIO, syscall.EIO, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			base, format := vfs.NewMem(), Format{Name: "test", Version: 1}
			require.NoError(t, WriteBytes(base, "/file", format, []byte("content")))
			NewDamageReportingFS(base, "/") // The first start precedes the fault.
			fs := NewDamageReportingFS(errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				switch {
				case operation.Kind == errorfs.OpFileRead && test.failureCount > 0:
					test.failureCount--
					return syscall.EIO
				case operation.Kind == errorfs.OpFileReadAt:
					return test.probeReadError
				case operation.Kind == errorfs.OpFileSync:
					return test.syncError
				}
				return nil
			})), "/")
			_, err := ReadBytes(fs, "/file", format)
			require.ErrorIs(t, err, test.expectedError)
			require.Equal(t, test.expectedDamage, errors.Is(err, ErrCorrupt))
			names, err := fs.List("/")
			require.NoError(t, err)
			require.ElementsMatch(t, []string{"file", storedProbeName}, names)
		})
	}
}

func TestReadErrorOnAFullDiskWithoutAStoredProbeIsNoDamage(t *testing.T) {
	for name, isTruncated := range map[string]bool{"missing": false, "truncated": true} {
		t.Run(name, func(t *testing.T) {
			base, format := vfs.NewMem(), Format{Name: "test", Version: 1}
			require.NoError(t, WriteBytes(base, "/file", format, []byte("content")))
			if isTruncated {
				require.NoError(t, WriteBytes(base, "/"+storedProbeName, format, nil))
			}
			failures := map[errorfs.OpKind]error{errorfs.OpFileRead: syscall.EIO, errorfs.OpFileSync: syscall.ENOSPC}
			injector := errorfs.InjectorFunc(func(operation errorfs.Op) error { return failures[operation.Kind] })
			_, err := ReadBytes(NewDamageReportingFS(errorfs.Wrap(base, injector), "/"), "/file", format)
			require.ErrorIs(t, err, syscall.EIO)
			require.NotErrorIs(t, err, ErrCorrupt)
		})
	}
}
