package cli

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/ports/porttest"
	"github.com/lagbound/lagbound/test/testtier"
)

// minorityNode never reaches a majority of the metadata group.
type minorityNode struct {
	lagboundv1.UnimplementedLagboundServer
	response *lagboundv1.StatusResponse
}

func (n *minorityNode) Status(_ context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	if request.Linearizable {
		return nil, status.Error(codes.Unavailable, "no majority")
	}
	return n.response, nil
}

func TestUnconfirmedStatusIsNotThatOfAnIsolatedNode(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	isolated := &lagboundv1.StatusResponse{MissingShards: []uint64{1}}
	connected := &lagboundv1.StatusResponse{Expiry: &lagboundv1.Expiry{Field: "expires_at"}}
	flags := clientFlags{Timeout: 2 * time.Second}
	for _, response := range []*lagboundv1.StatusResponse{isolated, isolated, connected} {
		server, listener := grpc.NewServer(), porttest.Listen(t)
		lagboundv1.RegisterLagboundServer(server, &minorityNode{response: response})
		go server.Serve(listener) //nolint:errcheck // A failure fails the call.
		t.Cleanup(server.Stop)
		flags.Endpoints = append(flags.Endpoints, listener.Addr().String())
	}
	connection, err := (&clientFlags{Endpoints: flags.Endpoints, Timeout: time.Minute}).connect()
	require.NoError(t, err)
	defer connection.Close()
	for range 3 {
		fetched, err := flags.fetchStatus(t.Context(), connection)
		require.NoError(t, err)
		require.False(t, fetched.isConfirmed)
		require.Equal(t, "expires_at", fetched.GetExpiry().GetField())
	}
}
