package dataservice

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/lineage"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
	"github.com/lagbound/lagbound/internal/replication/wal"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// startFixtureAtBranch returns a leader whose next entry begins a branch.
func startFixtureAtBranch(t *testing.T) *splitFixture {
	f := startSplitFixture(t)
	group := f.host.GetGroup(parentID)
	last := wal.EntryID{Index: f.replica.GetState().AppliedIndex, Term: group.GetStatus().Term}
	command := statemachine.EncodeEntry(statemachine.Header{}, []statemachine.Command{&statemachine.Recovery{}})
	_, err := group.ForceMembership(last, []transport.NodeID{localNode}, command)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		status := f.replica.GetRaftStatus()
		return status.IsLeader && status.Term >= lineage.BranchTermGap
	}, waitTimeout, time.Millisecond)
	return f
}

func TestBranchWaitsForTheEntryVersionThatRecordsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := allowEntries(startFixtureAtBranch(t), statemachine.RecoveryVersion)
		_, failure := f.replica.Propose(newPutCommand(t), false).Wait(t.Context())
		require.NotNil(t, failure)
		require.Contains(t, failure.Message, "for every node to record log entry version 4")
		_, failure = allowWrites(f).replica.Propose(newPutCommand(t), false).Wait(t.Context())
		require.Nil(t, failure)
		require.Len(t, f.replica.GetState().Branches, 1)
	})
}

func TestBranchStopsWaitingForANodeThatRecordsNoEntryVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := allowEntries(startFixtureAtBranch(t), 0)
		time.Sleep(10 * time.Second)
		_, failure := allowEntries(f, 0).replica.Propose(newPutCommand(t), false).Wait(t.Context())
		require.Nil(t, failure)
	})
}

// An earlier entry would make the shard of a new cluster skip versions, as after an upgrade.
func TestRecordedVersion4NeedsNoPoll(t *testing.T) {
	f := startSplitFixture(t)
	for recorded, expected := range map[uint32]uint32{statemachine.RecoveryVersion: 0, statemachine.Version4: statemachine.Version4} {
		f.service.data.Load().GetRecordedEntryVersion = func(transport.NodeID) uint32 { return recorded }
		require.Equal(t, expected, newReportExchange(f.service).getEntryVersion(otherNode, &peerReport{}))
	}
}

func TestOnlyRecordedVersion4OverridesAnEarlierReport(t *testing.T) {
	f := startSplitFixture(t)
	peer := &peerReport{wasPolled: true, report: peerpb.NewIndexedReport(&peerpb.NodeReport{
		Replicas: []*peerpb.ReplicaReport{{EntryVersion: statemachine.BaselineVersion}},
	})}
	for recorded, expected := range map[uint32]uint32{
		statemachine.RecoveryVersion: statemachine.BaselineVersion, statemachine.Version4: statemachine.Version4,
	} {
		f.service.data.Load().GetRecordedEntryVersion = func(transport.NodeID) uint32 { return recorded }
		require.Equal(t, expected, newReportExchange(f.service).getEntryVersion(otherNode, peer))
	}
}
