package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedReplicaReportsAMissingLeaderBeforeItsComparison(t *testing.T) {
	var restarted Replica
	restarted.digest.needsComparison.Store(true)
	require.ErrorIs(t, restarted.checkContent(), errBehind)
	restarted.freshness.isConnected.Store(true)
	require.ErrorIs(t, restarted.checkContent(), errNotCompared)
}
