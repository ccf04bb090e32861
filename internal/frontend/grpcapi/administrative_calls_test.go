package grpcapi_test

import (
	"context"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/coordinator/inflight/edgetest"
	"github.com/lagbound/lagbound/internal/frontend/httpapi"
)

// blockedVerifyService reports each call of Verify on started, and holds it until it receives from resumed.
type blockedVerifyService struct {
	edgetest.Service
	started, resumed chan struct{}
}

func (s *blockedVerifyService) Verify(ctx context.Context, _ *lagboundv1.VerifyRequest) (*lagboundv1.VerifyResponse, error) {
	s.started <- struct{}{}
	select {
	case <-s.resumed:
	case <-ctx.Done():
	}
	return &lagboundv1.VerifyResponse{}, nil
}

func (*blockedVerifyService) Status(context.Context, *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return &lagboundv1.StatusResponse{}, nil
}

func TestWaitingAdministrativeCallsHoldAnEighthOfTheRequestMemory(t *testing.T) {
	const budgetBytes, expectedCount = 2 << 20, 16
	for _, protocol := range []string{"grpc", "http"} {
		t.Run(protocol, func(t *testing.T) {
			service := &blockedVerifyService{started: make(chan struct{}, 1), resumed: make(chan struct{})}
			servers := edgetest.Start(t, httpapi.Config{
				Service: service, Budget: memory.NewBudget("requests", budgetBytes).CreateReserves(),
				Connections: inflight.NewConnectionSet(edgetest.BudgetBytes, 1000),
			})
			client := lagboundv1.NewLagboundClient(servers.Dial(t))
			sendVerify := func() (isOverloaded bool) {
				if protocol == "grpc" {
					_, err := client.Verify(t.Context(), &lagboundv1.VerifyRequest{})
					return status.Code(err) == codes.ResourceExhausted
				}
				url := "http://" + servers.HTTPAddress + "/v1/verify"
				request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader("{}"))
				response, err := http.DefaultClient.Do(request)
				return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusTooManyRequests
			}
			for range 2 { // The calls of the first round must return their slots.
				results := make(chan bool, 1)
				for heldCount, isHeld := 0, true; isHeld; heldCount++ {
					go func() { results <- sendVerify() }()
					select {
					case <-service.started:
						require.Less(t, heldCount, expectedCount)
					case isOverloaded := <-results:
						require.True(t, isOverloaded)
						require.Equal(t, expectedCount, heldCount)
						isHeld = false
					}
				}
				_, err := client.Status(t.Context(), &lagboundv1.StatusRequest{})
				require.NoError(t, err)
				if protocol == "grpc" { // R1250
					_, err = client.Resume(t.Context(), &lagboundv1.ResumeRequest{})
					require.NotEqual(t, codes.ResourceExhausted, status.Code(err))
				}
				for range expectedCount {
					service.resumed <- struct{}{}
					require.False(t, <-results)
				}
				servers.WaitUntilIdle(t)
			}
		})
	}
}
