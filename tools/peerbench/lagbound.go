package main

import (
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

type operationResult = lagboundv1.OperationResult

// lagboundSystem uses the Go client, whose retries cover OVERLOADED.
type lagboundSystem struct {
	client    *client.Client
	generator *workload.Generator
	ef        uint32
}

func connectLagbound(addresses []string, generator *workload.Generator) (system, error) {
	connection, err := client.New(client.Config{Endpoints: addresses, Timeout: 2 * time.Minute})
	return &lagboundSystem{client: connection, generator: generator}, err
}

func (l *lagboundSystem) writeBatch(ctx context.Context, batch *model.Batch) ([]*operationResult, error) {
	request := &lagboundv1.WriteRequest{}
	for _, change := range batch.Changes {
		request.Operations = append(request.Operations, l.generator.BuildOperation(change.Kind, change.Listing))
	}
	response, err := l.client.Write(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.GetResults(), client.GetFirstError(response)
}

func (l *lagboundSystem) purgeExpired(ctx context.Context, cutoff int64) error {
	purge, err := l.client.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{Filter: client.Filter{workload.ExpiresAtField: client.LessThan(cutoff)}})
	if err != nil {
		return err
	}
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		response, err := l.client.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: purge.GetPurgeId()})
		return response.GetState() == lagboundv1.PurgeState_PURGE_STATE_DONE, err
	})
}

// isIndexed relies on the lag of an unindexed change growing past pollInterval
// within confirmationCount polls.
func (l *lagboundSystem) isIndexed(ctx context.Context) (bool, error) {
	status, err := l.client.Status(ctx, &lagboundv1.StatusRequest{})
	for _, shard := range status.GetShards() {
		for _, replica := range shard.GetReplicas() {
			if replica.GetState() != lagboundv1.ReplicaState_REPLICA_STATE_SERVING {
				return false, err
			}
		}
	}
	return int64(status.GetMaxIndexLagMs()) < pollInterval.Milliseconds(), err
}

func (l *lagboundSystem) isReclaimed(ctx context.Context, _ time.Time) (bool, error) {
	status, err := l.client.Status(ctx, &lagboundv1.StatusRequest{})
	return status.GetTombstoneCount() == 0, err
}

func (l *lagboundSystem) countRecords(ctx context.Context) (int64, error) {
	response, err := l.client.Count(ctx, &lagboundv1.CountRequest{Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
	return int64(response.GetCount()), err
}

func (l *lagboundSystem) setEf(_ context.Context, ef int) error {
	l.ef = uint32(ef)
	return nil
}

// searchNearest always receives whole records, without their embeddings.
func (l *lagboundSystem) searchNearest(ctx context.Context, query []float32, _ bool) ([]workload.Identity, error) {
	response, err := l.client.Search(ctx, &lagboundv1.SearchRequest{Embedding: query, K: new(uint32(resultCount)), Ef: &l.ef})
	var identities []workload.Identity
	for _, record := range response.GetRecords() {
		identity, isValid := workload.ParseID(record.GetId())
		if !isValid {
			return nil, fmt.Errorf("a search returned id %q; expected the id of a generated listing", record.GetId())
		}
		identities = append(identities, identity)
	}
	return identities, err
}
