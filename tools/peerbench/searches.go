package main

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	minRecall         = 0.95
	maxEf             = 1024
	recallQueryCount  = 1000
	timedQueryCount   = 50_000
	searchConcurrency = 64
	searchDuration    = 6 * time.Second
)

// measureSearches finds the smallest ef that reaches minRecall, or else uses
// maxEf, and saturates the cluster with searches at that ef.
func (r *runner) measureSearches(ctx context.Context) error {
	queries := make([][]float32, timedQueryCount)
	for i := range queries {
		queries[i] = r.generator.ComputeQuery(uint64(1 + i))
	}
	truth, err := r.model.FindNearest(ctx, model.BuildSearches(workload.Filter{}, queries[:recallQueryCount]), resultCount)
	if err != nil {
		return err
	}
	// Recall is below minRecall at lowEf, and unknown or sufficient at highEf.
	lowEf, highEf, recalls := resultCount-1, maxEf, map[int]float64{}
	for highEf-lowEf > 1+lowEf/16 {
		ef := min(2*lowEf, (lowEf+highEf)/2)
		recalls[ef], err = r.measureRecall(ctx, ef, queries, truth)
		if err != nil {
			return err
		}
		if recalls[ef] < minRecall {
			lowEf = ef
		} else {
			highEf = ef
		}
	}
	recall, err := r.measureRecall(ctx, highEf, queries, truth)
	if err != nil {
		return err
	}
	for _, withFields := range []bool{true, false} {
		fields := map[string]any{"ef": highEf, "recall": recall, "recall_by_ef": recalls, "with_fields": withFields}
		if err := r.timeSearches(ctx, queries, withFields, fields); err != nil {
			return err
		}
	}
	return nil
}

// measureRecall computes the distances of the results itself. A tie is a hit.
func (r *runner) measureRecall(ctx context.Context, ef int, queries [][]float32, truth [][]model.Neighbor) (float64, error) {
	if err := r.system.setEf(ctx, ef); err != nil {
		return 0, err
	}
	var hitCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(searchConcurrency)
	for i, neighbors := range truth {
		group.Go(func() error {
			identities, err := r.system.searchNearest(ctx, queries[i], true)
			for _, identity := range identities {
				listing, isLive := r.model.GetListing(identity.Slot)
				if !isLive || listing.Identity != identity {
					return fmt.Errorf("search %d returned %s, which does not exist", i, identity.FormatID())
				}
				if r.isWithin(queries[i], listing, neighbors[len(neighbors)-1].Distance) {
					hitCount.Add(1)
				}
			}
			return err
		})
	}
	err := group.Wait()
	return float64(hitCount.Load()) / float64(resultCount*len(truth)), err
}

func (r *runner) isWithin(query []float32, listing workload.Listing, maxDistance float32) bool {
	distance := vector.ComputeDistance(vector.Cosine, query, r.generator.ComputeEmbedding(listing))
	return distance <= maxDistance || model.AreDistancesEqual(distance, maxDistance)
}

func (r *runner) timeSearches(ctx context.Context, queries [][]float32, withFields bool, fields map[string]any) error {
	start, err := sampleUsage(r.pids)
	if err != nil {
		return err
	}
	var searchCount atomic.Int64
	group, ctx := errgroup.WithContext(ctx)
	for range searchConcurrency {
		group.Go(func() (err error) {
			for err == nil && time.Since(start.time) < searchDuration {
				_, err = r.system.searchNearest(ctx, queries[searchCount.Add(1)%timedQueryCount], withFields)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return printMeasurement("search", r.pids, start, int(searchCount.Load()), fields)
}
