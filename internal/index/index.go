// Package index is a node's in-memory index: a row table with field indexes, a
// vector graph and cells. It answers searches, queries and counts.
//
// Apply, ApplyAndReclaim, FillFields, FillCells, Compact, ReleaseMemory, RefreshTags, VisitHints, Reclaim,
// ReclaimUntil, SetFields, SetWorkerCount, CheckStructure and BeginCheckpoint are writer methods: one goroutine
// calls them at a time. All other methods may run on any goroutine, concurrently with the writer.
//
// The writer and the readers share one lock, which each holds for a short slice
// of work. A row that is edited during a read is still returned exactly once if
// every version of it matches.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// The errors of reads that callers distinguish.
var (
	ErrClosed       = rowtable.ErrClosed
	ErrRepeatAsLong = rowtable.ErrRepeatAsLong
)

// Scope selects the rows of a read.
type Scope = rowtable.Scope

// Config holds the parameters of an index.
type Config struct {
	// Schema gives the dimensions and the metric. New indexes all of its fields.
	Schema *record.Schema
	// Budget is the memory of the whole index.
	Budget *memory.Budget
	// ScanBudget is charged for the scratch memory of Search, Query and Count, which
	// return memory.ErrExhausted if it stays full for scratchTimeout. The default is
	// a budget of defaultScanBudgetBytes.
	ScanBudget *memory.Budget
	// Workers is the maximum parallelism of Apply, Reclaim and Load.
	Workers int
	// ReservedBytesPerRecord is the part of Budget that each record leaves unused,
	// for what it takes outside the index.
	ReservedBytesPerRecord int
}

// Index holds one row per record of a node.
type Index struct {
	config Config
	graph  *hnsw.Graph

	rows *rowtable.Table
	// The lock of rows guards the next three fields. table is rows.Columns.
	table *fieldindex.Table
	links slotLinks
	cells cellIndex

	// fieldSequences holds, for each indexed field, the sequence of the first checkpoint that began after it was added.
	fieldSequences     map[record.FieldID]uint32
	checkpointSequence uint32
	saved              savedIndex

	// isCompacting says that the last call of Compact had work to do.
	isCompacting bool

	batch   batch
	yielder concurrent.Yielder
	meters  admission.WorkMeters
	// graphSampleCount is the number of inserts and searches that were metered as graph work.
	graphSampleCount int
	keywordSampler   keywordSampler
	distanceSampler  distanceSampler
}

// New returns an empty index.
func New(config Config) (*Index, error) {
	x, err := newWithoutGraph(config)
	if err != nil {
		return nil, err
	}
	if x.graph, err = hnsw.New(x.getGraphConfig()); err == nil {
		x.graph.SetWorkerPool(x.GetWorkerPool())
		err = x.SetFields(config.Schema.Fields)
	}
	if err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

func newWithoutGraph(config Config) (*Index, error) {
	if config.Schema == nil || config.Budget == nil {
		return nil, errors.New("index config needs a Schema and a Budget")
	}
	x := &Index{config: config}
	rows, err := rowtable.New(rowtable.Config{
		Budget: config.Budget, ScanBudget: config.ScanBudget, MaxRows: x.getMaxRows(), Workers: config.Workers,
	})
	if err != nil {
		return nil, err
	}
	x.rows, x.table = rows, rows.Columns
	err = errors.Join(x.links.initialize(config.Budget, x.getMaxRows(), x.getMaxSlots()), x.cells.moves.Initialize(config.Budget))
	if err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

func (x *Index) getGraphConfig() hnsw.Config {
	return hnsw.Config{
		Dimensions: x.config.Schema.Dimensions, Metric: x.config.Schema.Metric,
		MaxSlots: x.getMaxSlots(), Budget: x.config.Budget, Workers: x.config.Workers, Seed: 1,
	}
}

// Close waits for the running reads, which it ends at their next slice, and
// releases all memory. No writer method may be running. Close is idempotent.
func (x *Index) Close() {
	x.rows.Close(func() {
		if x.graph != nil {
			x.graph.Close()
		}
		x.links.close()
		x.cells.partition.Close()
		x.cells.moves.Close()
	})
}

// Reclaim runs one slice of the graph's repair sweep, and starts a sweep if
// there are tombstones. It reports whether the sweep is complete.
func (x *Index) Reclaim(maxDuration time.Duration) (done bool) {
	return x.rows.IsClosed() || x.graph.Reclaim(maxDuration)
}

// ReclaimUntil is like Reclaim, and also returns soon after shouldStop, which
// several goroutines call, reports true.
func (x *Index) ReclaimUntil(maxDuration time.Duration, shouldStop func() bool) (done bool) {
	return x.rows.IsClosed() || x.graph.ReclaimUntil(maxDuration, shouldStop)
}

// SetWorkerCount replaces Config.Workers. It is a writer method.
func (x *Index) SetWorkerCount(count int) error {
	return x.rows.RunExclusive(func() error {
		x.config.Workers = count
		x.rows.SetWorkerCount(count)
		x.graph.SetWorkerPool(x.GetWorkerPool())
		if x.cells.partition != nil {
			x.cells.partition.SetWorkerPool(x.GetWorkerPool())
		}
		return nil
	})
}

// GetWorkerPool returns the writer's workers until the next SetWorkerCount. Other goroutines may run urgent loops on them.
func (x *Index) GetWorkerPool() *concurrent.WorkerPool { return x.rows.GetWorkerPool() }

// CountListChanges returns a count that rises with each list element that is added or removed. Only the writer may call it.
func (x *Index) CountListChanges() int { return x.table.CountListChanges() }

// SetFields sets the indexed fields. A new field is absent in every row until
// Apply supplies its values, and a dropped field frees its memory. On an error
// nothing changes.
func (x *Index) SetFields(fields []record.Field) error {
	return x.rows.RunExclusive(func() error {
		if err := x.table.SetFields(fields); err != nil {
			return fmt.Errorf("set indexed fields: %w", err)
		}
		sequences := make(map[record.FieldID]uint32, len(fields))
		for _, field := range fields {
			sequences[field.ID] = cmp.Or(x.fieldSequences[field.ID], x.checkpointSequence+1)
		}
		x.fieldSequences = sequences
		x.cells.columns = fieldindex.ListTagColumns(x.table.GetFields())
		if x.cells.partition != nil && x.cells.partition.SetColumns(x.cells.columns) != nil {
			x.closeCells()
		}
		return nil
	})
}

// GetFields returns the indexed fields in order of ID. A closed index has none.
func (x *Index) GetFields() (fields []record.Field) {
	_ = x.rows.RunShared(func() error {
		fields = x.table.GetFields()
		return nil
	})
	return fields
}
