package textcomponent

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// maxRareTermCount bounds the reads beyond the sample to about a second. See journal/text-on-nodes.md.
const maxRareTermCount = 20_000

// RecordSource reads the record.TextPart of base records. A part is valid only until the next call.
type RecordSource interface {
	// ScanTexts visits the records of keyRange in key order, until visit returns false or an error.
	ScanTexts(keyRange record.Range, visit func(part record.Fields) (bool, error)) error
	// ReadText returns nil for an absent record.
	ReadText(key record.Key) (record.Fields, error)
}

// wordBytesPerScratchByte bounds wordCollector.parts, which are on the heap, by the budget of its counter.
const wordBytesPerScratchByte = 4

// wordCollector counts the unstemmed words of some records.
type wordCollector struct {
	*Component
	ctx     context.Context
	records RecordSource
	budget  *memory.Budget
	// parts have, as their terms, the words of the earlier counters, in a fraction of their memory.
	parts      []*termstats.Statistics
	partsBytes int
	counter    *termstats.WordCounter
	texts      [][]byte
}

// addWords counts the words of a uniform sample. For each term that the sample lacks, it then adds one record, so that
// a rare word is found quickly too. Beyond maxRareTermCount, such a term stands for its words.
func (c *Component) addWords(
	ctx context.Context, scope rowtable.Scope, statistics *termstats.Statistics, records RecordSource, budget *memory.Budget,
) (*termstats.Statistics, error) {
	w := &wordCollector{Component: c, ctx: ctx, records: records, budget: budget}
	defer w.closeCounter()
	isComplete, err := w.addSample(scope.Ranges)
	err = cmp.Or(err, w.flushCounter())
	if err == nil && !isComplete {
		err = cmp.Or(w.addRareTerms(rowtable.Scope{Ranges: scope.Ranges}, statistics), w.flushCounter())
	}
	if err == nil && !isComplete {
		err = w.addMissingTerms(statistics)
	}
	if err != nil {
		return nil, err
	}
	if isComplete {
		return statistics.ReplaceWords(termstats.SumTerms(w.parts))
	}
	return statistics.ReplaceWordsBySample(termstats.SumTerms(w.parts), c.kind.Analyzer.StemString)
}

func (w *wordCollector) closeCounter() {
	if w.counter != nil {
		w.counter.Close()
		w.counter = nil
	}
}

// addPart merges the parts only once they exceed their memory, because a merge of 250,000 words takes half a second.
func (w *wordCollector) addPart(frequencies termstats.Frequencies) error {
	part, err := termstats.Build(0, frequencies, nil)
	if err != nil {
		return err
	}
	maxBytes := wordBytesPerScratchByte * int(w.budget.Limit())
	if w.parts, w.partsBytes = append(w.parts, part), w.partsBytes+len(part.GetEncoding()); w.partsBytes <= maxBytes {
		return nil
	}
	if part, err = termstats.Merge(w.parts); err == nil {
		part, err = part.Truncate(maxBytes / 2)
	}
	if err == nil {
		w.parts, w.partsBytes = []*termstats.Statistics{part}, len(part.GetEncoding())
	}
	return err
}

// flushCounter moves the counter's words to w.parts.
func (w *wordCollector) flushCounter() error {
	if w.counter == nil {
		return nil
	}
	defer w.closeCounter()
	return w.addPart(w.counter.IterateFrequencies())
}

// addText skips a text whose words alone exceed the budget.
func (w *wordCollector) addText(part record.Fields) (err error) {
	w.texts = w.GetKind().AppendTexts(w.texts[:0], part)
	if w.counter != nil {
		if err := w.counter.AddDocument(w.texts); !errors.Is(err, memory.ErrExhausted) {
			return cmp.Or(err, w.ctx.Err())
		}
	}
	if err := w.flushCounter(); err != nil {
		return err
	}
	if w.counter, err = termstats.NewWordCounter(w.budget, w.kind.Analyzer, w.kind.ListParameters()); err != nil {
		return err
	}
	return ignoreExhaustion(w.counter.AddDocument(w.texts))
}

// addSample reads the first records in key order, which is that of a hash.
func (w *wordCollector) addSample(ranges []record.Range) (isComplete bool, err error) {
	count := 0
	for _, keyRange := range ranges {
		err := w.records.ScanTexts(keyRange, func(part record.Fields) (bool, error) {
			count++
			return count < termstats.SampledDocumentCount, w.addText(part)
		})
		if err != nil || count == termstats.SampledDocumentCount {
			return false, err
		}
	}
	return true, nil
}

// newMissingTermFilter returns the test for a term that is the stem of no word of w.parts.
func (w *wordCollector) newMissingTermFilter() func(term []byte) bool {
	seed := maphash.MakeSeed()
	var sampledStems []uint64
	for word := range termstats.SumTerms(w.parts) {
		sampledStems = append(sampledStems, maphash.Bytes(seed, w.kind.Analyzer.StemWord(word)))
	}
	slices.Sort(sampledStems)
	return func(term []byte) bool {
		_, isSampled := slices.BinarySearch(sampledStems, maphash.Bytes(seed, term))
		return !isSampled
	}
}

func (w *wordCollector) addMissingTerms(statistics *termstats.Statistics) error {
	isMissing := w.newMissingTermFilter()
	return w.addPart(func(yield func([]byte, int) bool) {
		for term := range statistics.IterateTerms() {
			if isMissing(term) && !yield(term, 1) {
				return
			}
		}
	})
}

func (w *wordCollector) addRareTerms(scope rowtable.Scope, statistics *termstats.Statistics) error {
	for _, term := range statistics.SelectTerms(w.newMissingTermFilter(), maxRareTermCount) {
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
