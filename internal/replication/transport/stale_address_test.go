package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func TestNameIsResolvedAgainAfterItLedToAnotherNode(t *testing.T) {
	for name, reachesNode := range map[string]func(caller, intended *testNode) bool{
		"unary call": func(caller, intended *testNode) bool {
			return callCheck(caller.GetConnection(intended.NodeID())) == nil
		},
		"call by address": func(caller, intended *testNode) bool {
			return callCheck(caller.GetConnectionByAddress("name:1")) == nil && intended.callCount.Load() > 0
		},
		"streaming call": func(caller, intended *testNode) bool {
			client := grpc_health_v1.NewHealthClient(caller.GetConnection(intended.NodeID()))
			stream, err := client.Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			if err == nil {
				_, err = stream.Recv()
			}
			return status.Code(err) == codes.Unimplemented // The handler's response.
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var resolved atomic.Pointer[testNode]
			caller := startNode(t, Config{NodeID: 1, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				return dialTCP(ctx, resolved.Load().config.AdvertiseAddress)
			}})
			intended := startNode(t, Config{NodeID: 2})
			caller.SetAddress(intended.NodeID(), "name:1")
			resolved.Store(startNode(t, Config{NodeID: 3}))
			require.False(t, reachesNode(caller, intended))
			resolved.Store(intended)
			require.Eventually(t, func() bool { return reachesNode(caller, intended) }, 20*time.Second, 5*time.Millisecond)
		})
	}
}
