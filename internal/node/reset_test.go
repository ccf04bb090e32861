package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/safefile"
	clusteridentity "github.com/lagbound/lagbound/internal/control/cluster/identity"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// writeMemberData creates the current data of node 7, and returns a state of its cluster that has replaced it.
func writeMemberData(t *testing.T, d *dataDirectory) *metadata.State {
	for _, name := range []string{storeName, clusterName} {
		require.NoError(t, d.fs.MkdirAll(d.getPath(name), 0o755))
	}
	state, err := metadata.EncodeState(&metadata.State{
		Version: 1, ClusterID: 1, Schema: &record.Schema{}, ReplicaCount: 3, Shards: []metadata.Shard{{Range: record.FullRange}},
	})
	require.NoError(t, err)
	content, err := proto.Marshal(&peerpb.LocalCopy{State: state.Data})
	require.NoError(t, err)
	format := safefile.Format{Name: "cluster-state", Version: 1}
	require.NoError(t, safefile.WriteBytes(d.fs, d.fs.PathJoin(d.getPath(clusterName), format.Name), format, content))
	require.NoError(t, safefile.WriteBytes(d.fs, d.getPath(identityName), identityFormat, []byte(`{"name":"n1","node_id":7}`)))
	state.RetiredNodes = []transport.NodeID{7}
	return state.State
}

func TestOnlyItsOwnIncarnationPrunesRetiredDataAndNonePrunesResetData(t *testing.T) {
	d := &dataDirectory{fs: vfs.NewMem(), root: "/data"}
	state := writeMemberData(t, d)
	require.NoError(t, d.fs.Rename("/data/current", "/data/retired-20000101T000000.000"))
	former, err := d.readFormerMembership("")
	require.NoError(t, err)
	require.Equal(t, &metadata.FormerMembership{NodeID: 7, IncarnationID: 1}, former)
	writeMemberData(t, d)
	resetPath, err := Reset(d.fs, d.root)
	require.NoError(t, err)
	former, err = d.readFormerMembership("")
	require.NoError(t, err)
	require.Nil(t, former, "a node that was reset would join its former members")

	forked := state.Clone()
	forked.Incarnations = []clusteridentity.Incarnation{{ID: 2}}
	require.NoError(t, d.pruneRetired(forked))
	require.True(t, d.hasRetiredStore(nil))
	require.NoError(t, d.pruneRetired(state))
	require.False(t, d.hasRetiredStore(nil))
	_, err = d.fs.Stat(d.fs.PathJoin(resetPath, storeName))
	require.NoError(t, err)

	require.NoError(t, d.fs.RemoveAll(resetPath))
	former, err = d.readFormerMembership("")
	require.NoError(t, err)
	require.Nil(t, former, "the deletion of its data would undo the reset")
}
