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
	"sync"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// ErrClosed reports a call after Close, or after a writer method panicked.
var ErrClosed = errors.New("index is closed")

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

	// mutex guards the next six fields. The writer reads them without it.
	mutex    sync.RWMutex
	table    *fieldindex.Table
	links    slotLinks
	edits    editLog
	rowMoves *moveLog
	cells    cellIndex
	// isInconsistent is true during a change, and stays true if the change panics.
	isInconsistent bool

	priority writerPriority
	// lifetime is held for the whole of each read, so that Close can wait for it.
	lifetime sync.RWMutex
	isClosed atomic.Bool
	// longScratch limits the part of Config.ScanBudget that long or large reads hold.
	longScratch *memory.Budget
	// scanHelperCount counts the goroutines that searches have added for their scans.
	scanHelperCount atomic.Int64
	// skippedRows has a set for each running count.
	skippedRows rowSetRegistry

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
	config.ScanBudget = cmp.Or(config.ScanBudget, memory.NewBudget("scan memory", defaultScanBudgetBytes))
	x := &Index{config: config, rowMoves: &moveLog{}, longScratch: newLongScratchBudget(config.ScanBudget)}
	var err error
	if x.table, err = fieldindex.NewTable(config.Budget, x.getMaxRows()); err != nil {
		return nil, err
	}
	err = errors.Join(x.links.initialize(config.Budget, x.getMaxRows(), x.getMaxSlots()),
		x.edits.initialize(config.Budget), x.cells.moves.initialize(config.Budget))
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
	if x.isClosed.Swap(true) {
		return
	}
	x.lifetime.Lock()
	defer x.lifetime.Unlock()
	if x.graph != nil {
		x.graph.Close()
	}
	x.table.Close()
	x.links.close()
	x.edits.rows.Close()
	x.cells.partition.Close()
	x.cells.moves.rows.Close()
}

// runExclusive runs change while no reader is in a slice.
func (x *Index) runExclusive(change func() error) error {
	x.priority.isWriterWaiting.Store(true)
	x.mutex.Lock()
	x.priority.isWriterWaiting.Store(false)
	defer x.mutex.Unlock()
	if x.isInconsistent || x.isClosed.Load() {
		return ErrClosed
	}
	x.isInconsistent = true
	err := change()
	x.isInconsistent = false
	return err
}

// runShared runs one slice of a read. The caller holds lifetime.
func (x *Index) runShared(read func() error) error {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	if x.isInconsistent || x.isClosed.Load() {
		return ErrClosed
	}
	return read()
}

// runShortRead runs a read that consists of one slice.
func (x *Index) runShortRead(read func() error) error {
	x.lifetime.RLock()
	defer x.lifetime.RUnlock()
	return x.runShared(read)
}

// Reclaim runs one slice of the graph's repair sweep, and starts a sweep if
// there are tombstones. It reports whether the sweep is complete.
func (x *Index) Reclaim(maxDuration time.Duration) (done bool) {
	return x.isClosed.Load() || x.graph.Reclaim(maxDuration)
}

// ReclaimUntil is like Reclaim, and also returns soon after shouldStop, which
// several goroutines call, reports true.
func (x *Index) ReclaimUntil(maxDuration time.Duration, shouldStop func() bool) (done bool) {
	return x.isClosed.Load() || x.graph.ReclaimUntil(maxDuration, shouldStop)
}

// SetWorkerCount replaces Config.Workers. It is a writer method.
func (x *Index) SetWorkerCount(count int) error {
	return x.runExclusive(func() error {
		x.config.Workers = count
		x.graph.SetWorkerCount(count)
		if x.cells.partition != nil {
			x.cells.partition.SetWorkerPool(x.GetWorkerPool())
		}
		return nil
	})
}

// GetWorkerPool returns the writer's workers until the next SetWorkerCount. Other goroutines may run urgent loops on them.
func (x *Index) GetWorkerPool() *concurrent.WorkerPool { return x.graph.GetWorkerPool() }

// CountListChanges returns a count that rises with each list element that is added or removed. Only the writer may call it.
func (x *Index) CountListChanges() int { return x.table.CountListChanges() }

// SetFields sets the indexed fields. A new field is absent in every row until
// Apply supplies its values, and a dropped field frees its memory. On an error
// nothing changes.
func (x *Index) SetFields(fields []record.Field) error {
	return x.runExclusive(func() error {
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

// GetFields returns the indexed fields in order of ID.
func (x *Index) GetFields() []record.Field {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.table.GetFields()
}
