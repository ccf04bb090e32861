package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

func TestResumeNamesOnlyAbsentNodes(t *testing.T) {
	state := &State{Nodes: []Node{{ID: 1, Name: "n1"}, {ID: 2, Name: "n2"}, {ID: 3, Name: "n3"}, {ID: 4, Name: "n4"}}}
	reports := map[transport.NodeID]*peerpb.NodeReport{
		1: {AwaitedVoters: []uint64{2, 3, 4}},
		2: {AwaitedVoters: []uint64{3}, RunningVoters: []uint64{3}},
	}
	warnings := state.ListWaitWarnings(reports)
	require.Regexp(t, "^node n1 waits for n2, n3, n4 .*; bring back n4 .*`lagbound resume --without n4`$", warnings[0])
	require.Contains(t, warnings[1], "node n2 waits for n3 ")
	require.NotContains(t, warnings[1], "resume")
}
