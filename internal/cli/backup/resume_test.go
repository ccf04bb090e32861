package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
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

// undeletableStorage has credentials that allow no deletes.
type undeletableStorage struct{ Storage }

func (undeletableStorage) DiscardObject(context.Context, string) {}

func TestFinishedBackupIsNotResumedAfterItsManifestIsRemoved(t *testing.T) {
	config, service := interruptBackup(t)
	storage := config.Storage
	config.Storage, config.Resumes = undeletableStorage{storage}, true
	first, err := Create(t.Context(), config)
	require.NoError(t, err)
	storage.DiscardObject(t.Context(), manifestName)
	service.snapshotCount.Store(0)
	second, err := Create(t.Context(), config)
	require.NoError(t, err)
	require.EqualValues(t, 4, service.snapshotCount.Load())
	require.NotEqual(t, first.BackupID, second.BackupID)
}

// Between attempts, parts are deleted or damaged and shards split. A backup that succeeds has each record once.
func TestResumedBackupIsWholeWhateverHappenedToItsParts(t *testing.T) {
	for seed := range uint64(30) {
		random, service := rand.New(rand.NewPCG(seed, 0)), &shardedService{}
		service.shardCount.Store(4)
		var partNames []string
		remainingPartCount := 0
		config := newTestConfig(t, service, func(name string, _ []byte) error {
			if remainingPartCount--; remainingPartCount < 0 {
				return errors.New("no space left on device")
			}
			partNames = append(partNames, name)
			return nil
		})
		config.Resumes = true
		for attempt := 0; ; attempt++ {
			remainingPartCount = 1 + random.IntN(2+attempt)
			_, err := Create(t.Context(), config)
			if err == nil {
				break
			}
			require.ErrorContains(t, err, "no space left", "seed %d", seed)
			switch name := partNames[random.IntN(len(partNames))]; random.IntN(4) {
			case 0:
				config.Storage.DiscardObject(t.Context(), name)
			case 1:
				require.NoError(t, config.Storage.(observedStorage).Storage.WriteObject(t.Context(), name, []byte("damaged")))
			case 2:
				service.shardCount.Store(8)
			}
		}
		manifest, err := ReadManifest(t.Context(), config.Storage)
		require.NoError(t, err)
		require.NoError(t, Verify(t.Context(), config, manifest), "seed %d", seed)
		require.EqualValues(t, shardedRecordCount, manifest.RecordCount, "seed %d", seed)
		expectedCounts := make([]uint64, record.MaxHashRangeCount)
		for i := range shardedRecordCount {
			index, _ := bits.Mul64(record.NewKey(fmt.Sprint(i)).Hash(), record.MaxHashRangeCount)
			expectedCounts[index]++
		}
		require.Equal(t, expectedCounts, manifest.HashRangeCounts, "seed %d", seed)
	}
}

func TestResumeDoesNotContinueAnAttemptThatALaterOneReplaced(t *testing.T) {
	for _, allowsDeletes := range []bool{true, false} {
		config, service := interruptBackup(t)
		if !allowsDeletes {
			config.Storage = undeletableStorage{config.Storage}
		}
		failing := config
		failing.FetchStatus = func(context.Context) (*lagboundv1.StatusResponse, bool, error) {
			return nil, false, errors.New("the cluster is down")
		}
		_, err := Create(t.Context(), failing)
		require.ErrorContains(t, err, "the cluster is down")
		config.Resumes = true
		_, err = Create(t.Context(), config)
		require.NoError(t, err)
		require.EqualValues(t, 4, service.snapshotCount.Load())
	}
}
