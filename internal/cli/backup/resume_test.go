package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
)

const shardedRecordCount = 100

// shardedService has equal shards of one page each. A record's version is its snapshot's number.
type shardedService struct {
	lagboundv1.UnimplementedLagboundServer
	shardCount, lagBoundMs, snapshotCount atomic.Uint64
}

func (s *shardedService) Status(context.Context, *lagboundv1.StatusRequest) (*lagboundv1.StatusResponse, error) {
	return &lagboundv1.StatusResponse{Linearizable: true, LagBoundMs: s.lagBoundMs.Load()}, nil
}

func (s *shardedService) listRanges() []record.Range {
	return record.Range{Last: math.MaxUint64}.Divide(int(s.shardCount.Load()))
}

func (s *shardedService) GetRoutes(context.Context, *lagboundv1.GetRoutesRequest) (*lagboundv1.GetRoutesResponse, error) {
	response := &lagboundv1.GetRoutesResponse{}
	for _, keyRange := range s.listRanges() {
		response.Routes = append(response.Routes, &lagboundv1.Route{FirstHash: keyRange.First})
	}
	return response, nil
}

func (s *shardedService) ReadBackup(
	_ context.Context, request *lagboundv1.ReadBackupRequest,
) (*lagboundv1.ReadBackupResponse, error) {
	page, version := &lagboundv1.ReadBackupResponse{}, s.snapshotCount.Add(1)
	for _, keyRange := range s.listRanges() {
		if !keyRange.Contains(request.FirstHash) {
			continue
		}
		page.LastHash = keyRange.Last
		for i := range shardedRecordCount {
			if id := fmt.Sprint(i); keyRange.Contains(record.NewKey(id).Hash()) {
				page.Records = append(page.Records, &lagboundv1.Record{Id: id, Version: version})
			}
		}
	}
	return page, nil
}

// interruptBackup returns the configuration of a backup that has failed in the third of four shards.
func interruptBackup(t *testing.T) (Config, *shardedService) {
	service, partCount := &shardedService{}, 0
	service.shardCount.Store(4)
	config := newTestConfig(t, service, func(string, []byte) error {
		if partCount++; partCount == 3 {
			return errors.New("the credentials have expired")
		}
		return nil
	})
	_, err := Create(t.Context(), config)
	require.ErrorContains(t, err, "the credentials have expired; repeat the command with --resume")
	service.snapshotCount.Store(0)
	return config, service
}

func TestResumedBackupCopiesOnlyTheRemainingRangesOfSplitShards(t *testing.T) {
	config, service := interruptBackup(t)
	service.shardCount.Store(8)
	config.Resumes = true
	manifest, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 4, service.snapshotCount.Load())
	require.EqualValues(t, shardedRecordCount, manifest.RecordCount)

	stored, err := ReadManifest(t.Context(), config.Storage)
	require.NoError(t, err)
	counts := map[string]int{}
	require.NoError(t, visitParts(t.Context(), config, stored, func(_ context.Context, _ *progress, _ Part, data []byte) error {
		return decodePart(data, func(message *lagboundv1.Record) error {
			counts[message.Id]++
			return nil
		})
	}))
	for i := range shardedRecordCount {
		require.Equal(t, 1, counts[fmt.Sprint(i)], "record %d", i)
	}
}

func TestRepeatWithoutResumeTakesNewSnapshots(t *testing.T) {
	config, service := interruptBackup(t)
	_, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 4, service.snapshotCount.Load())
}

func TestResumeRefusesACheckpointThatDoesNotBelong(t *testing.T) {
	config, service := interruptBackup(t)
	config.Resumes = true
	_, err := resumeCheckpoint(t.Context(), config.Storage, &checkpoint{ClusterID: "other"})
	require.ErrorContains(t, err, "expected other")

	service.lagBoundMs.Store(1000)
	_, err = Create(t.Context(), config)
	require.ErrorContains(t, err, "have changed since it began; omit --resume")

	require.NoError(t, config.Storage.WriteObject(t.Context(), checkpointName, []byte(`{"cluster_id":""}`)))
	_, err = Create(t.Context(), config)
	require.ErrorContains(t, err, "does not match its digest")
}
