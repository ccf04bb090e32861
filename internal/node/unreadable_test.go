package node

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/test/testtier"
)

// H448
func TestNodeReturnsToItsDataOnceReadErrorsEnd(t *testing.T) {
	testtier.RequireIntegration(t)
	d := &dataDirectory{fs: vfs.NewMem(), root: "/data"}
	writeMemberData(t, d)
	// The file stays unreadable through the first attempt to read it again, which makes 17 reads.
	var retiredReadCount atomic.Int64
	config := Config{
		Name: "n1", DataDirectory: d.root, MemoryLimit: 256 << 20, Logger: slog.New(slog.DiscardHandler),
		HTTPAddress: "127.0.0.1:0", GRPCAddress: "127.0.0.1:0", PeerAddress: "127.0.0.1:0",
		FS: errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isRetired := strings.Contains(operation.Path, retiredPrefix) && strings.HasSuffix(operation.Path, identityName)
			if operation.Kind == errorfs.OpFileRead && operation.Path == d.getPath(identityName) ||
				operation.Kind == errorfs.OpFileReadAt && isRetired && retiredReadCount.Add(1) <= 17 {
				return syscall.EIO
			}
			return nil
		})),
	}
	ctx, cancel := context.WithTimeout(t.Context(), 20*rereadInterval)
	defer cancel()
	require.ErrorIs(t, Run(ctx, config), ErrRestart)
	require.ErrorIs(t, Run(ctx, config), ErrRestart)
	require.Greater(t, retiredReadCount.Load(), int64(17))

	require.NoError(t, d.returnToReadableData())
	requireOnlyMemberData(t, d)
}

func requireOnlyMemberData(t *testing.T, d *dataDirectory) {
	t.Helper()
	stored, _, err := d.readIdentity(d.getPath(identityName))
	require.NoError(t, err)
	require.EqualValues(t, 7, stored.NodeID)
	names, err := d.fs.List(d.getPath(""))
	require.NoError(t, err)
	require.NotContains(t, names, retirementName)
	require.False(t, d.hasRetiredStore(nil))
}

// newEmptiedDirectory returns a directory whose data reason has retired, and whose retirement was then removed.
func newEmptiedDirectory(t *testing.T, reason error) *dataDirectory {
	d := &dataDirectory{fs: vfs.NewMem(), root: "/data"}
	writeMemberData(t, d)
	require.NoError(t, d.retireIdentity(reason))
	require.NoError(t, d.fs.Remove(d.getPath(retirementName)))
	require.NoError(t, d.startIdentity("n1"))
	require.NoError(t, d.saveIdentity())
	return d
}

func TestReturnToReadableDataContinuesAfterAnInterruption(t *testing.T) {
	for limit, isDone := 0, false; !isDone; limit++ {
		d, operationCount := newEmptiedDirectory(t, &safefile.UnreadableError{Path: "/data/current/store"}), 0
		interrupted := &dataDirectory{root: d.root, fs: errorfs.Wrap(d.fs, errorfs.InjectorFunc(func(errorfs.Op) error {
			if operationCount++; operationCount > limit {
				return errors.New("the process has ended")
			}
			return nil
		}))}
		_ = interrupted.returnToReadableData()
		isDone = operationCount <= limit
		require.NoError(t, d.returnToReadableData())
		requireOnlyMemberData(t, d)
	}
}

func TestNodeReturnsNeitherAfterAJoinNorToOtherDamage(t *testing.T) {
	joined := newEmptiedDirectory(t, &safefile.UnreadableError{Path: "/data/current/store"})
	writeMemberData(t, joined)
	for _, d := range []*dataDirectory{joined, newEmptiedDirectory(t, safefile.ErrCorrupt)} {
		require.NoError(t, d.returnToReadableData())
		require.True(t, d.hasRetiredStore(nil))
	}
}
