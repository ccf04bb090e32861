package operations

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

func TestJoinIsRefusedIfTheSecondClusterAnswersLate(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	paused := startCluster(t, localcluster.Config{NodeCount: 1}).nodes[0]
	added, err := c.AddNode()
	require.NoError(t, err)
	added.Join = []string{c.nodes[0].PeerAddress, paused.PeerAddress}
	require.NoError(t, paused.Signal(syscall.SIGSTOP))
	require.NoError(t, added.Start())
	waitForLog(t, added, "msg=started")
	time.Sleep(4 * time.Second) // Longer than the two rounds of discovery that precede a join.
	require.NoError(t, paused.Signal(syscall.SIGCONT))
	require.ErrorContains(t, added.Wait(newContext(t)), "--join names two clusters")
}
