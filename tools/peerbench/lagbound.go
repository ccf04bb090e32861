package main

import (
	"context"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

var lagboundMethods = [][]setting{listSettings("ef", resultCount, 1000)}

// lagboundSystem uses the Go client, whose retries cover OVERLOADED.
type lagboundSystem struct {
	client    *client.Client
	generator *workload.Generator
}

func connectLagbound(_ context.Context, address string, generator *workload.Generator) (system, error) {
	connection, err := client.New(client.Config{Endpoints: []string{address}, Timeout: 2 * time.Minute})
	return &lagboundSystem{client: connection, generator: generator}, err
}

func (l *lagboundSystem) writeBatch(ctx context.Context, changes []model.Change) error {
	request := &lagboundv1.WriteRequest{}
	for _, change := range changes {
		request.Operations = append(request.Operations, l.generator.BuildOperation(change.Kind, change.Listing))
	}
	response, err := l.client.Write(ctx, request)
	if err != nil {
		return err
	}
	return client.GetFirstError(response)
}

func (l *lagboundSystem) purgeExpired(ctx context.Context, cutoff int64, _ []string) error {
	filter := client.Filter{workload.ExpiresAtField: client.LessThan(cutoff)}
	purge, err := l.client.CreatePurge(ctx, &lagboundv1.CreatePurgeRequest{Filter: filter})
	if err != nil {
		return err
	}
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		response, err := l.client.GetPurge(ctx, &lagboundv1.GetPurgeRequest{PurgeId: purge.GetPurgeId()})
		return response.GetState() == lagboundv1.PurgeState_PURGE_STATE_DONE, err
	})
}

// waitUntilSearchable relies on a strong read, which waits for the indexes.
func (l *lagboundSystem) waitUntilSearchable(ctx context.Context) error {
	_, err := l.countRecords(ctx)
	return err
}

func (l *lagboundSystem) waitUntilSettled(ctx context.Context) error {
	return waitUntil(ctx, func(ctx context.Context) (bool, error) {
		status, err := l.client.Status(ctx, &lagboundv1.StatusRequest{})
		return status.GetTombstoneCount() == 0, err
	})
}

func (l *lagboundSystem) countRecords(ctx context.Context) (int64, error) {
	response, err := l.client.Count(ctx, &lagboundv1.CountRequest{Consistency: lagboundv1.Consistency_CONSISTENCY_STRONG})
	return int64(response.GetCount()), err
}

func (*lagboundSystem) listMethods() [][]setting { return lagboundMethods }

// searchNearest receives whole records, without their embeddings.
func (l *lagboundSystem) searchNearest(ctx context.Context, search workload.Search, s setting) (ids []string, _ error) {
	request := &lagboundv1.SearchRequest{
		Embedding: search.Embedding, K: new(uint32(resultCount)), Filter: search.Filter.ToProto(),
	}
	if s.effort > 0 {
		request.Ef = new(uint32(s.effort))
	}
	response, err := l.client.Search(ctx, request)
	for _, record := range response.GetRecords() {
		ids = append(ids, record.GetId())
	}
	return ids, err
}
