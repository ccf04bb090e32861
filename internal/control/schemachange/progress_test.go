package schemachange

import (
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestFieldNeedsTheCheckpointsOfAMajorityOfEachShard(t *testing.T) {
	const field = 1 << 3
	state := &metadata.State{
		Schema: &record.Schema{Building: field},
		Shards: []metadata.Shard{{Members: []transport.NodeID{1, 2, 3}}, {Members: []transport.NodeID{2, 3, 4}}},
	}
	saved, unsaved := &peerpb.GetProgressResponse{CompleteFields: field}, &peerpb.GetProgressResponse{UnsavedFields: field}
	for name, test := range map[string]struct {
		collected reports
		expected  record.FieldSet
	}{
		"all checkpoints":            {reports{1: saved, 2: saved, 3: saved, 4: saved}, field},
		"one blocked checkpoint":     {reports{1: saved, 2: unsaved, 3: saved, 4: saved}, field},
		"one silent node":            {reports{1: saved, 3: saved, 4: saved}, field},
		"a minority of one shard":    {reports{1: saved, 2: saved, 3: unsaved, 4: unsaved}, 0},
		"a silent and a blocked one": {reports{1: saved, 2: saved, 3: unsaved}, 0},
		"a running backfill":         {reports{1: saved, 2: saved, 3: saved, 4: {}}, 0},
	} {
		require.Equal(t, test.expected, test.collected.findCompleteFields(state), name)
	}
}

func TestOnlyAnUpgradedOrGuardedTextIndexWaitsForASilentNode(t *testing.T) {
	schema := &record.Schema{}
	require.NoError(t, schema.AddField("title", "text"))
	require.NoError(t, textschema.InitializeIndex(schema, version.Previous))
	state := &metadata.State{
		Schema: schema, Nodes: []metadata.Node{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}},
		Shards: []metadata.Shard{{Members: []transport.NodeID{1, 2, 3}}},
	}
	var rebuildingID transport.NodeID
	isComplete := func(ids ...transport.NodeID) bool {
		collected := reports{}
		for _, id := range ids {
			collected[id] = &peerpb.GetProgressResponse{
				CompleteComponents: []uint32{uint32(schema.Text.NextIndex.ID)}, HasUnindexedReplicas: id == rebuildingID,
			}
		}
		return len(collected.findCompleteComponents(state)) > 0
	}
	state.ClusterVersion = version.Current
	planTextUpgrade(state)
	require.False(t, isComplete(1, 2, 4))
	require.True(t, isComplete(1, 2, 3), "node 4 has no replica")
	rebuildingID = 3
	require.False(t, isComplete(1, 2, 3), "node 3 has yet to index a replica")
	rebuildingID, state.Shards[0].Target = 0, []transport.NodeID{1, 2, 4}
	require.False(t, isComplete(1, 2, 3, 4), "node 4 has yet to receive a replica")

	schema.Fields[0].Weight = 3
	textschema.PlanIndex(schema, version.Current)
	require.True(t, isComplete(1, 2), "a new weight needs only a majority")
	schema.Fields[0].Weight, schema.Text.Language = 0, "en"
	textschema.PlanIndex(schema, version.Current)
	require.True(t, isComplete(1, 2), "a new language needs only a majority")

	require.Equal(t, state.GuardedTextIndex, reports{3: {}}.findSuspendedText(state))
	state.GuardedTextIndex = reports{3: {BlockedReason: "no memory"}}.findSuspendedText(state)
	require.False(t, isComplete(1, 2, 4), "node 3 has suspended the index")
	state.Shards[0].Target = nil
	require.False(t, isComplete(1, 2))
	require.True(t, isComplete(1, 2, 3))

	schema.CompleteComponent(schema.Text.NextIndex.ID)
	schema.Text.Language = "es" // As after the restore of an unfinished change of the language.
	planTextUpgrade(state)
	require.False(t, isComplete(1, 2))
}

func TestReplacedNodesAreNotAskedForTheirFreeMemory(t *testing.T) {
	state := &metadata.State{
		Shards: []metadata.Shard{{Members: []transport.NodeID{4, 5, 6}, Target: []transport.NodeID{5, 6, 7}}},
	}
	for id := range transport.NodeID(8) {
		state.Nodes = append(state.Nodes, metadata.Node{ID: id + 1})
	}
	require.Equal(t, []transport.NodeID{4, 5, 6, 7}, metadata.ListNodeIDs(listNodesWithReplicas(state)))
}

func TestOnlyTheFieldsOfTheAnsweringTextIndexAreRebuilding(t *testing.T) {
	schema := &record.Schema{}
	require.NoError(t, schema.AddField("title", "text"))
	schema.InitializeTextIndex()
	require.NoError(t, schema.AddField("body", "text"))
	schema.PlanTextIndex()
	indexes, _ := (&Manager{}).DescribeIndexes(t.Context(), &metadata.State{Schema: schema})
	require.True(t, indexes[0].Rebuilding)
	require.False(t, indexes[1].Rebuilding)
}

// H1140: the backup command of release 0.6.0 omits the index of a field whose state is building.
func TestTextIndexStaysReadyOnlyWhileItsAnalyzerIsUpgraded(t *testing.T) {
	for language, expected := range map[string]lagboundv1.IndexState{
		"": lagboundv1.IndexState_INDEX_STATE_READY, "en": lagboundv1.IndexState_INDEX_STATE_BUILDING,
	} {
		schema := &record.Schema{}
		require.NoError(t, schema.AddField("title", "text"))
		schema.InitializeTextIndex()
		schema.Text.Language = language
		textschema.PlanUpgrade(schema, version.Current)
		indexes, _ := (&Manager{}).DescribeIndexes(t.Context(), &metadata.State{Schema: schema})
		require.Equal(t, expected, indexes[0].State, "language %q", language)
		require.True(t, indexes[0].Rebuilding)
	}
}
