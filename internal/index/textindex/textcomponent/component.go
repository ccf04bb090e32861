// Package textcomponent makes a textindex.Index a component of the node's index, and plans its reads.
package textcomponent

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/textindex"
	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
)

// Field is one of the text fields that a component indexes.
type Field struct {
	ID         record.FieldID
	Parameters bm25.Field
}

// Kind is the component.Kind of a text index. Its part is a record.Fields that holds each text as a Keyword.
type Kind struct {
	Analyzer *analyzer.Analyzer
	Fields   []Field
	// Omitted has those of Fields whose texts count as empty.
	Omitted record.FieldSet
}

// ListParameters returns the argument of bm25.NewBatch for the documents of AppendTexts.
func (k Kind) ListParameters() (parameters []bm25.Field) {
	for _, field := range k.Fields {
		parameters = append(parameters, field.Parameters)
	}
	return parameters
}

// AppendTexts appends the part's text for each of Fields, or nil. It ignores other fields, which belong to a component
// that will replace this one, or has been replaced by it.
func (k Kind) AppendTexts(texts [][]byte, part record.Fields) [][]byte {
	start := len(texts)
	texts = append(texts, make([][]byte, len(k.Fields))...)
	for id, value := range part.All() {
		index := slices.IndexFunc(k.Fields, func(field Field) bool { return field.ID == id })
		if index >= 0 && !k.Omitted.Contains(id) {
			texts[start+index] = value.Keyword
		}
	}
	return texts
}

// Open returns a *Component.
func (k Kind) Open(environment component.Environment) (component.Component, error) {
	index, err := textindex.New(textindex.Config{
		Analyzer: k.Analyzer, Fields: k.ListParameters(), Table: table{environment.Rows},
		Budget: environment.Budget, MaxRows: environment.MaxRows,
	})
	if err != nil {
		return nil, err
	}
	c := &Component{kind: k, environment: environment, index: index, initialChangeCount: rand.Uint64() / 2}
	c.OmitFields(k.Omitted)
	return c, nil
}

// table is a textindex.Table.
type table struct{ *rowtable.Table }

func (t table) FindRows(keys []record.Key, rows []uint32) { t.Columns.FindRows(keys, rows) }

func (t table) GetKeys(rows []uint32, keys []record.Key) {
	for i, row := range rows {
		keys[i] = t.Columns.GetKey(row)
	}
}

// Component is a component.Component.
type Component struct {
	// kind has the Omitted of the call of Open, and removal the present ones.
	kind        Kind
	removal     fieldRemoval
	environment component.Environment
	index       *textindex.Index
	meter       admission.Meter
	// hasMergeWork is false once a step of a merge has found nothing to do.
	hasMergeWork atomic.Bool
	// mergeMutex serializes the steps of a batch and those of a sweep beside it.
	mergeMutex sync.Mutex
	// The next batch runs up to owedStepCount steps of merges, and meters their time with its own text.
	owedStepCount                 int
	unmeteredMergeTime            time.Duration
	analysisYielder, mergeYielder concurrent.Yielder

	loadedSection string
	// initialChangeCount is added to the index's.
	initialChangeCount uint64

	// mutex guards isClosed and isWriting. A checkpoint writes files directly from the index's memory, so if Close
	// overlaps it, the checkpoint closes the index.
	mutex               sync.Mutex
	isClosed, isWriting bool
}

// GetIndex returns the index, for its terms and statistics, and for the readers that filter other kinds of reads.
func (c *Component) GetIndex() *textindex.Index { return c.index }

// GetKind returns the component's parameters.
func (c *Component) GetKind() Kind {
	kind := c.kind
	kind.Omitted = record.FieldSet(c.removal.omitted.Load())
	return kind
}

// GrowRows implements component.Component.
func (c *Component) GrowRows(rowLimit int) error { return c.index.GrowRows(rowLimit) }

// MoveRows implements component.Component.
func (c *Component) MoveRows(moves []rowtable.Move, rowLimit int) {
	for _, move := range moves {
		c.index.MoveRow(move.From, move.To)
	}
	c.index.ShrinkRows(rowLimit)
}

// SetWorkerPool implements component.Component. Each update takes the present pool from the table.
func (c *Component) SetWorkerPool(*concurrent.WorkerPool) {}

// LimitWorkRates implements component.Component.
func (c *Component) LimitWorkRates(rates admission.WorkRates) admission.WorkRates {
	return rates.AddTextStage(c.meter.GetRate())
}

// CompareRows implements component.Structure.
func (c *Component) CompareRows(comparisons []component.Comparison) error {
	var texts [][]byte
	for i := range comparisons {
		comparison := &comparisons[i]
		texts = c.getKindOfRow(comparison.Row).AppendTexts(texts[:0], comparison.Part)
		comparison.IsDifferent = comparison.IsDifferent || !c.index.HasDocument(comparison.Row, texts)
	}
	return nil
}

// CheckStructure implements component.Structure.
func (c *Component) CheckStructure(yield func()) component.Violations {
	// The check ends early only if the table is closed, which its caller learns from the table.
	corruptCount, _ := c.index.CheckStructure(yield)
	return component.Violations{CorruptCount: corruptCount}
}

// Close implements component.Component.
func (c *Component) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed = true; !c.isWriting {
		c.index.Close()
	}
}
