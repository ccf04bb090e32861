package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneOutdatedNodeLimitsTheEntryVersion(t *testing.T) {
	state := State{Nodes: []Node{{EntryVersion: 3}, {}, {EntryVersion: 4}}}
	require.EqualValues(t, 2, state.GetEntryVersionLimit())
	state.Nodes[1].EntryVersion = 3
	require.EqualValues(t, 3, state.GetEntryVersionLimit())
}
