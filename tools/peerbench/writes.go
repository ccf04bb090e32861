package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	pollInterval  = 500 * time.Millisecond
	settleTimeout = 20 * time.Minute
	// confirmationCount is the number of consecutive polls that end a wait, because
	// a replica outside the quorum can receive a change after its acknowledgement.
	confirmationCount = 3
)

var errRecordCount = errors.New("wrong record count")

type runner struct {
	options
	system    system
	generator *workload.Generator
	model     *model.Model
}

func (r *runner) runPhase(ctx context.Context, phase string) error {
	switch phase {
	case "load":
		return r.measureWrites(ctx, phase, func() (int, error) {
			return r.recordCount, r.sendBatches(ctx, r.recordCount, r.model.PlanCreates)
		})
	case "price":
		return r.measureMix(ctx, phase, "price-edit")
	case "mixed":
		return r.measureMix(ctx, phase, "churn")
	case "purge":
		return r.measureWrites(ctx, phase, func() (int, error) { return r.runPurge(ctx) })
	case "search":
		return r.measureSearches(ctx)
	case "pause":
		// Waits for a newline on standard input, so that a script can alternate two loaded clusters.
		_, err := fmt.Scanln()
		return err
	}
	return fmt.Errorf("phase %q is unknown; expected load, search, price, mixed, purge or pause", phase)
}

// measureMix sends 0.3 changes per loaded listing.
func (r *runner) measureMix(ctx context.Context, phase, mixName string) error {
	mix, err := workload.FindMix(mixName)
	if err != nil {
		return err
	}
	changeCount, random := r.recordCount*3/10, rand.New(rand.NewPCG(r.seed, 0))
	return r.measureWrites(ctx, phase, func() (int, error) {
		return changeCount, r.sendBatches(ctx, changeCount, func(size int) *model.Batch { return r.model.PlanBatch(random, mix, size) })
	})
}

func (r *runner) sendBatches(ctx context.Context, changeCount int, planBatch func(size int) *model.Batch) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.concurrency)
	for ; changeCount > 0 && ctx.Err() == nil; changeCount -= r.batchSize {
		batch := planBatch(min(changeCount, r.batchSize))
		group.Go(func() error {
			results, err := r.system.writeBatch(ctx, batch)
			if err != nil {
				return err
			}
			return r.model.CompleteBatch(batch, results)
		})
	}
	return group.Wait()
}

func (r *runner) runPurge(ctx context.Context) (deletedCount int, err error) {
	purge, err := r.model.BeginPurge(ctx)
	if err != nil {
		return 0, err
	}
	purge.BeginJob()
	if err := r.system.purgeExpired(ctx, purge.Filter.ExpiresAt.End); err != nil {
		return 0, err
	}
	purge.CompleteJob()
	return len(purge.Slots), nil
}

// measureWrites reports the cumulative cost of sendWrites when its changes are
// acknowledged, when they are indexed, and when their tombstones are reclaimed.
func (r *runner) measureWrites(ctx context.Context, phase string, sendWrites func() (changeCount int, err error)) error {
	start, err := sampleUsage(r.pids)
	if err != nil {
		return err
	}
	changeCount, err := sendWrites()
	if err != nil {
		return err
	}
	if err := printMeasurement(phase+"/acknowledged", r.pids, start, changeCount, map[string]any{}); err != nil {
		return err
	}
	if err := waitUntil(ctx, r.system.isIndexed); err != nil {
		return err
	}
	if err := printMeasurement(phase+"/indexed", r.pids, start, changeCount, map[string]any{}); err != nil {
		return err
	}
	indexedTime := time.Now()
	err = waitUntil(ctx, func(ctx context.Context) (bool, error) { return r.system.isReclaimed(ctx, indexedTime) })
	if err != nil {
		return err
	}
	if err := printMeasurement(phase+"/reclaimed", r.pids, start, changeCount, map[string]any{}); err != nil {
		return err
	}
	return r.checkRecordCount(ctx)
}

// checkRecordCount returns errRecordCount if the cluster's count is not the model's.
func (r *runner) checkRecordCount(ctx context.Context) error {
	recordCount, err := r.system.countRecords(ctx)
	if expected := r.model.GetLiveCount(); err == nil && recordCount != expected {
		return fmt.Errorf("%w: the cluster has %d records; expected %d", errRecordCount, recordCount, expected)
	}
	return err
}

func waitUntil(ctx context.Context, checkCondition func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	for consecutiveCount := 0; ; time.Sleep(pollInterval) {
		isMet, err := checkCondition(ctx)
		if err != nil {
			return err
		}
		if consecutiveCount++; !isMet {
			consecutiveCount = 0
		} else if consecutiveCount == confirmationCount {
			return nil
		}
	}
}
