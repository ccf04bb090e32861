package textindex

import (
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

const bytesPerFrequency = 4

// EstimateStatisticsBytes returns the scratch memory with which BuildStatistics needs only one pass. It needs no lock.
func (x *Index) EstimateStatisticsBytes() int64 {
	return memory.EstimateArrayBytes(bytesPerFrequency * int64(x.dictionary.GetIDLimit()))
}

// BuildStatistics counts the documents of each term, among the live ones that pass source.Filter. It takes the lock
// briefly for each segment. If the counters of all terms exceed scratchBudget, it reads the segments several times.
// Its terms, and the words of an index with word terms, each take up to about maxSetBytes.
//
// If isExact, the result depends only on the documents at one moment of the call, and not on the segments that hold
// them. Otherwise documents were changed or merged meanwhile, and some may be missed or counted twice.
func (x *Index) BuildStatistics(source rowtable.Source, scratchBudget *memory.Budget, maxSetBytes int,
) (statistics *termstats.Statistics, isExact bool, err error) {
	defer x.dictionary.SuspendRemovals()()
	idLimit := x.dictionary.GetIDLimit()
	passLength := max(1, idLimit)
	for passLength > 1 && memory.EstimateArrayBytes(bytesPerFrequency*int64(passLength)) > scratchBudget.Limit() {
		passLength = (passLength + 1) / 2
	}
	frequencies, err := memory.NewArray[uint32](scratchBudget, passLength)
	if err != nil {
		return nil, false, err
	}
	defer frequencies.Close()
	if err := frequencies.Grow(passLength); err != nil {
		return nil, false, err
	}
	counter := frequencyCounter{index: x, source: source, frequencies: frequencies.Items[:passLength], states: map[uint64]bool{}}
	for statistics = termstats.GetEmpty(); counter.firstID < max(1, idLimit); counter.firstID += passLength {
		part, err := counter.buildPart(maxSetBytes)
		if err == nil && counter.firstID > 0 {
			part, err = termstats.Merge([]*termstats.Statistics{statistics, part})
		}
		if err != nil {
			return nil, false, err
		}
		statistics = part
	}
	isExact = len(counter.states) <= 1 && x.dictionary.GetIDLimit() == idLimit
	if x.config.Analyzer.HasWordTerms() {
		statistics, err = statistics.ResolveWordTerms(x.config.Analyzer)
	}
	return statistics, isExact, err
}

// frequencyCounter counts the documents of the terms whose IDs are from firstID on.
type frequencyCounter struct {
	index       *Index
	source      rowtable.Source
	firstID     int
	frequencies []uint32
	// states has the sum of the version and the change count at each segment. Each change raises it.
	states map[uint64]bool

	documents postings.Bitmap
	rows      []uint32
	buffer    []uint16
}

// buildPart returns the statistics of one pass. Only the first has a document count, so that the parts add up.
func (c *frequencyCounter) buildPart(maxSetBytes int) (*termstats.Statistics, error) {
	clear(c.frequencies)
	documentCount := 0
	runShared := func(read func() error) error { return c.source.RunSlice(func() { _ = read() }) }
	err := c.index.walkSegments(runShared, func(current *segment) {
		c.states[c.index.version+c.index.changeCount.Load()] = true
		if c.selectDocuments(current); c.firstID == 0 {
			documentCount += c.documents.CountIntersection(c.documents)
		}
	}, c.countPostings)
	if err != nil {
		return nil, err
	}
	var wordTerms termstats.Frequencies
	if c.index.config.Analyzer.HasWordTerms() {
		wordTerms = c.iterateFrequencies(analyzer.WordMarker)
	}
	return termstats.BuildWithin(maxSetBytes, documentCount, c.iterateFrequencies(""), wordTerms)
}

// iterateFrequencies yields the word terms if prefix is analyzer.WordMarker, and all other terms if it is empty.
func (c *frequencyCounter) iterateFrequencies(prefix string) termstats.Frequencies {
	return func(yield func([]byte, int) bool) {
		c.index.dictionary.VisitTerms(prefix, func(term termdict.Term) bool {
			frequency := c.findFrequency(term.ID)
			isSkipped := frequency == nil || *frequency == 0 || prefix == "" && analyzer.IsWordTerm(term.Text)
			return isSkipped || yield(term.Text, int(*frequency))
		})
	}
}

func (c *frequencyCounter) selectDocuments(current *segment) {
	c.documents = append(c.documents[:0], current.GetLiveBitmap()...)
	if c.source.IsFiltered() {
		c.rows = current.AppendLiveRows(c.rows[:0], c.documents)
		current.RetainRows(c.documents, 0, c.source.Filter.Filter(c.rows))
	}
}

func (c *frequencyCounter) countPostings(current *segment) error {
	for entry := range current.IterateEntries() {
		if frequency := c.findFrequency(entry.GetTermID()); frequency != nil {
			*frequency += uint32(current.CountPostings(entry, c.documents, &c.buffer))
		}
	}
	return nil
}

// findFrequency returns nil for a term of another pass.
func (c *frequencyCounter) findFrequency(termID uint32) *uint32 {
	if index := int(termID) - c.firstID; index >= 0 && index < len(c.frequencies) {
		return &c.frequencies[index]
	}
	return nil
}
