package shipping

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// The previous release has no shipping service, and cannot load every checkpoint of this one.
func TestSourceSelectsNoPeerUntilTheUpgradeIsFinalized(t *testing.T) {
	placementCount := 0
	source := &Source{
		VersionGate: &version.Gate{},
		GetPlacement: func() ([]record.Range, []transport.NodeID) {
			placementCount++
			return []record.Range{record.FullRange}, nil
		},
	}
	require.ErrorIs(t, source.FetchCheckpoint(t.Context(), nil), builder.ErrNoCheckpointSource)
	require.Zero(t, placementCount)

	source.VersionGate.Raise(version.Current)
	require.ErrorIs(t, source.FetchCheckpoint(t.Context(), nil), builder.ErrNoCheckpointSource)
	require.Equal(t, 1, placementCount)
}
