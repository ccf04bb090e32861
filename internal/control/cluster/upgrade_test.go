package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

func TestOneOutdatedNodeLimitsTheEntryVersion(t *testing.T) {
	state := State{Nodes: []Node{{EntryVersion: 3}, {}, {EntryVersion: 4}}}
	require.EqualValues(t, 2, state.GetEntryVersionLimit())
	state.Nodes[1].EntryVersion = 3
	require.EqualValues(t, 3, state.GetEntryVersionLimit())
}

func TestVersion4NeedsEveryNodeAndKeepsTheFeaturesOfVersion3(t *testing.T) {
	state := State{Nodes: []Node{{Name: "new", EntryVersion: 4}, {Name: "old", EntryVersion: 3}}}
	require.False(t, state.IsUpgraded(statemachine.Version4))
	require.ErrorContains(t, state.CheckUpgraded("tests", statemachine.Version4),
		"a release after 0.4.0: the cluster has recorded no upgrade of old")
	require.NoError(t, state.CheckFilterSupport(record.Filter{{Field: record.KeyField}}))
	require.NoError(t, state.checkNotOutdated(Node{EntryVersion: 3}))

	state.Nodes[1].EntryVersion = 4
	require.True(t, state.IsUpgraded(statemachine.Version4))
	require.NoError(t, state.CheckUpgraded("tests", statemachine.Version4))
	require.ErrorContains(t, state.checkNotOutdated(Node{EntryVersion: 3}), "runs an earlier release")
}

func TestListsAndNewFiltersNeedEveryNodeUpgraded(t *testing.T) {
	state, filter := newTestState(t, 3), record.Filter{{Field: record.KeyField}}
	for i := range state.Nodes {
		state.Nodes[i].EntryVersion = uint32(3 * min(i, 1))
	}
	require.NoError(t, state.CheckFilterSupport(record.Filter{{HasIn: true}}))
	require.ErrorContains(t, state.CheckFilterSupport(filter), "no upgrade of "+state.Nodes[0].Name)
	require.NoError(t, state.Schema.AddField("sizes", "keyword_list"))
	_, err := encodeState(state)
	require.ErrorContains(t, err, "keyword_list fields need every node")

	state.Nodes[0].EntryVersion = 3
	require.NoError(t, state.CheckFilterSupport(filter))
	encoded, err := encodeState(state)
	require.NoError(t, err)
	decoded, err := decodeState(encoded.data)
	require.NoError(t, err)
	require.Equal(t, state.Schema, decoded.Schema)
}
