package bench

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/localcluster"
)

const (
	// failoverRate is the number of writes, and of searches, a second.
	failoverRate = 50
	// failoverBatchSize creates fall in every shard of a small cluster, with high probability.
	failoverBatchSize   = 24
	maxFailoverInFlight = 500
)

// Failover describes the requests that were sent only to the healthy nodes during a
// fault. It excludes the time that a client takes to leave a failed node.
type Failover struct {
	// Writes are retried until they are acknowledged, and searches until they are answered.
	Writes   RequestStats `json:"writes"`
	Searches RequestStats `json:"searches"`
}

// measureFailover sends requests for duration to random nodes outside failed,
// and returns when all have finished. It returns nil if every node has failed.
func (r *runner) measureFailover(ctx context.Context, failed []*localcluster.Node, duration time.Duration) *Failover {
	var healthy []*client.Client
	for index, node := range r.config.Local.GetNodes()[:len(r.clients.byEndpoint)] {
		if !slices.Contains(failed, node) {
			healthy = append(healthy, r.clients.byEndpoint[index])
		}
	}
	if len(healthy) == 0 {
		return nil
	}
	measure := func(send func(context.Context, *client.Client) error) RequestStats {
		var mutex sync.Mutex
		requests := newDistribution()
		record := func(counts Counts, latency time.Duration) {
			mutex.Lock()
			defer mutex.Unlock()
			requests.addRequest(counts, latency)
		}
		openLoop{
			start: time.Now(), duration: duration, rate: failoverRate, maxInFlight: maxFailoverInFlight,
			send: func(scheduled time.Time) {
				counts := Counts{Succeeded: 1}
				if send(ctx, healthy[r.newRandom().IntN(len(healthy))]) != nil {
					counts = Counts{Failed: 1}
				}
				record(counts, time.Since(scheduled))
			},
			skip: func() { record(Counts{Unsent: 1}, 0) },
		}.run(ctx)
		return requests.computeStats()
	}
	var failover Failover
	var searches sync.WaitGroup
	searches.Go(func() { failover.Searches = measure(r.searchUntilAnswered) })
	failover.Writes = measure(func(ctx context.Context, endpoint *client.Client) error {
		return r.writeBatch(ctx, endpoint, r.model.PlanCreates(failoverBatchSize), retryRefusals).err
	})
	searches.Wait()
	return &failover
}

func (r *runner) searchUntilAnswered(ctx context.Context, endpoint *client.Client) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	request, read := &model.Request{
		Limit: recallK, Embedding: r.generator.ComputeQuery(r.newRandom().Uint64()),
	}, r.model.BeginRead()
	defer read.End()
	for {
		response, err := endpoint.Search(ctx, r.buildSearch(request))
		if err == nil {
			r.reportViolation(read.CheckResults(request, response.GetRecords()))
		}
		if err == nil || !concurrent.Sleep(ctx, minRetryDelay) {
			return err
		}
	}
}
