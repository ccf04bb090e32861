package cluster

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/test/testtier"
)

func TestRecoveryCancelsRunningPurges(t *testing.T) {
	state := newTestState(t, 3)
	state.Purges = []metadata.Purge{{ID: 1, State: metadata.PurgeDone}, {ID: 2, State: metadata.PurgeRunning}}
	state.RecordRecovery(identity.Recover.PlanTransition(nil, metadata.ListNodeIDs(state.Nodes[1:]), 7), nil)
	require.Equal(t, []metadata.Purge{{ID: 1, State: metadata.PurgeDone}, {ID: 2, State: metadata.PurgeCanceling}}, state.Purges)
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

func TestRecoveryWaitsForASurvivorWhoseRaftHasStopped(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 5).initialize()
		c.waitUntilSettled()
		request := &lagboundv1.RecoverRequest{}
		for _, node := range c.nodes[2:] {
			node.crash()
			request.LostNodes = append(request.LostNodes, node.self.Name)
		}
		require.NoError(t, c.nodes[1].host.Close())
		_, err := c.nodes[0].Recover(c.newContext(), request)
		require.ErrorContains(t, err, c.nodes[1].self.Name+" did not")
	})
}

func TestRecoveryReachesASurvivorThatHasJustStarted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3)
		c.dialDelay = 100 * time.Millisecond
		c.initialize()
		request := &lagboundv1.RecoverRequest{LostNodes: []string{c.nodes[2].self.Name}}
		c.nodes[2].crash()
		c.nodes[1].crash()
		synctest.Wait()
		_, err := c.nodes[0].Recover(c.newContext(), request)
		require.ErrorContains(t, err, "nothing listens at "+c.nodes[1].self.PeerAddress)

		c.nodes[1].start()
		_, err = c.nodes[0].Recover(c.newContext(), request)
		require.ErrorContains(t, err, "every shard and the metadata have a live majority")
	})
}

// The lost nodes have applied more entries than the survivor, and the leader's update waits from before their loss.
func TestReportsFromBeforeARecoveryAreDiscarded(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3).initialize()
		c.waitUntilSettled()
		survivor := c.waitForLeader()
		lost := slices.DeleteFunc(slices.Clone(c.nodes), func(node *testNode) bool { return node == survivor })
		synctest.Wait()
		survivor.updateToken <- struct{}{}
		report, err := lost[0].data.GetReport(c.newContext(), nil)
		require.NoError(t, err)
		for _, replica := range report.Replicas {
			replica.Shard.AppliedIndex += 1000
		}
		lost[0].data.frozenReport.Store(report)
		time.Sleep(survivor.config.PollInterval)
		synctest.Wait()
		lost[0].crash()
		lost[1].crash()
		require.NoError(t, survivor.recoverWithout(lost[0].self.Name, lost[1].self.Name))
		<-survivor.updateToken
		time.Sleep(5 * survivor.config.PollInterval)
		for _, shard := range survivor.GetState().Shards {
			require.Equal(t, []transport.NodeID{survivor.self.ID}, shard.Members, "shard %d", shard.ID)
		}
	})
}
