package bench

import (
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
)

// PurgeResult describes one purge.
type PurgeResult struct {
	StartSecond float64 `json:"start_second"`
	// Seconds ends when every delete is acknowledged.
	Seconds      float64 `json:"seconds"`
	DeletedCount int     `json:"deleted_count"`
}

// runPurges runs the scheduled purges one at a time.
func (r *runner) runPurges(ctx context.Context, start time.Time) error {
	for index, offset := range r.config.Purge.Starts {
		if !concurrent.Sleep(ctx, time.Until(start.Add(offset))) {
			return context.Cause(ctx)
		}
		purge, err := r.model.BeginPurge(ctx)
		if err != nil {
			return err
		}
		purgeStart := time.Now()
		r.recorder.Load().setEvent("purge", true)
		if r.config.Purge.ByClient {
			err = processRanges(ctx, r.config.Traffic.Concurrency, len(purge.Slots), r.computePacedBatchSize(),
				func(first, end int) error {
					return r.sendPaced(ctx, r.clients.newTarget(purgeDeleteRequest), purge.PlanDeletes(first, end)).err
				})
		} else {
			err = r.runPurgeJobInTurn(ctx, index, purge)
		}
		if err != nil {
			return fmt.Errorf("purge: %w", err)
		}
		r.recorder.Load().setEvent("purge", false)
		result := PurgeResult{purgeStart.Sub(start).Seconds(), time.Since(purgeStart).Seconds(), len(purge.Slots)}
		r.printProgress("purged %d listings in %.1f s", result.DeletedCount, result.Seconds)
		r.report.Purges = append(r.report.Purges, result)
	}
	return nil
}

// runPurgeJobInTurn returns when the jobs of all drivers are done. They run one after another, like a single job.
func (r *runner) runPurgeJobInTurn(ctx context.Context, purgeIndex int, purge *model.Purge) error {
	for partition := range r.config.PartitionCount {
		if partition == r.config.Partition {
			purge.BeginJob()
			if err := r.runPurgeJob(ctx, purge.Filter.ToProto()); err != nil {
				return err
			}
			purge.CompleteJob()
		}
		if _, err := r.sumOverPartitions(ctx, fmt.Sprintf("purge-%d-%d", purgeIndex, partition), 0); err != nil {
			return err
		}
	}
	return nil
}

// mergePurges is a barrier after which each purge in the report covers all drivers.
func (r *runner) mergePurges(ctx context.Context) error {
	purgesByPartition, err := exchangeValues(ctx, r, "run-purges", r.report.Purges)
	if err != nil {
		return err
	}
	merged := make([]PurgeResult, len(r.report.Purges))
	for _, purges := range purgesByPartition {
		for i, purge := range purges[:min(len(purges), len(merged))] {
			merged[i] = PurgeResult{
				purge.StartSecond, max(merged[i].Seconds, purge.Seconds), merged[i].DeletedCount + purge.DeletedCount,
			}
			r.report.Run.PurgedCount += int64(purge.DeletedCount)
		}
	}
	r.report.Purges = merged
	return nil
}

// runPurgeJob creates a purge and waits until it is done. It creates another
// after an unknown outcome, which is safe while no new record matches filter.
func (r *runner) runPurgeJob(ctx context.Context, filter client.Filter) error {
	var purgeID string
	var deletedCount uint64
	for lastProgress := time.Now(); ; concurrent.Sleep(ctx, pollInterval) {
		var err error
		if purgeID == "" {
			var response *lagboundv1.CreatePurgeResponse
			response, err = r.clients.retrying.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{Filter: filter})
			purgeID = response.GetPurgeId()
		} else {
			var response *lagboundv1.GetPurgeResponse
			response, err = r.clients.retrying.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: purgeID})
			switch {
			case response.GetState() == lagboundv1.PurgeState_PURGE_STATE_DONE:
				return nil
			case response.GetState() == lagboundv1.PurgeState_PURGE_STATE_CANCELED:
				return fmt.Errorf("purge %s was canceled", purgeID)
			case response.GetDeletedCount() > deletedCount:
				deletedCount, lastProgress = response.GetDeletedCount(), time.Now()
			}
		}
		code := client.GetCode(err)
		isRetryable := ctx.Err() == nil &&
			(code == client.Unavailable || code == client.Overloaded || code == client.OutcomeUnknown)
		isStalled := time.Since(lastProgress) > r.config.WriteTimeout
		if err != nil && (!isRetryable || isStalled) {
			return err
		}
		if isStalled {
			return fmt.Errorf("purge %s stayed at %d deleted records for --write-timeout (%s)",
				purgeID, deletedCount, r.config.WriteTimeout)
		}
	}
}
