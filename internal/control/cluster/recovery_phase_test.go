package cluster

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestRecoveryCancelsRunningPurges(t *testing.T) {
	state := newTestState(t, 3)
	state.Purges = []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeRunning}}
	state.recordRecovery(identity.Recover.PlanTransition(nil, listNodeIDs(state.Nodes[1:]), 7), nil)
	require.Equal(t, []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeCanceling}}, state.Purges)
}

func TestRecoveryThatAnotherAttemptOvertakesIsRetryable(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	// Each step before the forced changes needs a connection, so the delays cover every interleaving of those steps.
	for step := range 10 {
		synctest.Test(t, func(t *testing.T) {
			c, lostNames := startClusterOfFive(t), []string{"n3", "n4", "n5"}
			c.crashAll()
			c.dialDelay = 10 * time.Millisecond
			survivors := []*testNode{c.nodes[0].start(), c.nodes[1].start()}
			concurrent.RunParallel(len(survivors), func(i int) {
				time.Sleep(time.Duration(i*step) * c.dialDelay / 2)
				if err := survivors[i].recoverWithout(lostNames...); err != nil {
					assert.Regexp(t, "^(UNAVAILABLE|OUTCOME_UNKNOWN).*repeat", err.Error(), "step %d", step)
				}
			})
			require.NoError(t, survivors[step%2].recoverWithout(lostNames...), "step %d", step)
			c.waitUntilRecorded()
			c.requireUndisturbed()
		})
	}
}
