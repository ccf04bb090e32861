package schemachange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestRepeatedAddIsCountedBeforeTheFinalization(t *testing.T) {
	state := &metadata.State{ClusterVersion: version.Previous, Schema: &record.Schema{Dropped: record.NewFieldSet(1)}}
	startFieldBuild(state, 2)
	require.Empty(t, state.Schema.AddCounts)
	startFieldBuild(state, 1)
	require.Equal(t, map[record.FieldID]uint32{1: 1}, state.Schema.AddCounts)
	require.Zero(t, state.Schema.Dropped)
}
