package cluster

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
)

func TestRecoveryCancelsRunningPurges(t *testing.T) {
	state := newTestState(t, 3)
	state.Purges = []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeRunning}}
	state.recordRecovery(identity.Recover.PlanTransition(nil, listNodeIDs(state.Nodes[1:]), 7), nil)
	require.Equal(t, []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeCanceling}}, state.Purges)
}

func TestRecoveryThatAnEarlierAttemptOvertakesIsRetryable(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.crashAll()
		survivor := c.nodes[0].start()
		attempt, err := survivor.newRecovery(identity.Recover, []string{"n2", "n3"})
		require.NoError(t, err)
		require.NoError(t, attempt.locateSurvivors(c.newContext()))
		require.NoError(t, survivor.recoverWithout("n2", "n3"))
		_, err = attempt.inspectSurvivors(c.newContext())
		requireCode(t, err, apierror.Unavailable, "repeat it")
	})
}
