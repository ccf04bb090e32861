package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

func TestRecoveryRefusesASlowNodeAsLost(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.nodes[1].data.isSlow.Store(true)
		c.nodes[2].crash()
		_, err := c.nodes[0].Recover(c.newContext(), &lagboundv1.RecoverRequest{LostNodes: []string{"n2", "n3"}})
		require.ErrorContains(t, err, "running with their data: n2")
	})
}

func TestSlowNodeKeepsItsName(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		slow := c.nodes[1]
		slow.data.isSlow.Store(true)
		require.True(t, c.nodes[0].probeNamesake(c.newContext(), slow.self, newJoiningNode(12, slow.self.Name)))
	})
}
