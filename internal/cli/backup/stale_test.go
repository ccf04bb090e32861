package backup

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// staleService reports a cleared expiry schedule until a call refreshes its metadata.
type staleService struct {
	snapshotService
	supportsLinearizable bool
	isRefreshed          atomic.Bool
}

func (s *staleService) Status(_ context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	response := &lagboundv1.StatusResponse{Linearizable: request.Linearizable && s.supportsLinearizable}
	if !response.Linearizable && !s.isRefreshed.Load() {
		response.Expiry = &lagboundv1.Expiry{Field: "expires_at", IntervalSeconds: 1}
	}
	return response, nil
}

func (s *staleService) GetPurge(context.Context, *lagboundv1.GetPurgeRequest) (*lagboundv1.GetPurgeResponse, error) {
	s.isRefreshed.Store(true)
	return nil, apierror.New(apierror.NotFound, "purge_id names no purge")
}

func TestBackupHasCurrentMetadata(t *testing.T) {
	for _, supportsLinearizable := range []bool{true, false} {
		service := &staleService{supportsLinearizable: supportsLinearizable}
		service.onPage = func(string) error { return nil }
		manifest, err := Create(t.Context(), newTestConfig(t, service, func(string, []byte) error { return nil }))
		require.NoError(t, err)
		require.Nil(t, manifest.Expiry, "supportsLinearizable is %t", supportsLinearizable)
	}
}

func TestUnconfirmedMetadataIsReplacedOnceTheGroupAnswers(t *testing.T) {
	service := &staleService{supportsLinearizable: true}
	service.onPage = func(string) error { return nil }
	config := newTestConfig(t, service, func(string, []byte) error { return nil })
	config.FetchStatus = func(ctx context.Context) (*lagboundv1.StatusResponse, bool, error) {
		status, err := service.Status(ctx, &lagboundv1.StatusRequest{})
		return status, false, err
	}
	manifest, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.Nil(t, manifest.Expiry)
	require.False(t, manifest.IsMetadataUnconfirmed)
	require.Equal(t, 1, manifest.FormatVersion)
}
