package bench

import (
	"context"
	"fmt"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/client"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// readTimeout also bounds how long the model keeps superseded versions.
	readTimeout = 10 * time.Second
	queryLimit  = 20
)

// sendFunc sends, measures and checks one read.
type sendFunc func(ctx context.Context, target target, scheduled time.Time) error

// sendRead measures one read, retrying it while the cluster is unavailable.
// attempt returns the function that checks its answer, which is not timed.
// The error of a failed read is recorded as well as returned.
func (r *runner) sendRead(ctx context.Context, requestType string, scheduled time.Time, attempt func(
	context.Context,
) (func(model.Read) error, error)) error {
	request := r.beginRequest(requestType, scheduled)
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		read := r.model.BeginRead()
		checkAnswer, err := attempt(ctx)
		if err == nil {
			request.finish(Counts{Succeeded: 1})
			r.reportViolation(checkAnswer(read))
			read.End()
			return nil
		}
		read.End()
		if code := client.GetCode(err); code != client.Unavailable || !concurrent.Sleep(ctx, delay) {
			if code == client.Overloaded {
				request.finish(Counts{Refused: 1})
			} else {
				request.finish(Counts{Failed: 1})
			}
			r.recordError(requestType, err)
			return err
		}
	}
}

// recordError keeps the first message of each request type and error code, unless err is nil.
func (r *runner) recordError(requestType string, err error) {
	if err == nil {
		return
	}
	key := requestType + " " + apierror.GetCodeName(client.GetCode(err))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report.FirstErrors == nil {
		r.report.FirstErrors = map[string]string{}
	}
	if r.report.FirstErrors[key] == "" {
		r.report.FirstErrors[key] = err.Error()
		fmt.Fprintf(r.config.Progress, "first %s: %s\n", key, err)
	}
}

// sendKeyRead reads the latest id of a Zipf-distributed slot.
func (r *runner) sendKeyRead(ctx context.Context, target target, scheduled time.Time) error {
	identity := workload.Identity{Partition: uint32(r.config.Partition)}
	if slotCount := r.model.GetSlotCount(); slotCount > 0 {
		listing, _ := r.model.GetListing(uint32(workload.ComputeZipfRank(r.newRandom().Float64(), int(slotCount))))
		identity = listing.Identity
	}
	return r.sendRead(ctx, target.requestType, scheduled, func(ctx context.Context) (func(model.Read) error, error) {
		response, err := target.Get(ctx, &lagboundv1.GetRequest{Id: identity.FormatID()})
		if client.GetCode(err) == client.NotFound {
			err = nil
		}
		return func(read model.Read) error { return read.CheckKeyRead(identity, response.GetRecord()) }, err
	})
}

// sendQuery requests the cheapest listings under a filter that a known listing matches.
func (r *runner) sendQuery(ctx context.Context, target target, scheduled time.Time) error {
	random := r.newRandom()
	request := &model.Request{Limit: queryLimit, Witness: r.model.DrawWitness(random, r.lagBound)}
	request.Filter = workload.DrawQueryFilter(random, r.generator.ComputeFields(request.Witness.Listing))
	return r.sendRead(ctx, target.requestType, scheduled, func(ctx context.Context) (func(model.Read) error, error) {
		response, err := target.Query(ctx, buildQuery(request))
		return func(read model.Read) error { return read.CheckResults(request, response.GetRecords()) }, err
	})
}

// sendSearch searches for a new embedding, without a filter.
func (r *runner) sendSearch(ctx context.Context, target target, scheduled time.Time) error {
	random := r.newRandom()
	request := &model.Request{
		Limit: r.config.Traffic.SearchK, Embedding: r.generator.ComputeQuery(random.Uint64()),
		Witness: r.model.DrawWitness(random, r.lagBound),
	}
	_, err := r.sendSearchRequest(ctx, target, scheduled, request)
	return err
}

func (r *runner) sendSearchRequest(
	ctx context.Context, target target, scheduled time.Time, request *model.Request,
) (records []*lagboundv1.Record, err error) {
	err = r.sendRead(ctx, target.requestType, scheduled, func(ctx context.Context) (func(model.Read) error, error) {
		response, err := target.Search(ctx, r.buildSearch(request))
		records = response.GetRecords()
		return func(read model.Read) error { return read.CheckResults(request, records) }, err
	})
	return records, err
}

func buildQuery(request *model.Request) *lagboundv1.QueryRequest {
	order := request.Ranking.BuildOrder()
	query := &lagboundv1.QueryRequest{
		Filter: request.Filter.ToProto(), Limit: new(uint32(request.Limit)), OrderBy: order[0], ThenBy: order[1:],
	}
	if request.Text != nil {
		query.Filter[lagboundv1.TextKey] = &lagboundv1.Condition{Text: request.Text.ToProto()}
	}
	return query
}

func (r *runner) buildSearch(request *model.Request) *lagboundv1.SearchRequest {
	search := &lagboundv1.SearchRequest{
		Embedding: request.Embedding, Filter: request.Filter.ToProto(), K: new(uint32(request.Limit)),
	}
	search.Boosts = request.Ranking.BuildBoosts()
	if request.Text != nil {
		search.Text = request.Text.ToProto()
	}
	if ef := r.config.Traffic.SearchEF; ef > 0 && request.Embedding != nil {
		search.Ef = &ef
	}
	return search
}
