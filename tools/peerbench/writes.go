package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	pollInterval = 100 * time.Millisecond
	waitTimeout  = 10 * time.Minute
)

// lastVersion numbers the acknowledged changes, because only Lagbound returns versions.
var lastVersion atomic.Uint64

func acknowledgeBatch(listings *model.Model, batch *model.Batch) error {
	results := make([]*lagboundv1.OperationResult, len(batch.Changes))
	for i, change := range batch.Changes {
		results[i] = &lagboundv1.OperationResult{Found: change.Kind != workload.Create, Version: lastVersion.Add(1)}
	}
	return listings.CompleteBatch(batch, results)
}

// sendBatches sends what planBatch returns, until that is nil.
func (s *server) sendBatches(ctx context.Context, planBatch func(sentCount int) *model.Batch) (sentCount int, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(s.concurrency)
	for ctx.Err() == nil {
		batch := planBatch(sentCount)
		if batch == nil {
			break
		}
		sentCount += len(batch.Changes)
		group.Go(func() error {
			if err := s.writeBatch(ctx, batch.Changes); err != nil {
				return err
			}
			return acknowledgeBatch(s.listings, batch)
		})
	}
	return sentCount, group.Wait()
}

func (s *server) sendCreates(ctx context.Context) (int, error) {
	return s.sendBatches(ctx, func(sentCount int) *model.Batch {
		if sentCount == s.recordCount {
			return nil
		}
		return s.listings.PlanCreates(min(s.batchSize, s.recordCount-sentCount))
	})
}

func (s *server) sendMix(ctx context.Context, mixName string) (int, error) {
	mix, err := workload.FindMix(mixName)
	if err != nil {
		return 0, err
	}
	deadline, random := time.Now().Add(s.writeDuration), rand.New(rand.NewPCG(lastVersion.Load(), 0))
	return s.sendBatches(ctx, func(sentCount int) *model.Batch {
		if sentCount > 0 && time.Now().After(deadline) {
			return nil
		}
		return s.listings.PlanBatch(random, mix, s.batchSize)
	})
}

func (s *server) sendPurge(ctx context.Context) (int, error) {
	purge, err := s.listings.BeginPurge(ctx)
	if err != nil {
		return 0, err
	}
	var ids []string
	for _, slot := range purge.Slots {
		listing, _ := s.listings.GetListing(slot)
		ids = append(ids, listing.FormatID())
	}
	purge.BeginJob()
	if err := s.purgeExpired(ctx, purge.Filter.ExpiresAt.End, ids); err != nil {
		return 0, err
	}
	purge.CompleteJob()
	return len(ids), nil
}

// writeSamples has an element for each pass.
type writeSamples struct{ rates, microseconds, kilobytes []float64 }

type sendFunc func(s *server, ctx context.Context) (changeCount int, err error)

// measureWrites ends the rate when the last change is searchable, and the costs when the server has settled.
func (s *server) measureWrites(ctx context.Context, send sendFunc, samples *writeSamples) error {
	startTime := time.Now()
	start, err := sampleUsage(s.pid)
	if err != nil {
		return err
	}
	changeCount, err := send(s, ctx)
	if err == nil {
		err = s.waitUntilSearchable(ctx)
	}
	duration := time.Since(startTime)
	if err == nil {
		err = s.waitUntilSettled(ctx)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", s.name, err)
	}
	end, err := sampleUsage(s.pid)
	if err != nil {
		return err
	}
	log.Printf("%s: %d changes were searchable after %s, and settled after %s",
		s.name, changeCount, duration, time.Since(startTime))
	count := float64(max(1, changeCount))
	samples.rates = append(samples.rates, count/duration.Seconds())
	samples.microseconds = append(samples.microseconds, float64((end.cpuTime-start.cpuTime).Microseconds())/count)
	samples.kilobytes = append(samples.kilobytes, float64(end.writtenBytes-start.writtenBytes)/1000/count)
	return s.checkRecordCount(ctx)
}

// compareLoads loads the servers concurrently, because the slowest takes minutes.
func compareLoads(ctx context.Context, servers []*server) error {
	samples := make([]writeSamples, len(servers))
	group, ctx := errgroup.WithContext(ctx)
	for i, s := range servers {
		group.Go(func() error { return s.measureWrites(ctx, (*server).sendCreates, &samples[i]) })
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	printWrites("load", servers, samples)
	return nil
}

func compareWrites(ctx context.Context, phase string, servers []*server, passCount int, send sendFunc) error {
	samples := make([]writeSamples, len(servers))
	for range passCount {
		for i, s := range servers {
			if err := s.measureWrites(ctx, send, &samples[i]); err != nil {
				return fmt.Errorf("%s: %w", phase, err)
			}
		}
	}
	printWrites(phase, servers, samples)
	return nil
}

func printWrites(phase string, servers []*server, samples []writeSamples) {
	printHeader(phase, "changes/s", "CPU µs each", "kB written each")
	for i, s := range servers {
		printRow(s.name, formatSamples(samples[i].rates),
			formatSamples(samples[i].microseconds), formatSamples(samples[i].kilobytes))
	}
}

func waitUntil(ctx context.Context, checkCondition func(context.Context) (bool, error)) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for ; ; time.Sleep(pollInterval) {
		if isMet, err := checkCondition(ctx); isMet || err != nil {
			return err
		}
	}
}
