package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestWarningNamesTheDivergedReplica(t *testing.T) {
	warnings := listNodeWarnings("n2", &peerpb.NodeReport{Replicas: []*peerpb.ReplicaReport{
		{Shard: &peerpb.ShardInfo{Id: 1}}, {Shard: &peerpb.ShardInfo{Id: 2}, Diverged: true},
	}})
	require.Len(t, warnings, 1)
	require.Contains(t, warnings[0], "shard 2 on n2 differs from the majority")
}
