package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/slowness"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestSilentPeersAreNoSlowNetwork(t *testing.T) {
	// Nodes 4 and 5 share no group with node 1.
	state := &State{
		Nodes:  []Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}},
		Shards: []Shard{{Members: []transport.NodeID{1, 2, 3}}, {Members: []transport.NodeID{3, 4, 5}}},
	}
	for name, test := range map[string]struct {
		peerReport         *peerpb.NodeReport
		reported, expected slowness.Cause
	}{
		"one of two peers runs": {&peerpb.NodeReport{}, slowness.Network, slowness.Network},
		"no peer runs":          {nil, slowness.Network, slowness.NotSlow},
		"an unconfirmed copy":   {&peerpb.NodeReport{AwaitedVoters: []uint64{3}}, slowness.Network, slowness.NotSlow},
		"another cause":         {nil, slowness.Disk, slowness.Disk},
	} {
		reports := map[transport.NodeID]*peerpb.NodeReport{
			1: {SlowCause: string(test.reported)}, 2: test.peerReport, 4: {}, 5: {},
		}
		require.Equal(t, test.expected, state.getSlowCause(1, reports), name)
	}
}
