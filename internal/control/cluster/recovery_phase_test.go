package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestRecoveryCancelsRunningPurges(t *testing.T) {
	state := newTestState(t, 3)
	state.Purges = []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeRunning}}
	state.recordRecovery(listNodeIDs(state.Nodes[1:]), nil)
	require.Equal(t, []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeCanceling}}, state.Purges)
}

func TestNodeThatRecoveredMetadataLacksIsRetired(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		recovered, joined := c.waitUntilSettled().Clone(), c.addNode().start()
		c.waitUntilSettled()
		recovered.Version += recoveryVersionGap
		encoded, err := encodeState(recovered)
		require.NoError(t, err)
		require.ErrorContains(t, joined.adoptState(encoded), "does not list node")

		recovered.RecoveredVersion = recovered.Version
		encoded, err = encodeState(recovered)
		require.NoError(t, err)
		require.ErrorIs(t, joined.adoptState(encoded), replica.ErrStaleDisk)
		require.ErrorIs(t, joined.waitForFailure(), replica.ErrStaleDisk)
		require.False(t, recovered.WasReplaced(joined.self.ID), "its data must be kept")
	})
}

func TestRecoveryThatAnEarlierAttemptOvertakesIsRetryable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		survivor, lost := c.nodes[0], c.nodes[2]
		lost.crash()
		attempt, err := survivor.newRecovery([]string{lost.self.Name})
		require.NoError(t, err)
		survivor.recordLoss(lost.self)
		_, err = attempt.inspectSurvivors(c.newContext())
		requireCode(t, err, apierror.Unavailable, "repeat it")
	})
}
