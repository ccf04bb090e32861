package coordinator

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/coordinator/textstats"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/expansion"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textcomponent"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
)

// textAnalysis is what the requests of one schema version need to analyze queries and records.
type textAnalysis struct {
	schemaVersion uint64
	componentID   record.ComponentID
	kind          textcomponent.Kind
	parser        *expansion.Parser
	// batches holds *bm25.Batch values for kind.
	batches sync.Pool
}

// textResources is what all requests with text share.
type textResources struct {
	statistics *textstats.Manager
	// slots is that of each textMeter.
	slots *semaphore.Weighted
	mutex sync.Mutex
	// analysis is that of the last schema, because thousands of synonyms take milliseconds to parse.
	analysis *textAnalysis
}

func (r *textResources) getAnalysis(schema *record.Schema) (*textAnalysis, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if cached := r.analysis; cached != nil && cached.schemaVersion == schema.Version &&
		cached.componentID == schema.Text.Index.ID {
		return cached, nil
	}
	kind, err := textschema.NewKind(schema.Text.Index)
	if err != nil {
		return nil, err
	}
	parser := expansion.NewParser(kind.Analyzer, schema.Text.Synonyms)
	r.analysis = &textAnalysis{schemaVersion: schema.Version, componentID: schema.Text.Index.ID, kind: kind, parser: parser}
	r.analysis.batches.New = func() any { return bm25.NewBatch(kind.Analyzer, kind.ListParameters()) }
	return r.analysis, nil
}

// textSession analyzes the queries and records of one request. It is not safe for concurrent use.
type textSession struct {
	*textAnalysis
	// statistics reports to meter.
	statistics *termstats.Statistics
	meter      textMeter
	batch      *bm25.Batch
	texts      [][]byte
	initials   analyzer.Initials
}

// openText sets s.text, until closeText is called. The schema must have a text index.
func (s *session) openText(ctx context.Context) (closeText func(), _ error) {
	analysis, err := s.textResources.getAnalysis(s.schema)
	if err != nil {
		return nil, apierror.New(apierror.Unavailable, "this node cannot analyze text: %v", err)
	}
	batch := analysis.batches.Get().(*bm25.Batch)
	s.text = &textSession{textAnalysis: analysis, meter: textMeter{ctx: ctx, slots: s.textResources.slots}, batch: batch}
	s.text.statistics = s.textResources.statistics.WaitForStatistics(ctx).WithMeter(&s.text.meter)
	return func() { s.text.releaseSlot(); s.text = nil; analysis.batches.Put(batch) }, nil
}

// analyzeRecord makes the current text of base the only document of batch. It omits the text once the meter has
// ended the request.
func (t *textSession) analyzeRecord(batch *bm25.Batch, base *record.Record) {
	t.texts = t.kind.AppendTexts(t.texts[:0], base.Parts.GetText())
	for i, text := range t.texts {
		if !t.meter.AddWork(analyzer.EstimateNanoseconds(text)) {
			t.texts[i] = nil
		}
	}
	batch.Reset()
	batch.AddDocument(t.texts)
}

// scoreRecord returns the score that an index with the current text of base gives it, or 0 if it does not match.
func (t *textSession) scoreRecord(query *request.TextQuery, base *record.Record) int {
	t.initials = query.Resolution.Query.CollectInitials()
	t.batch.SelectInitials(&t.initials)
	t.batch.SelectPrefix(query.Resolution.Query.Prefix)
	t.analyzeRecord(t.batch, base)
	return query.Resolution.Query.ComputePrefixScore(t.batch.GetImpact, t.batch.GetCompletionImpact())
}

// matchesFilter reports whether base matches the resolved textFilter. Without one, t may be nil.
func (t *textSession) matchesFilter(textFilter *request.TextQuery, base *record.Record) bool {
	return textFilter == nil || t.scoreRecord(textFilter, base) > 0
}
