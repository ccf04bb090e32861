package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"github.com/lagbound/lagbound/internal/base/safefile"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A process may be killed between the rename of the register and the sync of its directory.
// The next one restarts the Raft log from that register, so a power loss must not undo it.
func TestOpenMakesARenamedRegisterDurable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		for _, node := range c.nodes {
			node.crash()
		}
		node := c.nodes[0]
		path := node.getPath(registerFormat)
		require.NoError(t, node.fs.Rename(path, path+".tmp"))
		require.NoError(t, safefile.SyncDirectory(node.fs, node.config.Directory))
		require.NoError(t, node.fs.Rename(path+".tmp", path))

		config := node.config
		config.FS, config.Transport = node.fs, transport.New(transport.Config{
			AdvertiseAddress: node.self.PeerAddress, Listener: bufconn.Listen(1),
		})
		defer config.Transport.Close()
		manager, err := Open(config)
		require.NoError(t, err)
		defer manager.Close()
		stored, err := readRegister(node.fs.CrashClone(vfs.CrashCloneCfg{}), config.Directory)
		require.NoError(t, err)
		require.NotNil(t, stored)
	})
}
