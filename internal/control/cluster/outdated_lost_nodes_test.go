package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOnlyItsRecipientAdoptsARetirementState(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		recipient, other := c.nodes[0], c.nodes[1]
		committed := other.GetState()
		encoded, err := encodeState(newRetirementState(committed, recipient.self.ID))
		require.NoError(t, err)
		require.ErrorContains(t, other.adoptState(encoded), "does not list node")
		require.Equal(t, committed, other.GetState())
		require.Empty(t, other.failures)
		require.NoError(t, recipient.adoptState(encoded))
		require.ErrorIs(t, recipient.waitForFailure(), ErrRetired)
	})
}
