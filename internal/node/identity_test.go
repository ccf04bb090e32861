package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/lagbound/lagbound/internal/base/safefile"
)

// Releases up to 0.4.0 read the identity before they write to any other part of the data.
func TestLoadedIdentityIsRefusedByEarlierReleases(t *testing.T) {
	d, version1 := &dataDirectory{fs: vfs.NewMem(), root: "/"}, safefile.Format{Name: identityName, Version: 1}
	for _, part := range []string{raftName, storeName} {
		require.NoError(t, d.fs.MkdirAll(d.fs.PathJoin(d.getPath(part), "content"), 0o755))
	}
	path := d.getPath(identityName)
	require.NoError(t, safefile.WriteBytes(d.fs, path, version1, []byte(`{"name":"n1","node_id":7}`)))

	require.ErrorContains(t, d.loadIdentity("n2"), "belongs to node")
	_, err := safefile.ReadBytes(d.fs, path, version1)
	require.NoError(t, err)

	for range 2 {
		require.NoError(t, d.loadIdentity("n1"))
		require.Equal(t, identity{Name: "n1", NodeID: 7}, d.identity)
		_, err = safefile.ReadBytes(d.fs, path, version1)
		require.ErrorIs(t, err, safefile.ErrUnsupportedVersion)
	}
}
