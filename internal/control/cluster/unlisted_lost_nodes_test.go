package cluster

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/test/testtier"
)

func TestUnlistedPeerIsBannedOnlyIfItMissedARecovery(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	const recoveredVersion = recoveryVersionGap + 100
	for name, scenario := range map[string]struct {
		peerRecoveredVersion                uint64
		hasMoved, isDown, isEmpty, isBanned bool
	}{
		"joined before the recovery":            {isBanned: true},
		"joined after the recovery":             {peerRecoveredVersion: recoveredVersion},
		"another recovery of the same metadata": {peerRecoveredVersion: recoveredVersion - 1},
		"joining":                               {isEmpty: true},
		"down":                                  {isDown: true},
		"survivor at a new address":             {hasMoved: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3).initialize()
				c.crashAll()
				survivor, peer := c.nodes[0], c.nodes[1]
				if survivor.join = nil; scenario.hasMoved {
					survivor.self.PeerAddress = "n1:2"
				}
				survivor.start()
				survivor.adoptModifiedState(survivor.GetState(), func(state *State) {
					state.Version, state.RecoveredVersion = recoveredVersion, recoveredVersion
					state.Nodes = slices.DeleteFunc(state.Nodes, func(node Node) bool { return node.ID == peer.self.ID })
				})
				c.brokenLinks.Store([2]string{peer.self.PeerAddress, survivor.self.PeerAddress}, true)
				if scenario.isEmpty {
					peer.wipe()
				}
				if !scenario.isDown {
					peer.start()
				}
				if version := scenario.peerRecoveredVersion; version != 0 {
					peer.adoptModifiedState(peer.GetState(), func(state *State) {
						state.Version, state.RecoveredVersion = version, version
					})
				}
				survivor.config.Transport.SetAddress(peer.self.ID, peer.self.PeerAddress)
				err := survivor.CheckUnlistedPeer(c.newContext(), peer.self.ID)
				require.Equal(t, scenario.hasMoved || scenario.isDown, err != nil, "error: %v", err)
				require.Equal(t, scenario.isBanned, survivor.host.IsBanned(peer.self.ID))
			})
		})
	}
}
