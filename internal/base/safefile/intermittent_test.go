package safefile

import (
	"math/rand/v2"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestIntermittentReadErrorsAreNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		base, format, random := vfs.NewMem(), Format{Name: "test", Version: 1}, rand.New(rand.NewPCG(1, 1))
		require.NoError(t, WriteBytes(base, "/file", format, []byte("content")))
		fs := NewDamageReportingFS(errorfs.Wrap(base, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
			if isRead && random.IntN(2) == 0 {
				return syscall.EIO
			}
			return nil
		})), "/")
		for range 1000 {
			_, err := ReadBytes(fs, "/file", format)
			require.NotErrorIs(t, err, ErrCorrupt)
		}
	})
}
