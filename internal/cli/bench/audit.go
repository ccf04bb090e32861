package bench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// ReadBackResult counts the ids that were read after the run.
type ReadBackResult struct {
	LiveCount    int64   `json:"live_count"`
	DeletedCount int64   `json:"deleted_count"`
	Seconds      float64 `json:"seconds"`
}

// VerifyResult is the outcome of the cluster's own comparison of indexes and base data.
type VerifyResult struct {
	Consistent  bool    `json:"consistent"`
	RecordCount uint64  `json:"record_count"`
	Seconds     float64 `json:"seconds"`
}

// readBack reads the ids that this driver has written, in ReadBackFraction of the slots. Each must have its last
// acknowledged version and contents, or be absent after a delete.
func (r *runner) readBack(ctx context.Context) error {
	start := time.Now()
	var idCount, liveIDCount atomic.Int64
	listIdentities := func(first, end int) (identities []workload.Identity) {
		random, liveCount := r.newRandom(), 0
		for slot := first; slot < end; slot++ {
			if random.Float64() >= r.config.ReadBackFraction {
				continue
			}
			listing, isLive := r.model.GetListing(uint32(slot))
			for generation := range listing.Generation + 1 {
				identities = append(identities, workload.Identity{
					Partition: listing.Partition, Slot: listing.Slot, Generation: generation,
				})
			}
			if isLive {
				liveCount++
			}
		}
		idCount.Add(int64(len(identities)))
		liveIDCount.Add(int64(liveCount))
		return identities
	}
	err := r.processByShard(ctx, int(r.model.GetSlotCount()), listIdentities, func() batchProcessor {
		return func(identities []workload.Identity) error { return r.checkIdentities(ctx, identities) }
	})
	if err != nil {
		return err
	}
	actualCount, err := r.countPartition(ctx)
	if err != nil {
		return err
	}
	liveCount, unresolvedCount := r.model.GetLiveCount(), r.model.GetUnresolvedCount()
	if difference := int64(actualCount) - liveCount; max(difference, -difference) > unresolvedCount {
		r.reportViolation(fmt.Errorf("count is %d; expected %d, with %d unresolved writes",
			actualCount, liveCount, unresolvedCount))
	}
	results, err := exchangeValues(ctx, r, "read-back", ReadBackResult{
		LiveCount: liveIDCount.Load(), DeletedCount: idCount.Load() - liveIDCount.Load(),
	})
	if err != nil {
		return err
	}
	r.report.ReadBack = &ReadBackResult{Seconds: time.Since(start).Seconds()}
	for _, result := range results {
		r.report.ReadBack.LiveCount += result.LiveCount
		r.report.ReadBack.DeletedCount += result.DeletedCount
	}
	return nil
}

func (r *runner) checkIdentities(ctx context.Context, identities []workload.Identity) error {
	request := &lagboundv1.ReadRequest{WithEmbedding: true}
	for _, identity := range identities {
		request.Ids = append(request.Ids, identity.FormatID())
	}
	read := r.model.BeginRead()
	defer read.End()
	response, err := r.clients.retrying.Read(ctx, request)
	if err != nil {
		return fmt.Errorf("read %d ids: %w", len(identities), err)
	}
	if len(response.GetRecords()) != len(identities) {
		return fmt.Errorf("read returned %d results; expected %d", len(response.GetRecords()), len(identities))
	}
	for i, result := range response.GetRecords() {
		r.reportViolation(read.CheckKeyRead(identities[i], result.GetRecord()))
	}
	return nil
}

func (r *runner) verifyCluster(ctx context.Context) error {
	result, err := r.measureVerify(ctx, r.clients.retrying)
	if err == nil {
		r.report.Verify = &result
	}
	return err
}

func (r *runner) measureVerify(ctx context.Context, service service) (VerifyResult, error) {
	start := time.Now()
	response, err := service.Verify(ctx, &lagboundv1.VerifyRequest{})
	if err == nil && !response.GetConsistent() {
		r.reportViolation(fmt.Errorf("verify is inconsistent: %v", response))
	}
	return VerifyResult{
		Consistent: response.GetConsistent(), RecordCount: response.GetRecordCount(), Seconds: time.Since(start).Seconds(),
	}, err
}
