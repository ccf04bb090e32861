package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecoveryCancelsRunningPurges(t *testing.T) {
	state := newTestState(t, 3)
	state.Purges = []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeRunning}}
	state.recordRecovery(listNodeIDs(state.Nodes[1:]), nil)
	require.Equal(t, []Purge{{ID: 1, State: PurgeDone}, {ID: 2, State: PurgeCanceling}}, state.Purges)
}
