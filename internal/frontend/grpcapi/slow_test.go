package grpcapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

func TestResponsesSayWhetherTheNodeIsSlow(t *testing.T) {
	for _, expected := range [][]string{nil, {"disk"}} {
		servers := edgetest.Start(t, httpapi.Config{
			Service: &edgetest.Service{}, GetSlowCause: func() string { return strings.Join(expected, "") },
		})
		var trailer metadata.MD
		health := grpc_health_v1.NewHealthClient(servers.Dial(t))
		_, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{}, grpc.Trailer(&trailer))
		require.NoError(t, err)
		require.Equal(t, expected, trailer[lagboundv1.SlowHeader])

		response, err := http.Get("http://" + servers.HTTPAddress + "/healthz")
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.Header.Values(lagboundv1.SlowHeader))
	}
}
