package compatibility

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/test/clustertest"
)

func (n *testNode) putRecord(t require.TestingT) (version uint64) {
	operation := &lagboundv1.Operation{Op: lagboundv1.OperationKind_OPERATION_KIND_PUT, Id: "rollback"}
	response, err := n.client.Write(n.t.Context(), &lagboundv1.WriteRequest{Operations: []*lagboundv1.Operation{operation}})
	require.NoError(t, err)
	require.Nil(t, response.Results[0].GetError())
	return response.Results[0].Version
}

// A node does not recognize an unpacked directory of 0.3.0 as a copy, so only the upgrade separates the two histories.
func TestReturnToACopyFromBeforeTheUpgradeExpiresLaterCursors(t *testing.T) {
	t.Parallel()
	for _, release := range []string{"0.3.0", "0.4.0"} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			var undoneVersion uint64
			var undoneCursor string
			for range 2 {
				directory, expected := unpackFixture(t, "testdata/"+release+".zip")
				node := startNode(t, directory)
				node.requireReady()
				node.checkChanges(expected)
				var version uint64
				require.EventuallyWithT(t, func(t *assert.CollectT) {
					version = node.putRecord(t)
					require.Greater(t, version, uint64(1<<20))
				}, clustertest.WaitTimeout, 50*time.Millisecond)
				require.NotEqual(t, undoneVersion, version)
				if undoneCursor != "" {
					_, err := node.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{Cursor: undoneCursor})
					require.ErrorContains(t, err, "CURSOR_EXPIRED")
				}
				page, err := node.client.ReadChanges(t.Context(), &lagboundv1.ReadChangesRequest{})
				require.NoError(t, err)
				undoneVersion, undoneCursor = version, page.Cursor
				node.cluster.Kill()
			}
		})
	}
}
