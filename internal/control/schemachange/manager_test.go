package schemachange

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

// fakeCluster applies each update to state.
type fakeCluster struct {
	Cluster
	state *metadata.State
}

func (c fakeCluster) Update(_ context.Context, change func(*metadata.State) error) (*metadata.State, error) {
	return c.state, change(c.state)
}

func TestRepeatedAddIsCountedBeforeTheFinalization(t *testing.T) {
	state := &metadata.State{ClusterVersion: version.Previous, Schema: &record.Schema{Dropped: record.NewFieldSet(1)}}
	startFieldBuild(state, 2)
	require.Empty(t, state.Schema.AddCounts)
	startFieldBuild(state, 1)
	require.Equal(t, map[record.FieldID]uint32{1: 1}, state.Schema.AddCounts)
	require.Zero(t, state.Schema.Dropped)
}

func TestReplacementInheritsTheGuardOfTheOneThatItSupersedes(t *testing.T) {
	for _, isGuarded := range []bool{false, true} {
		schema := &record.Schema{}
		require.NoError(t, schema.AddField("title", "text"))
		require.NoError(t, schema.AddField("note", "text"))
		require.NoError(t, textschema.InitializeIndex(schema, version.Previous))
		state := &metadata.State{ClusterVersion: version.Current, Schema: schema}
		if planTextUpgrade(state); !isGuarded {
			state.GuardedTextIndex = 0
		}
		supersededID := schema.Text.NextIndex.ID
		require.NoError(t, (&Manager{cluster: fakeCluster{state: state}}).DropIndex(t.Context(), "title"))
		require.NotEqual(t, supersededID, schema.Text.NextIndex.ID)
		require.Equal(t, isGuarded, state.GuardedTextIndex == schema.Text.NextIndex.ID)
	}
}
