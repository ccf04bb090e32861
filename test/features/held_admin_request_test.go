package features_test

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	grpcmetadata "google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

func TestAttemptThatIsHeldThroughTheWholeRequestHistoryIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	clearExpiry := func(key, callStart string) (status int, nodeTime string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, c.GetNodes()[0].GetURL("/v1/expiry"), nil)
		require.NoError(t, err)
		request.Header.Set("Idempotency-Key", key)
		request.Header.Set(lagboundv1.CallStartHeader, callStart)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		var body struct {
			Error struct {
				NodeTime string `json:"node_time"`
			}
		}
		require.NoError(t, json.NewDecoder(response.Body).Decode(&body))
		return response.StatusCode, body.Error.NodeTime
	}
	_, heldStart := clearExpiry("held", "unknown")
	status, _ := clearExpiry("held", heldStart)
	require.Equal(t, http.StatusOK, status)
	for range metadata.RequestHistoryLength + 1 {
		_, err := c.client.ClearExpiry(t.Context(), &lagboundv1.ClearExpiryRequest{})
		require.NoError(t, err)
	}
	c.requireSuccess("expiry set expires_at --every 1h")

	status, newStart := clearExpiry("held", heldStart)
	require.Equal(t, http.StatusPreconditionRequired, status)
	require.NotNil(t, c.getStatus().Expiry, "the held attempt has not cleared the later schedule")
	status, _ = clearExpiry("new", newStart)
	require.Equal(t, http.StatusOK, status)
}

// clearExpiryProxy passes each result of target's ClearExpiry through replaceResult.
type clearExpiryProxy struct {
	lagboundv1.UnimplementedLagboundServer
	target        lagboundv1.LagboundClient
	replaceResult func(error) error
}

func (p clearExpiryProxy) ClearExpiry(
	ctx context.Context, request *lagboundv1.ClearExpiryRequest,
) (*lagboundv1.ClearExpiryResponse, error) {
	headers, _ := grpcmetadata.FromIncomingContext(ctx)
	response, err := p.target.ClearExpiry(grpcmetadata.NewOutgoingContext(ctx, headers), request)
	return response, p.replaceResult(err)
}

// L804
func TestRetryAfterTheWholeRequestHistoryUndoesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{NodeCount: 1}, 1)
	connection, err := grpc.NewClient(c.GetNodes()[0].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	applied, resumed := make(chan struct{}), make(chan struct{})
	var successCount, refusalCount atomic.Int32
	server := grpc.NewServer()
	defer server.Stop()
	lagboundv1.RegisterLagboundServer(server, clearExpiryProxy{
		target: lagboundv1.NewLagboundClient(connection),
		replaceResult: func(err error) error {
			if err == nil && successCount.Add(1) == 1 {
				close(applied)
				select {
				case <-resumed:
				case <-ctx.Done():
				}
				return apierror.New(apierror.OutcomeUnknown, "the proxy has lost the response")
			}
			// An attempt may need a second request for a new reading of the node's clock.
			if err != nil && successCount.Load() > 0 && refusalCount.Add(1) == 4 {
				cancel()
			}
			return err
		},
	})
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	proxied, err := client.New(client.Config{Endpoints: []string{listener.Addr().String()}, Timeout: time.Hour})
	require.NoError(t, err)
	defer proxied.Close()
	result := make(chan error, 1)
	go func() {
		_, err := proxied.ClearExpiry(ctx, &lagboundv1.ClearExpiryRequest{})
		result <- err
	}()

	select {
	case <-applied:
	case err := <-result:
		require.Failf(t, "the first attempt has not taken effect", "%v", err)
	}
	for range metadata.RequestHistoryLength {
		_, err := c.client.ClearExpiry(t.Context(), &lagboundv1.ClearExpiryRequest{})
		require.NoError(t, err)
	}
	c.requireSuccess("expiry set expires_at --every 1h")
	close(resumed)
	assert.Equal(t, client.OutcomeUnknown, client.GetCode(<-result))
	require.NotNil(t, c.getStatus().Expiry, "the retry has not cleared the later schedule")
}
