package recovery

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// newSurvivingReplica returns a replica of a group whose voters are on nodes 1 to 5.
func newSurvivingReplica(id uint64, keyRange record.Range, pendingShardIDs ...uint64) *peerpb.SurvivingReplica {
	info := &peerpb.ShardInfo{Id: id, Range: peerpb.NewRange(keyRange)}
	for node := uint64(1); node <= 5; node++ {
		info.Members = append(info.Members, &peerpb.Member{Node: node, ReplicaId: node})
	}
	return &peerpb.SurvivingReplica{Shard: info, AppliedRange: info.Range, PendingShardIds: pendingShardIDs}
}

// planRecovery gives node i+1 the replicas in replicasByNode[i]. The other nodes are lost.
func planRecovery(
	t *testing.T, shards []metadata.Shard, replicasByNode ...[]*peerpb.SurvivingReplica,
) (*recoveryPlan, error) {
	state, err := metadata.EncodeState(&metadata.State{
		Version: 1, ClusterID: 1, Schema: &record.Schema{}, ReplicaCount: 5, Shards: shards,
	})
	require.NoError(t, err)
	responses := map[transport.NodeID]*peerpb.InspectSurvivorResponse{}
	for i, replicas := range replicasByNode {
		responses[transport.NodeID(i+1)] = &peerpb.InspectSurvivorResponse{State: state.Data, Replicas: replicas, ListsFields: true}
	}
	return newRecoveryPlan(responses, nil)
}

func TestJointConfigurationIsLostWithEitherMajority(t *testing.T) {
	replica := newSurvivingReplica(1, record.FullRange)
	replicas := []survivingReplica{{1, replica}, {2, replica}, {3, replica}}
	require.True(t, hasUsableMajority(replicas))
	for _, member := range replica.Shard.Members[:2] {
		member.Transition = uint32(membership.Outgoing)
	}
	require.False(t, hasUsableMajority(replicas))
}

func TestRecoveryPrefersTheLaterTermToTheLongerLog(t *testing.T) {
	longer, later := newSurvivingReplica(1, record.FullRange), newSurvivingReplica(1, record.FullRange)
	longer.LastTerm, longer.LastIndex, later.LastTerm, later.LastIndex = 2, 90, 3, 50
	plan, err := planRecovery(t, []metadata.Shard{{ID: 1, Range: record.FullRange}},
		[]*peerpb.SurvivingReplica{newSurvivingReplica(0, record.Range{}), longer}, []*peerpb.SurvivingReplica{later})
	require.NoError(t, err)
	require.Equal(t, []uint64{1}, plan.shardIDs)
	require.True(t, plan.isMetadataLost)
	require.EqualValues(t, 2, plan.replicas[1][0].node)
}

func TestRecoveryRequiresOneShardForEveryKey(t *testing.T) {
	halves, metadataReplica := record.FullRange.Divide(2), newSurvivingReplica(0, record.Range{})
	whole, reserved := []metadata.Shard{{ID: 1, Range: record.FullRange}}, []metadata.Shard{
		{ID: 1, Range: record.FullRange, SplitID: 2},
	}
	split := []metadata.Shard{{ID: 1, Range: halves[0]}, {ID: 2, Range: halves[1]}}
	checkPlan := func(shards []metadata.Shard, replicas ...*peerpb.SurvivingReplica) error {
		_, err := planRecovery(t, shards, replicas)
		return err
	}
	unsplit, splitting := newSurvivingReplica(1, record.FullRange), newSurvivingReplica(1, halves[0], 2)
	require.NoError(t, checkPlan(reserved, metadataReplica, unsplit))
	require.NoError(t, checkPlan(reserved, metadataReplica, splitting))
	require.NoError(t, checkPlan(split, metadataReplica, splitting))
	require.ErrorContains(t, checkPlan(whole, unsplit), "no replica of the metadata group")
	require.ErrorContains(t, checkPlan(whole, metadataReplica), "no replica of shard 1")
	require.ErrorContains(t, checkPlan(whole, metadataReplica, splitting), "a split of shard 1 was lost")
}

func describePlannedExtractions(plan *recoveryPlan) (descriptions []string) {
	for _, planned := range plan.extractions {
		keptIDs := []uint64{}
		if !planned.discardsParent {
			keptIDs = append(keptIDs, planned.parent.ID)
		}
		for _, child := range planned.children {
			keptIDs = append(keptIDs, child.ID)
		}
		descriptions = append(descriptions,
			fmt.Sprintf("node %d: %d to %v", uint64(planned.source.node), planned.parent.ID, keptIDs))
	}
	return descriptions
}

func TestRecoveryTakesEachKeyRangeFromItsMostRecentSurvivor(t *testing.T) {
	lower, upper := record.FullRange.Divide(2)[0], record.FullRange.Divide(2)[1]
	quarters := append(lower.Divide(2), upper.Divide(2)...)
	shards := []metadata.Shard{
		{ID: 1, Range: quarters[0]}, {ID: 3, Range: quarters[1]}, {ID: 2, Range: quarters[2]}, {ID: 4, Range: quarters[3]},
	}
	metadataReplica, unsplit := newSurvivingReplica(0, record.Range{}), newSurvivingReplica(1, record.FullRange)
	laterParent, splitting := newSurvivingReplica(1, lower), newSurvivingReplica(1, lower, 2)
	laterParent.LastIndex, splitting.AppliedRange = 90, unsplit.AppliedRange
	for name, test := range map[string]struct {
		first, second *peerpb.SurvivingReplica
		expected      []string
	}{
		"no other survivor": {unsplit, metadataReplica, []string{"node 1: 1 to [1 3 2 4]"}},
		"grandchild":        {unsplit, newSurvivingReplica(4, quarters[3]), []string{"node 1: 1 to [1 3 2]"}},
		"unsplit child":     {unsplit, newSurvivingReplica(2, upper), []string{"node 1: 1 to [1 3]", "node 2: 2 to [2 4]"}},
		"later parent":      {unsplit, laterParent, []string{"node 1: 1 to [2 4]", "node 2: 1 to [1 3]"}},
		"equal parent":      {unsplit, unsplit, []string{"node 2: 1 to []", "node 1: 1 to [1 3 2 4]"}},
		"unapplied split":   {splitting, metadataReplica, []string{"node 1: 1 to [1 3 4]"}},
	} {
		plan, err := planRecovery(t, shards,
			[]*peerpb.SurvivingReplica{metadataReplica, test.first}, []*peerpb.SurvivingReplica{test.second})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, describePlannedExtractions(plan), name)
	}

	diverged := newSurvivingReplica(4, quarters[3])
	diverged.LogOnly = true
	_, err := planRecovery(t, shards, []*peerpb.SurvivingReplica{metadataReplica, unsplit}, []*peerpb.SurvivingReplica{diverged})
	require.ErrorContains(t, err, "no replica of shard 4", "its log does not continue the ancestor's records")
}

// An interrupted recovery has made node 1 the parent's only voter. It has not banned a node that was lost since.
func TestRecoveryRepeatsTheMissedSplitOfARecoveredParent(t *testing.T) {
	halves, recovered := record.FullRange.Divide(2), newSurvivingReplica(1, record.FullRange)
	recovered.Shard.Members = recovered.Shard.Members[:1]
	plan, err := planRecovery(t, []metadata.Shard{{ID: 1, Range: halves[0]}, {ID: 2, Range: halves[1]}},
		[]*peerpb.SurvivingReplica{newSurvivingReplica(0, record.Range{}), recovered})
	require.NoError(t, err)
	require.Empty(t, plan.shardIDs)
	require.Equal(t, []string{"node 1: 1 to [1 2]"}, describePlannedExtractions(plan))
}

// Node 1 was down while the shard moved from nodes 1 to 3, which all survive, to the lost nodes 4 to 6.
func TestRecoveryContinuesAReplicaThatMissedAMove(t *testing.T) {
	outdated := newSurvivingReplica(1, record.FullRange)
	outdated.Shard.Members, outdated.Shard.AppliedIndex = outdated.Shard.Members[:3], 50
	listLostShards := func(shards ...metadata.Shard) []uint64 {
		shards[0].Members = []transport.NodeID{4, 5, 6}
		plan, err := planRecovery(t, shards, []*peerpb.SurvivingReplica{newSurvivingReplica(0, record.Range{}), outdated}, nil, nil)
		require.NoError(t, err)
		return plan.shardIDs
	}
	halves := record.FullRange.Divide(2)
	require.Equal(t, []uint64{1}, listLostShards(metadata.Shard{ID: 1, Range: record.FullRange, ObservedIndex: 90}))
	require.Equal(t, []uint64{1},
		listLostShards(metadata.Shard{ID: 1, Range: halves[0], ObservedIndex: 90}, metadata.Shard{ID: 2, Range: halves[1]}))
	require.Empty(t, listLostShards(metadata.Shard{ID: 1, Range: record.FullRange, ObservedIndex: 40}),
		"the metadata's voters are the older ones")
}

func TestRecoveryUsesOnlyTheLogOfADivergedReplica(t *testing.T) {
	halves, metadataReplica := record.FullRange.Divide(2), newSurvivingReplica(0, record.Range{})
	intact := newSurvivingReplica(1, record.FullRange)
	diverged, divergedChild := newSurvivingReplica(1, halves[0]), newSurvivingReplica(2, halves[1])
	diverged.LogOnly, divergedChild.LogOnly = true, true
	intact.LastIndex, diverged.FirstIndex, diverged.LastIndex = 50, 51, 90
	shards := []metadata.Shard{{ID: 1, Range: halves[0]}, {ID: 2, Range: halves[1]}}
	replicasByNode := [][]*peerpb.SurvivingReplica{{metadataReplica, diverged, divergedChild}, {intact}}

	plan, err := planRecovery(t, shards, replicasByNode...)
	require.NoError(t, err, "the copied log holds the split")
	require.EqualValues(t, 2, plan.replicas[1][0].node)
	require.EqualValues(t, 1, plan.logSources[1].node)

	_, err = planRecovery(t, shards, replicasByNode[0])
	require.ErrorContains(t, err, "no replica of shard 1")
	diverged.FirstIndex++
	_, err = planRecovery(t, shards, replicasByNode...)
	require.ErrorContains(t, err, "its log no longer holds them")
}

// A leader of term 4 has committed an entry of term 2, in place of the one of term 3.
func TestRecoveryPrefersACommittedEntryToALaterTerm(t *testing.T) {
	committed, later := newSurvivingReplica(1, record.FullRange), newSurvivingReplica(1, record.FullRange)
	committed.LastTerm, committed.LastIndex, committed.CommitIndex = 2, 50, 50
	later.LastTerm, later.LastIndex, later.CommitIndex = 3, 50, 49
	committed.LastIndexByTerm, later.LastIndexByTerm = map[uint64]uint64{2: 50}, map[uint64]uint64{2: 49, 3: 50}
	findSource := func() transport.NodeID {
		plan, err := planRecovery(t, []metadata.Shard{{ID: 1, Range: record.FullRange}},
			[]*peerpb.SurvivingReplica{newSurvivingReplica(0, record.Range{}), committed}, []*peerpb.SurvivingReplica{later})
		require.NoError(t, err)
		return plan.logSources[1].node
	}
	require.EqualValues(t, 1, findSource())
	later.LastIndex, later.LastIndexByTerm = 51, map[uint64]uint64{2: 50, 3: 51}
	require.EqualValues(t, 2, findSource())
}
