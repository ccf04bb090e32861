package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// A directory of 0.3.0 that lacks saved results can equal an intact one, so both must refuse a possible retry.
func TestOnlyDataWithoutStampsRefusesUndatedWritesWithAKey(t *testing.T) {
	t.Parallel()
	for release, isRefused := range map[string]bool{"0.3.0": true, "0.4.0": false, "0.5.0": false} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			directory, _ := unpackFixture(t, "testdata/"+release+".zip")
			node := startNode(t, directory)
			node.requireReady()
			node.requireKeyedWrite("first start", isRefused)
			node.restartProcess()
			node.requireKeyedWrite("restart", isRefused)

			added := startNode(t, t.TempDir(), "--name", "n2", "--join", node.PeerAddress)
			added.requireReady()
			added.requireKeyedWrite("added node", isRefused)
			added.restartProcess()
			added.requireKeyedWrite("restart of the added node", isRefused)
		})
	}
}

func (n *testNode) restartProcess() {
	require.NoError(n.t, n.cluster.Stop(n.t.Context()))
	require.NoError(n.t, n.Start())
	n.requireReady()
}

// requireKeyedWrite sends an undated write with key. A dated write, and one without a key, must succeed.
func (n *testNode) requireKeyedWrite(key string, isRefused bool) {
	t := n.t
	n.putRecord(t) // The Go client dates its calls.
	connection, err := grpc.NewClient(n.GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	plainClient := lagboundv1.NewLagboundClient(connection)
	_, err = plainClient.Put(t.Context(), &lagboundv1.PutRequest{Id: "plain"})
	require.NoError(t, err)
	_, err = plainClient.Put(t.Context(), &lagboundv1.PutRequest{Id: "plain", IdempotencyKey: key})
	require.Equal(t, isRefused, err != nil, "%s: %v", key, err)
	if isRefused {
		reason := apierror.From(err, apierror.OutcomeUnknown).Reason
		require.Equal(t, lagboundv1.ErrorReason_ERROR_REASON_UNVERIFIED_RESULTS, reason)
	}
}
