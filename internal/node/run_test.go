package node

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestUnreadableFileRetiresTheIdentity(t *testing.T) {
	testtier.RequireIntegration(t)
	d := &dataDirectory{fs: vfs.NewMem(), root: "/data"}
	require.NoError(t, d.startIdentity("n1"))
	require.NoError(t, d.saveIdentity())
	err := Run(t.Context(), Config{
		Name: "n1", DataDirectory: d.root, MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HTTPAddress: "127.0.0.1:0", GRPCAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0",
		FS: errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileRead && operation.Path == d.getPath(identityName) {
				return syscall.EIO
			}
			return nil
		})),
	})
	require.ErrorIs(t, err, ErrRestart)
	_, err = d.fs.Stat(d.getPath(retirementName))
	require.NoError(t, err)
}
