package backup

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
)

// staleService reports a cleared expiry schedule unless the request is linearizable.
type staleService struct {
	snapshotService
}

func (s *staleService) Status(_ context.Context, request *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	response := &lagboundv1.StatusResponse{Linearizable: request.Linearizable}
	if !response.Linearizable {
		response.Expiry = &lagboundv1.Expiry{Field: "expires_at", IntervalSeconds: 1}
	}
	return response, nil
}

func TestBackupHasCurrentMetadata(t *testing.T) {
	service := &staleService{}
	service.onPage = func(string) error { return nil }
	manifest, err := Create(t.Context(), newTestConfig(t, service, func(string, []byte) error { return nil }))
	require.NoError(t, err)
	require.Nil(t, manifest.Expiry)
}

func TestUnconfirmedMetadataIsReplacedOnceTheGroupAnswers(t *testing.T) {
	service := &staleService{}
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
	require.Equal(t, formatVersion, manifest.FormatVersion)
}
