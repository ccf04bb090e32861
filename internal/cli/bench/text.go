package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

const (
	// pageSampleSize is the sample_size of a whole page.
	pageSampleSize = 1000
	// checkedTextCount searches of each class are compared with an evaluation of every listing.
	checkedTextCount = 25
)

// TextResult describes one class of text searches on an otherwise idle cluster.
type TextResult struct {
	Class string `json:"class"`
	*SearchPhase
}

// prepareText finds out whether the listings have text, and the parameters of their fields.
func (r *runner) prepareText(status *lagboundv1.StatusResponse) error {
	r.hasText = workload.DeclaresText(status.GetSchema().GetFields())
	if r.config.Traffic.NeedsText() && !r.hasText {
		return fmt.Errorf("title edits and --text-rate require the text fields %s and %s in the schema",
			workload.TitleField, workload.DescriptionField)
	}
	fields := map[string]model.TextField{}
	for _, index := range status.GetIndexes() {
		fields[index.GetField()] = model.TextField{Weight: index.GetWeight(), MeanLength: index.GetMeanLength()}
	}
	r.textScorer = model.TextScorer{Title: fields[workload.TitleField], Description: fields[workload.DescriptionField]}
	return nil
}

func (r *runner) drawTextRequest(random *rand.Rand, class workload.TextClass) *model.Request {
	request := &model.Request{
		Limit: r.config.Traffic.SearchK, Witness: r.model.DrawWitness(random, r.lagBound), IsRankedByText: !class.IsSortedByPrice,
	}
	request.Text, request.Filter = r.generator.DrawTextSearch(random, class, request.Witness.Listing)
	return request
}

func buildTextSearch(request *model.Request, class workload.TextClass) *lagboundv1.SearchRequest {
	search := &lagboundv1.SearchRequest{
		Text: request.Text.ToProto(), Filter: request.Filter.ToProto(), K: new(uint32(request.Limit)),
	}
	if class.IsPage {
		search.Count, search.Facets, search.SampleSize = true, newPageFacets(), new(uint32(pageSampleSize))
	}
	return search
}

// sendMixedTextSearch sends a search of any of workload.TextClasses.
func (r *runner) sendMixedTextSearch(ctx context.Context, target target, scheduled time.Time) error {
	return r.sendTextSearch(ctx, target, scheduled, workload.TextClasses[r.newRandom().IntN(len(workload.TextClasses))])
}

// sendTextSearch searches for words of a known listing's title.
func (r *runner) sendTextSearch(ctx context.Context, target target, scheduled time.Time, class workload.TextClass) error {
	request := r.drawTextRequest(r.newRandom(), class)
	return r.sendRead(ctx, target.requestType, scheduled, func(ctx context.Context) (func(model.Read) error, error) {
		if class.IsSortedByPrice {
			query := buildQuery(request)
			query.Filter[lagboundv1.TextKey] = &lagboundv1.Condition{Text: request.Text.ToProto()}
			response, err := target.Query(ctx, query)
			return func(read model.Read) error { return read.CheckResults(request, response.GetRecords()) }, err
		}
		response, err := target.Search(ctx, buildTextSearch(request, class))
		return func(read model.Read) error { return read.CheckResults(request, response.GetRecords()) }, err
	})
}

// runTextOnly measures the capacity and CPU cost of each class of text searches.
func (r *runner) runTextOnly(ctx context.Context) error {
	for _, class := range workload.TextClasses {
		r.beginPhase("text-only: " + class.Name)
		phase, err := r.measureReads(ctx, textRequest, func(ctx context.Context, target target, scheduled time.Time) error {
			return r.sendTextSearch(ctx, target, scheduled, class)
		})
		if err != nil {
			return err
		}
		r.report.TextOnly = append(r.report.TextOnly, TextResult{class.Name, phase})
	}
	return nil
}

// checkTextAnswers compares the counts and rankings of some searches with those of the model, after the writes.
func (r *runner) checkTextAnswers(ctx context.Context) error {
	if err := r.waitUntilSearchable(ctx); err != nil || r.model.GetUnresolvedCount() > 0 {
		return err
	}
	var requests []*model.Request
	for range checkedTextCount {
		for _, class := range workload.TextClasses {
			requests = append(requests, r.drawTextRequest(r.newRandom(), class))
		}
	}
	answers, err := r.model.FindTextAnswers(ctx, r.textScorer, requests)
	if err != nil {
		return err
	}
	return processRanges(ctx, recallConcurrency, len(requests), 1, func(i, _ int) error {
		search := buildTextSearch(requests[i], workload.TextClass{})
		search.Count = true
		response, err := r.clients.retrying.Search(ctx, search)
		if err == nil {
			r.reportViolation(r.model.CheckTextAnswer(r.textScorer, requests[i], answers[i], response))
		}
		return err
	})
}

func writeTextResults(w io.Writer, results []TextResult) {
	for _, result := range results {
		writeReadPhase(w, "text only, "+result.Class, result.SearchPhase)
	}
}
