// Package rowtable holds what all components of an index share: the rows with their keys and columns, the lock,
// and the readers that enumerate the rows of a filter.
//
// The writer and the readers each hold the lock for a short slice of work. A row that is edited or moved during a
// read is still returned exactly once if every version of it matches.
package rowtable

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

const (
	// NoRow is a value that no row has.
	NoRow = fieldindex.NoRow
	// MovesPerSlice moves of a compaction keep the lock for about 0.1 ms, and a graph's workers busy for some
	// milliseconds.
	MovesPerSlice = 64
)

// ErrClosed reports a call after Close, or after a change panicked.
var ErrClosed = errors.New("index is closed")

// Config holds the parameters of a Table.
type Config struct {
	// Budget is charged for the rows.
	Budget *memory.Budget
	// ScanBudget is charged for the scratch memory of readers. The default is a budget of defaultScanBudgetBytes.
	ScanBudget *memory.Budget
	MaxRows    int
	// Workers is the size of the writer's pool, and the most goroutines that scans add.
	Workers int
}

// Table is the rows of one index.
type Table struct {
	// mutex guards the fields up to isInconsistent, and the per-row state of every component.
	// The writer reads them without it.
	mutex   sync.RWMutex
	Columns *fieldindex.Table
	Edits   EditLog
	// ChangedRows holds the rows whose key, version, values or state in a component the checkpoint lacks.
	ChangedRows itemlog.ChangeSet
	rowMoves    *moveLog
	config      Config
	pool        *concurrent.WorkerPool
	// isInconsistent is true during a change, and stays true if the change panics.
	isInconsistent bool

	priority writerPriority
	// lifetime is held for the whole of each read, so that Close can wait for it.
	lifetime sync.RWMutex
	isClosed atomic.Bool
	// longScratch limits the part of Config.ScanBudget that long or large reads hold.
	longScratch *memory.Budget
	// scanHelperCount counts the goroutines that reads have added for their scans.
	scanHelperCount atomic.Int64
	// skippedRows has a set for each running count.
	skippedRows rowSetRegistry
}

// New returns a table without rows and columns.
func New(config Config) (*Table, error) {
	config.ScanBudget = cmp.Or(config.ScanBudget, memory.NewBudget("scan memory", defaultScanBudgetBytes))
	t := &Table{
		config: config, rowMoves: &moveLog{}, pool: concurrent.NewWorkerPool(config.Workers),
		longScratch: newLongScratchBudget(config.ScanBudget),
	}
	var err error
	if t.Columns, err = fieldindex.NewTable(config.Budget, config.MaxRows); err != nil {
		return nil, err
	}
	err = errors.Join(t.Edits.Initialize(config.Budget), t.ChangedRows.Initialize(config.Budget, config.MaxRows))
	if err != nil {
		t.Close(func() {})
		return nil, err
	}
	return t, nil
}

// Close waits for the running reads, which it ends at their next slice. It then calls closeComponents, and releases
// the rows' memory. Later calls do nothing.
func (t *Table) Close(closeComponents func()) {
	if t.isClosed.Swap(true) {
		return
	}
	t.lifetime.Lock()
	defer t.lifetime.Unlock()
	closeComponents()
	t.Columns.Close()
	t.Edits.Close()
	t.ChangedRows.Close()
}

// IsClosed reports whether Close was called.
func (t *Table) IsClosed() bool { return t.isClosed.Load() }

// GetScanLimit returns the size of Config.ScanBudget in bytes.
func (t *Table) GetScanLimit() int { return int(t.config.ScanBudget.Limit()) }

// SetWorkerCount replaces Config.Workers and the pool. It runs under the lock.
func (t *Table) SetWorkerCount(count int) {
	t.config.Workers, t.pool = count, concurrent.NewWorkerPool(count)
}

// GetWorkerPool returns the writer's workers until the next SetWorkerCount.
func (t *Table) GetWorkerPool() *concurrent.WorkerPool { return t.pool }

// RecordCreatedRow hides a new row from the running calls of CollectDistinctRows. It runs under the lock.
func (t *Table) RecordCreatedRow(row uint32) { t.skippedRows.addCreatedRow(row) }

// CompactRows moves up to MovesPerSlice of the highest rows to the lowest free numbers, and lowers the row limit.
// Running reads follow the moves. It runs under the lock.
func (t *Table) CompactRows() (moves []Move, hasWorked bool) {
	hasWorked = t.Columns.CompactRows(MovesPerSlice, func(from, to uint32) {
		moves = append(moves, Move{From: from, To: to})
		t.Edits.Add(to)
		t.skippedRows.renumberRow(from, to)
	})
	if len(moves) > 0 {
		t.rowMoves = t.rowMoves.seal(moves)
	}
	return moves, hasWorked
}

// RunExclusive runs change while no reader is in a slice.
func (t *Table) RunExclusive(change func() error) error {
	t.priority.isWriterWaiting.Store(true)
	t.mutex.Lock()
	t.priority.isWriterWaiting.Store(false)
	defer t.mutex.Unlock()
	if t.isInconsistent || t.isClosed.Load() {
		return ErrClosed
	}
	t.isInconsistent = true
	err := change()
	t.isInconsistent = false
	return err
}

// RunShared runs one slice of a read. The caller holds lifetime.
func (t *Table) RunShared(read func() error) error {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.isInconsistent || t.isClosed.Load() {
		return ErrClosed
	}
	return read()
}

// RunShortRead runs a read that consists of one slice.
func (t *Table) RunShortRead(read func() error) error {
	t.lifetime.RLock()
	defer t.lifetime.RUnlock()
	return t.RunShared(read)
}
