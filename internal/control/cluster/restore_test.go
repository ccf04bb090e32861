package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestAbandonedReservationIsReleased(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		_, err := c.nodes[0].Update(c.newContext(), func(state *metadata.State) error {
			state.Restore = metadata.Restore{BackupID: "b1", Unconfirmed: true}
			return nil
		})
		require.NoError(t, err)
		c.nodes[0].crash()
		c.waitUntil(func(t *assert.CollectT) {
			state, err := c.nodes[1].Refresh(c.newContext())
			require.NoError(t, err)
			require.NoError(t, state.CheckWritable())
		})
	})
}
