package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
)

// singleRecordService loses the outcome of its first RestoreRecords call, and has memory for one record per call.
type singleRecordService struct {
	snapshotService
	callCount, recordCount atomic.Int64
}

func (s *singleRecordService) RestoreRecords(
	_ context.Context, request *lagboundv1.RestoreRecordsRequest,
) (*lagboundv1.RestoreRecordsResponse, error) {
	switch {
	case s.callCount.Add(1) == 1:
		return nil, apierror.New(apierror.OutcomeUnknown, "the leader did not respond")
	case len(request.Records) > 1:
		return nil, apierror.New(apierror.CapacityExceeded, "send fewer operations")
	}
	s.recordCount.Add(1)
	return &lagboundv1.RestoreRecordsResponse{}, nil
}

func TestRefusedBatchIsDividedAfterAnUnknownOutcome(t *testing.T) {
	service := &singleRecordService{}
	service.onPage = func(string) error { return nil }
	var part []byte
	config := newTestConfig(t, service, func(_ string, data []byte) error {
		part = append(part, data...)
		return nil
	})
	config.PartBytes = 1 << 20
	manifest, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.NoError(t, restorePart(t.Context(), config.Client, manifest, Part{}, &progress{}, part))
	require.EqualValues(t, 2, service.recordCount.Load())
}

// singleBuildService builds one index, which never becomes ready.
type singleBuildService struct {
	snapshotService
	addCount atomic.Int64
}

func (s *singleBuildService) AddIndex(context.Context, *lagboundv1.AddIndexRequest) (*lagboundv1.AddIndexResponse, error) {
	if s.addCount.Add(1) > 1 {
		return nil, apierror.NewOverloaded(time.Second, "another index is being built, and the limit is one at a time")
	}
	return &lagboundv1.AddIndexResponse{}, nil
}

// R977
func TestUnfinishedBuildDoesNotFailTheRestoreOfAnother(t *testing.T) {
	service := &singleBuildService{}
	manifest := &Manifest{Fields: map[string]string{"body": "text", "rank": "int64"}, BuildingFields: []string{"body", "rank"}}
	connection := connectToService(t, service, client.Config{DisableRetries: true})
	require.NoError(t, restoreBuildingIndexes(t.Context(), connection, manifest))
	require.EqualValues(t, 2, service.addCount.Load())
}
