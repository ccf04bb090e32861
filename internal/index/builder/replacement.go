package builder

import (
	"errors"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/textindex/textschema"
	"github.com/lagbound/lagbound/internal/storage/store"
)

// growthSampleCount is the number of texts that measureTextGrowth analyzes, among up to sampleStepCount records.
const growthSampleCount = 128

// textGrowth is the result of measureTextGrowth for the declared analyzer of a schema.
type textGrowth struct {
	schemaVersion uint64
	factor        float64
}

// EstimateTextIndex returns the index memory of another text index with the analyzer of that name, and what is free for it.
func (b *Builder) EstimateTextIndex(analyzerName string) (requiredBytes, availableBytes int64, err error) {
	current, err := b.GetIndex()
	if err != nil {
		return 0, 0, err
	}
	schema := b.GetSchema()
	growth, err := b.measureTextGrowth(schema, analyzerName)
	if err != nil {
		return 0, 0, err
	}
	return current.EstimateTextIndex(schema, growth)
}

// measureTextGrowth returns how many times the postings of the present text index it would have with the analyzer of that
// name, and at least 1. Word terms add from a third in English to nearly all in a language with many inflections.
func (b *Builder) measureTextGrowth(schema *record.Schema, analyzerName string) (factor float64, _ error) {
	if schema.Text.Index == nil || schema.Text.Index.Analyzer == analyzerName {
		return 1, nil
	}
	var texts []record.Fields
	recordCount, isTextPart := 0, func(id record.PartID) bool { return id == record.TextPart }
	err := b.config.Store.WithView(func(view *store.View) error {
		return view.ScanParts(record.FullRange, record.Key{}, isTextPart,
			func(_ record.Key, stored *record.Record, _ record.Embedding) (bool, error) {
				if recordCount++; len(stored.Parts.GetText()) > 0 {
					texts = append(texts, slices.Clone(stored.Parts.GetText()))
				}
				return len(texts) < growthSampleCount && recordCount < sampleStepCount, nil
			})
	})
	if err != nil {
		return 1, fmt.Errorf("sample the texts: %w", err)
	}
	changed := *schema.Text.Index
	changed.Analyzer = analyzerName
	presentCount, presentError := textschema.CountPostings(schema.Text.Index, texts)
	changedCount, changedError := textschema.CountPostings(&changed, texts)
	if err := errors.Join(presentError, changedError); err != nil {
		return 1, err
	}
	return max(1, float64(changedCount)/float64(max(1, presentCount))), nil
}

// estimateReplacementBytes returns the free memory from which a text index may be built beside the present one.
func (r *run) estimateReplacementBytes() int64 {
	schema := r.backfill.schema
	if r.textGrowth.factor == 0 || r.textGrowth.schemaVersion != schema.Version {
		// After an error the growth is 1, and a failed attempt shows what the index needs.
		r.textGrowth.schemaVersion = schema.Version
		r.textGrowth.factor, _ = r.builder.measureTextGrowth(schema, schema.Text.Analyzer)
	}
	// The only error is that of a closed index, which ends the run.
	indexBytes, _, _ := r.index.EstimateTextIndex(schema, r.textGrowth.factor)
	return r.index.GetStats().ComputeReplacementRetryBytes(indexBytes)
}

// hasRoomForReplacement keeps an attempt that cannot succeed from taking the memory of writes.
func (r *run) hasRoomForReplacement() bool {
	return r.index.GetStats().KeywordBytesAvailable >= r.estimateReplacementBytes()
}

// suspendReplacement requires that the index lacks the replacement. The next attempt needs at least failedBytes.
func (r *run) suspendReplacement(failedBytes int64) error {
	r.backfill.suspension = &suspension{requiredBytes: max(failedBytes, r.estimateReplacementBytes()), failedBytes: failedBytes}
	r.publishBackfill()
	return nil
}

// updateReplacementEstimate follows the size of the present text index.
func (r *run) updateReplacementEstimate() {
	s := r.backfill.suspension
	if requiredBytes := max(s.failedBytes, r.estimateReplacementBytes()); requiredBytes != s.requiredBytes {
		s.requiredBytes = requiredBytes
		r.publishBackfill()
	}
}

// dropCompleteReplacementIfFull gives writes the memory of a replacement that waits for the builds of other nodes.
func (r *run) dropCompleteReplacementIfFull() error {
	schema := r.backfill.schema
	replacement := schema.GetTextReplacement()
	if replacement == nil || !slices.Contains(r.listCompleteComponents(), replacement.ID) ||
		!r.index.GetStats().MustSuspendReplacement(true) {
		return nil
	}
	return r.restartComponent(replacement.ID)
}
