package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newReportedShard returns three nodes that report shard 1, which node 1 leads.
func newReportedShard() (*metadata.State, map[transport.NodeID]*peerpb.NodeReport) {
	ids := []transport.NodeID{1, 2, 3}
	state := &metadata.State{ReplicaCount: 3, Shards: []metadata.Shard{{ID: 1, Members: ids, Target: ids}}}
	reports := map[transport.NodeID]*peerpb.NodeReport{}
	for _, id := range ids {
		state.Nodes = append(state.Nodes, metadata.Node{ID: id, Name: id.String()})
		reports[id] = &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{{Shard: &peerpb.ShardInfo{Id: 1, Leader: 1}}}}
	}
	return state.Clone(), reports
}

func TestFencedAndDivergedReplicasAreNotLive(t *testing.T) {
	state, reports := newReportedShard()
	require.Empty(t, metadata.NewModel(state, reports, nil).GetWarnings())
	reports[3].Replicas[0].Diverged = true
	require.Regexp(t, "under-replicated", metadata.NewModel(state, reports, nil).GetWarnings())
	reports[3].Replicas[0].Diverged, reports[3].FencedGroups = false, []uint64{1}
	require.Regexp(t, "under-replicated", metadata.NewModel(state, reports, nil).GetWarnings())
	reports[2].FencedGroups = []uint64{1}
	require.Regexp(t, "without a live majority", metadata.NewModel(state, reports, nil).GetWarnings())
}

func TestMembershipOfAFencedReplicaIsNotRecorded(t *testing.T) {
	state, reports := newReportedShard()
	reports[3].FencedGroups = []uint64{1}
	reports[3].Replicas[0].Shard = &peerpb.ShardInfo{Id: 1, AppliedIndex: 99, Members: []*peerpb.Member{{Node: 3}}}
	state.ObserveReplicas(metadata.GroupReplicas(reports))
	require.Len(t, state.Shards[0].Members, 3)
}

func TestEmptyNodeDoesNotRelyOnAFencedReplica(t *testing.T) {
	state, reports := newReportedShard()
	delete(reports, 3)
	reports[2].FencedGroups = []uint64{1}
	err := state.AdmitNode(newJoiningNode(13, state.Nodes[2].Name), 3, state.ListUnavailablePeers(3, reports))
	require.ErrorContains(t, err, "1 live replicas of 3")
}

func TestEmptyNodeDoesNotRelyOnAnUnconfirmedCopy(t *testing.T) {
	state, reports := newReportedShard()
	delete(reports, 3)
	admitEmptyNode := func() error {
		return state.Clone().AdmitNode(newJoiningNode(13, state.Nodes[2].Name), 3, state.ListUnavailablePeers(3, reports))
	}
	require.NoError(t, admitEmptyNode())
	reports[2].AwaitedVoters = []uint64{3}
	require.ErrorContains(t, admitEmptyNode(), "1 live replicas of 3")
}

func newJoiningNode(id transport.NodeID, name string) metadata.Node {
	return metadata.Node{ID: id, Name: name, BuildVersion: version.Current}
}
