package client

import (
	"cmp"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

const fakeClusterID = "a-1"

// reportCluster refuses no request, so that only the client's own check is tested.
func (n *fakeNode) reportCluster(
	ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler,
) (any, error) {
	clusterID := *cmp.Or(n.clusterID.Load(), new(fakeClusterID))
	if err := grpc.SetTrailer(ctx, metadata.Pairs(lagboundv1.ClusterHeader, clusterID)); err != nil {
		return nil, err
	}
	return handler(ctx, request)
}

func TestRoutedAddressMustStayInTheCluster(t *testing.T) {
	for name, clusterID := range map[string]string{"another cluster": "b-1", "a copy": "a-2", "an earlier release": ""} {
		t.Run(name, func(t *testing.T) {
			store := newFakeStore()
			configured, routed := (&fakeNode{store: store}).start(t), (&fakeNode{store: store}).start(t)
			store.routes = []*lagboundv1.Route{{GrpcAddress: routed.address}}
			client := newTestClient(t, Config{DisableRetries: true}, configured.address)
			hasRoute := func() bool { return client.router.getTable(routeTTL).findLeader("m1") != nil }
			require.Eventually(t, hasRoute, time.Minute, time.Millisecond)

			routed.clusterID.Store(&clusterID)
			configured.server.Stop()
			require.Error(t, GetFirstError(writeOperations(t, client, newPut("m1", "payload"))))
			require.Equal(t, fakeClusterID, client.GetClusterID())
		})
	}
}

func TestBindingFollowsOnlySuccessors(t *testing.T) {
	binding := clusterBinding{configuredAddresses: []string{"first", "second"}}
	for index, step := range []struct {
		address, clusterID, successorID string
		isAccepted                      bool
	}{
		{"routed", "b-1", "", false}, {"first", "a-1", "", true},
		// Another cluster, and then a fork, has every endpoint.
		{"first", "b-1", "", false}, {"second", "b-1", "b-2", false},
		{"first", "a-9", "", false}, {"second", "a-9", "", false}, {"first", "a-9", "", false},
		// Two requests were in flight during the recovery.
		{"first", "a-1", "a-2", true}, {"routed", "a-1", "a-2", true}, {"first", "a-2", "", true},
		// The lost nodes have every endpoint, and are then recovered separately.
		{"first", "a-1", "", false}, {"second", "a-1", "", false}, {"first", "a-1", "", false},
		{"first", "a-1", "a-3", false},
		{"second", "a-2", "a-4", true}, {"second", "a-2", "", false},
	} {
		isAccepted := binding.acceptClusterID(step.address, step.clusterID, step.successorID)
		require.Equal(t, step.isAccepted, isAccepted, "step %d", index)
	}
}
