package host

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/replication/snapshot"
)

// In these tests, node 1 votes for racingCandidate while it receives a snapshot sent in racingSenderTerm.
const (
	racingSenderTerm = 5
	racingCandidate  = 3
)

var racingVoteTerms = map[string]uint64{"the sender's term": racingSenderTerm, "a later term": racingSenderTerm + 1}

func (c *cluster) stageEarlySnapshot() (snapshot.Header, StagedSnapshot) {
	state := fiveVoterState
	state.Index, state.Term = earlyEntry.Index, earlyEntry.Term
	return snapshot.Header{Group: testGroup, ReplicaID: 1, State: state, SenderTerm: racingSenderTerm}, stagedList{
		c.getProcess(1), testGroup, machineData{state, []string{"early"}},
	}
}

func (c *cluster) injectVoteRequest(candidate nodeID, term uint64) {
	c.injectMessage(candidate, term, raftpb.MsgVote, &raftpb.Message{Index: &earlyEntry.Index, LogTerm: &earlyEntry.Term})
}

// requireDurableVote checks that node 1 has the snapshot after a crash, and gives no second vote in term.
func (c *cluster) requireDurableVote(term uint64) {
	c.t.Helper()
	c.injectVoteRequest(racingCandidate+1, term)
	require.NoError(c.t, c.getProcess(1).host.log.Sync())
	c.crash(1)
	c.start(1)
	stored := c.getGroup(1).log.GetState()
	require.Equal(c.t, term, stored.Term)
	require.EqualValues(c.t, racingCandidate, stored.Vote)
	require.Equal(c.t, []string{"early"}, c.getProcess(1).getMachine().getData().Values)
}

func TestVoteOfAGroupStartedDuringInstallIsKept(t *testing.T) {
	for name, term := range racingVoteTerms {
		t.Run(name, func(t *testing.T) {
			c := startSnapshotPair(t)
			p := c.getProcess(1)
			defer failpoint.SetHook(func(name string) {
				if name == "host/before-install" && c.getGroup(1) == nil {
					c.createReplica(1, testGroup, fiveVoterState)
					require.EqualValues(t, racingSenderTerm, c.getGroup(1).GetStatus().Term)
					c.injectVoteRequest(racingCandidate, term)
				}
			})()
			require.NoError(t, p.host.deliverSnapshot(c.stageEarlySnapshot()))
			require.Equal(t, earlyEntry.Index, c.getGroup(1).GetStatus().AppliedIndex)
			c.requireDurableVote(term)
		})
	}
}

func TestVoteQueuedBeforeInstallIsKept(t *testing.T) {
	for name, term := range racingVoteTerms {
		t.Run(name, func(t *testing.T) {
			c := startSnapshotPair(t)
			c.createReplica(1, testGroup, fiveVoterState)
			p, g := c.getProcess(1), c.getGroup(1)
			p.logBlocker.block(errorfs.OpFileSyncData)
			c.injectVoteRequest(racingCandidate, racingSenderTerm-1)
			c.waitUntil("the log writer takes the earlier vote", func() bool { return g.log.GetState().Term == racingSenderTerm-1 })
			c.injectVoteRequest(racingCandidate, term)
			result := g.requestInstall(c.stageEarlySnapshot())
			c.waitUntil("Raft is suspended", func() bool { return g.getLastIndex() == 0 })
			p.logBlocker.resume()
			require.NoError(t, <-result)
			c.requireDurableVote(term)
		})
	}
}
