package textcomponent

import (
	"context"
	"hash/maphash"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// These bound the records whose words are read, to about a second each. See journal/text-on-nodes.md.
const sampledRecordCount, maxRareTermCount = 50_000, 20_000

// RecordSource reads the record.TextPart of base records. A part is valid only until the next call.
type RecordSource interface {
	// ScanTexts visits the records of keyRange in key order, until visit returns false or an error.
	ScanTexts(keyRange record.Range, visit func(part record.Fields) (bool, error)) error
	// ReadText returns nil for an absent record.
	ReadText(key record.Key) (record.Fields, error)
}

// wordCollector counts the unstemmed words of some records.
type wordCollector struct {
	*Component
	ctx     context.Context
	records RecordSource
	counter *termstats.WordCounter
	texts   [][]byte
}

// addWords counts the words of a uniform sample. For each term that the sample lacks, it then adds one record, so that
// a rare word is corrected and suggested too. It keeps the words so far if budget is exhausted.
func (c *Component) addWords(
	ctx context.Context, scope rowtable.Scope, statistics *termstats.Statistics, records RecordSource, budget *memory.Budget,
) (*termstats.Statistics, error) {
	counter, err := termstats.NewWordCounter(budget, c.kind.Analyzer, c.kind.ListParameters())
	if err != nil {
		return nil, err
	}
	defer counter.Close()
	w := &wordCollector{Component: c, ctx: ctx, records: records, counter: counter}
	isComplete, err := w.addSample(scope.Ranges)
	if err == nil && !isComplete {
		err = w.addRareTerms(rowtable.Scope{Ranges: scope.Ranges}, statistics)
	}
	if err := ignoreExhaustion(err); err != nil {
		return nil, err
	}
	return statistics.ReplaceWords(counter.IterateFrequencies())
}

func (w *wordCollector) addText(part record.Fields) error {
	w.texts = w.kind.AppendTexts(w.texts[:0], part)
	if err := w.counter.AddDocument(w.texts); err != nil {
		return err
	}
	return w.ctx.Err()
}

// addSample reads the first records in key order, which is that of a hash.
func (w *wordCollector) addSample(ranges []record.Range) (isComplete bool, err error) {
	count := 0
	for _, keyRange := range ranges {
		err := w.records.ScanTexts(keyRange, func(part record.Fields) (bool, error) {
			count++
			return count < sampledRecordCount, w.addText(part)
		})
		if err != nil || count == sampledRecordCount {
			return false, err
		}
	}
	return true, nil
}

func (w *wordCollector) addRareTerms(scope rowtable.Scope, statistics *termstats.Statistics) error {
	seed := maphash.MakeSeed()
	var sampledStems []uint64
	for word := range w.counter.IterateFrequencies() {
		sampledStems = append(sampledStems, maphash.Bytes(seed, w.kind.Analyzer.StemWord(word)))
	}
	slices.Sort(sampledStems)
	isMissing := func(term []byte) bool {
		_, isSampled := slices.BinarySearch(sampledStems, maphash.Bytes(seed, term))
		return !isSampled
	}
	for _, term := range statistics.SelectTerms(isMissing, maxRareTermCount) {
		query := textquery.Query{Clauses: []textquery.Clause{{{{Text: term.Text, Weight: 1}}}}}
		s := &search{Component: w.Component, request: &SearchRequest{Scope: scope, Query: query, Limit: 1}, isUncharged: true}
		if err := s.collectHits(w.ctx); err != nil {
			return err
		}
		for _, hit := range s.hits.Compact() {
			part, err := w.records.ReadText(hit.Key)
			if err == nil {
				err = w.addText(part)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}
