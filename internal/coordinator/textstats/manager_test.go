package textstats

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestProducerCandidatesAlternateBetweenZones(t *testing.T) {
	var members []metadata.Node
	for i := range 30 {
		members = append(members, metadata.Node{ID: transport.NodeID(i), Zone: string(rune('a' + i/10))})
	}
	require.Equal(t, []transport.NodeID{0, 10, 20, 1, 11, 21, 2, 12}, metadata.ListNodeIDs(listProducerCandidates(members)))
}
