package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestLowerVersionSupersedesOnlyWhatASoleVoterCommittedAlone(t *testing.T) {
	t.Parallel()
	lost := []transport.NodeID{2}
	stored := &State{
		Version: 13, UpdateIDs: []uint64{1, 2, 3}, RecoveredVersion: 10, LostNodes: lost, RetiredNodes: lost,
		Metadata: Shard{Members: []transport.NodeID{1}},
	}
	repaired := &State{Version: 12, UpdateIDs: []uint64{1, 4}, RecoveredVersion: 10, RetiredNodes: lost}
	require.True(t, repaired.Supersedes(stored))
	for name, modify := range map[string]func(peer, stored *State){
		"lagging peer":            func(peer, _ *State) { peer.UpdateIDs = []uint64{1, 2} },
		"other metadata recovery": func(peer, _ *State) { peer.RecoveredVersion = 9 },
		"missed shard recovery":   func(peer, _ *State) { peer.RetiredNodes = nil },
		"several metadata voters": func(_, stored *State) { stored.Metadata.Members = []transport.NodeID{1, 3} },
	} {
		peer, stored := repaired.Clone(), stored.Clone()
		modify(peer, stored)
		require.False(t, peer.Supersedes(stored), name)
	}
}
