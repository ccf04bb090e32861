package termstats

import (
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
)

// WordCounter counts the documents that have each unstemmed word. An index with stems and no word terms lacks those, so
// they must come from its records. It is not safe for concurrent use.
type WordCounter struct {
	batch *bm25.Batch
	// dictionary has a reference to a word for each of its documents.
	dictionary *termdict.Dictionary
	ids        []uint32
}

// NewWordCounter returns a counter whose words are charged to budget until Close.
func NewWordCounter(budget *memory.Budget, textAnalyzer *analyzer.Analyzer, fields []bm25.Field) (*WordCounter, error) {
	dictionary, err := termdict.New(budget)
	if err != nil {
		return nil, err
	}
	return &WordCounter{batch: bm25.NewBatch(textAnalyzer.RemoveStemming(), fields), dictionary: dictionary}, nil
}

// AddDocument takes one text per field. After memory.ErrExhausted the counter holds exactly the earlier documents,
// which are a uniform sample if they came in the order of their keys.
func (c *WordCounter) AddDocument(texts [][]byte) error {
	c.batch.Reset()
	c.ids = append(c.ids[:0], make([]uint32, c.batch.AddDocument(texts))...)
	return c.dictionary.AcquireTerms(c.batch.GetTerm, c.ids)
}

// IterateFrequencies returns the words for Build.
func (c *WordCounter) IterateFrequencies() Frequencies {
	return func(yield func([]byte, int) bool) {
		c.dictionary.VisitTerms("", func(word termdict.Term) bool { return yield(word.Text, int(word.ReferenceCount)) })
	}
}

// Close releases the counter's memory.
func (c *WordCounter) Close() { c.dictionary.Close() }
