package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/cli/bench/model"
	"github.com/lagbound/lagbound/internal/cli/workload"
)

// checkedTextCount requests of each class are compared with an evaluation of every listing.
const checkedTextCount = 25

// TextResult describes one class of text searches on an otherwise idle cluster.
type TextResult struct {
	Class string `json:"class"`
	*SearchPhase
}

// prepareText finds out whether the listings have text and signals, and the parameters of their text fields.
func (r *runner) prepareText(status *lagboundv1.StatusResponse) error {
	r.hasText = workload.DeclaresText(status.GetSchema().GetFields())
	if r.config.Traffic.NeedsText() && !r.hasText {
		return fmt.Errorf("title edits, --text-rate and --page-rate require the text fields %s and %s in the schema",
			workload.TitleField, workload.DescriptionField)
	}
	r.hasSignals = workload.DeclaresSignals(status.GetSchema().GetFields())
	if r.config.Traffic.Rates.Pages > 0 && !r.hasSignals {
		return fmt.Errorf("--page-rate requires the fields %s (bool), %s (timestamp), %s (int64) and %s (geo_point) in the schema",
			workload.PromotedField, workload.ListedAtField, workload.FavoritesField, workload.LocationField)
	}
	fields := map[string]model.TextField{}
	for _, index := range status.GetIndexes() {
		fields[index.GetField()] = model.TextField{Weight: index.GetWeight(), MeanLength: index.GetMeanLength()}
	}
	r.textScorer = model.TextScorer{Title: fields[workload.TitleField], Description: fields[workload.DescriptionField]}
	return nil
}

// listPageClasses returns the classes that the schema allows.
func (r *runner) listPageClasses() []workload.PageClass {
	if r.hasSignals {
		return slices.Concat(workload.TextClasses, workload.PageClasses, workload.FrequentWordClasses)
	}
	return workload.TextClasses
}

func (r *runner) drawPageRequest(class workload.PageClass) *model.Request {
	random := r.newRandom()
	witness := r.model.DrawWitness(random, r.lagBound)
	page := r.generator.DrawPage(random, class, witness.Listing)
	return &model.Request{
		Filter: page.Filter, Embedding: page.Embedding, Text: page.Text, Ranking: page.Ranking, Witness: witness,
		IsRankedByText: page.Text != nil && class.Order == nil, HasFacets: class.HasFacets, Limit: r.config.Traffic.SearchK,
	}
}

// fetchPage sends a search or a query. With hasCount it asks for the count, also without facets.
func (r *runner) fetchPage(ctx context.Context, service service, request *model.Request, hasCount bool) (model.Page, error) {
	var facets map[string]*lagboundv1.Facet
	var sampleSize *uint32
	if request.HasFacets {
		facets, sampleSize, hasCount = newPageFacets(), new(uint32(model.PageSampleSize)), true
	}
	if request.IsQuery() {
		query := buildQuery(request)
		query.Count, query.Facets, query.SampleSize = hasCount, facets, sampleSize
		return service.Query(ctx, query)
	}
	search := r.buildSearch(request)
	search.Count, search.Facets, search.SampleSize = hasCount, facets, sampleSize
	return service.Search(ctx, search)
}

// newPageSender returns a function that sends a request of one of classes, which a known listing matches.
func (r *runner) newPageSender(classes ...workload.PageClass) sendFunc {
	return func(ctx context.Context, target target, scheduled time.Time) error {
		request := r.drawPageRequest(classes[r.newRandom().IntN(len(classes))])
		return r.sendRead(ctx, target.requestType, scheduled, func(ctx context.Context) (func(model.Read) error, error) {
			page, err := r.fetchPage(ctx, target, request, false)
			return func(read model.Read) error { return read.CheckResults(request, page.GetRecords()) }, err
		})
	}
}

// runTextOnly measures the capacity and CPU cost of each class of text searches and whole pages.
func (r *runner) runTextOnly(ctx context.Context) error {
	for _, class := range r.listPageClasses() {
		r.beginPhase("text-only: " + class.Name)
		phase, err := r.measureReads(ctx, textRequest, r.newPageSender(class))
		if err != nil {
			return err
		}
		r.report.TextOnly = append(r.report.TextOnly, TextResult{class.Name, phase})
	}
	return nil
}

// checkTextAnswers compares the counts, facets and rankings of some requests with those of the model, after the writes.
func (r *runner) checkTextAnswers(ctx context.Context) error {
	if err := r.waitUntilSearchable(ctx); err != nil || r.model.GetUnresolvedCount() > 0 {
		return err
	}
	var requests []*model.Request
	for _, class := range r.listPageClasses() {
		for i := 0; i < checkedTextCount && !class.HasEmbedding; i++ {
			requests = append(requests, r.drawPageRequest(class))
		}
	}
	answers, err := r.model.FindPageAnswers(ctx, r.textScorer, requests)
	if err != nil {
		return err
	}
	return processRanges(ctx, recallConcurrency, len(requests), 1, func(i, _ int) error {
		page, err := r.fetchPage(ctx, r.clients.retrying, requests[i], true)
		if err == nil {
			r.reportViolation(r.model.CheckPageAnswer(r.textScorer, requests[i], &answers[i], page))
		}
		return err
	})
}

func writeTextResults(w io.Writer, results []TextResult) {
	for _, result := range results {
		writeReadPhase(w, "text only, "+result.Class, result.SearchPhase)
	}
}
