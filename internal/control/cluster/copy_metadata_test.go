package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestSlowWitnessIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		node, witness := c.nodes[0], c.nodes[1]
		node.crash()
		c.nodes[2].crash() // It would relay the poll.
		node.writeDelays = map[string]time.Duration{witness.self.PeerAddress: 600 * time.Millisecond}
		node.start()
		witnesses := []transport.NodeID{witness.self.ID}
		require.Empty(t, node.PollNodes(c.newContext(), witnesses, false))
		require.Len(t, node.GetCopyMetadata().ExcludeNewerNodes(c.newContext(), witnesses), 1)
		node.crash()
		time.Sleep(10 * time.Second) // The delayed writes end.
	})
}

func TestNodeWithoutMetadataCountsNoWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 1).start()
		require.Empty(t, c.nodes[0].GetCopyMetadata().ExcludeNewerNodes(c.newContext(), []transport.NodeID{2}))
	})
}
