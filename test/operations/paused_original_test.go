package operations

import (
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestCopyWaitsForItsPausedOriginal(t *testing.T) {
	t.Parallel()
	for name, signal := range map[string]syscall.Signal{"continues": syscall.SIGCONT, "ends": syscall.SIGKILL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{NodeCount: 3})
			c.putRecords("before", 10)
			original := c.nodes[0]
			require.NoError(t, original.WaitUntilReady(newContext(t)))
			duplicate := c.newNodeOnCopy(copyDataDirectory(t, original))
			require.NoError(t, original.Signal(syscall.SIGSTOP))
			require.NoError(t, duplicate.Start())
			waitForLog(t, duplicate, "a process holds this node's recorded address|msg=started")
			require.NotContains(t, readFile(t, duplicate.LogPath), "msg=started")
			require.NoError(t, duplicate.Stop(newContext(t)))
			require.NoError(t, duplicate.Start())

			if signal == syscall.SIGKILL {
				original.Kill()
				require.NoError(t, duplicate.WaitUntilReady(newContext(t)))
			} else {
				require.NoError(t, original.Signal(signal))
				waitForLog(t, duplicate, "which is running at "+original.PeerAddress)
			}
			c.requireHealthy(10)
			c.requireNoRetiredData()
		})
	}
}

func TestCopyDoesNotWaitForItsOwnListener(t *testing.T) {
	t.Parallel()
	c := newCluster(t, localcluster.Config{NodeCount: 1})
	node := c.nodes[0]
	node.Arguments = []string{"--advertise-peer-addr", strings.Replace(node.PeerAddress, "127.0.0.1", "localhost", 1)}
	require.NoError(t, node.Start())
	_, err := c.Init(newContext(t), &lagboundv1.InitRequest{Replicas: 1})
	require.NoError(t, err)
	require.NoError(t, node.Stop(newContext(t)))
	node.DataDirectory = copyDataDirectory(t, node)
	require.NoError(t, node.Start())
	require.NoError(t, node.WaitUntilReady(newContext(t)))
}

func TestFormerPeerAddressMayServeClients(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 3})
	c.putRecords("before", 10)
	for index, address := range []*string{&c.nodes[0].HTTPAddress, &c.nodes[1].GRPCAddress} {
		node := c.nodes[index]
		require.NoError(t, node.Stop(newContext(t)))
		node.Arguments = append(node.Arguments, "--moved-from", node.PeerAddress)
		*address, node.PeerAddress = node.PeerAddress, *address
		require.NoError(t, node.Start())
		require.NoError(t, node.WaitUntilReady(newContext(t)))
	}
}
