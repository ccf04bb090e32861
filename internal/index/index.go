// Package index is a node's in-memory index: a row table with field columns, and a component for each indexed part
// of the records, such as an embedding. It answers queries and counts, and passes searches to the components.
//
// Apply, ApplyOverlapped, FillRows, RunTask, Compact, ReleaseMemory, Reclaim, ReclaimUntil, SetFields,
// SetComponents, SetWorkerCount, CheckStructure and BeginCheckpoint are writer methods: one goroutine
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
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
)

// The errors of reads that callers distinguish.
var (
	ErrClosed       = rowtable.ErrClosed
	ErrRepeatAsLong = rowtable.ErrRepeatAsLong
)

const noRow = rowtable.NoRow

// Scope selects the rows of a read.
type Scope = rowtable.Scope

// Config holds the parameters of an index.
type Config struct {
	// Schema gives the components. New indexes all of its fields.
	Schema *record.Schema
	// ListComponents, if not nil, replaces the function of that name.
	ListComponents func(*record.Schema) []component.Definition
	// Budget is the memory of the whole index.
	Budget *memory.Budget
	// ScanBudget is charged for the scratch memory of Search, Query and Count, which
	// return memory.ErrExhausted if it stays full. See rowtable.Config.
	ScanBudget *memory.Budget
	// VersionGate tells which formats a checkpoint may have. If it is nil, all are allowed.
	VersionGate *version.Gate
	// PostponesConversion keeps int8 codes while it is true, so that tests can compare the code formats. A node passes nil.
	PostponesConversion *atomic.Bool
	// Workers is the maximum parallelism of Apply, Reclaim and Load.
	Workers int
	// ReservedBytesPerRecord is the part of Budget that each record leaves unused,
	// for what it takes outside the index.
	ReservedBytesPerRecord int
}

// GetDefinitions returns the components of an index with schema.
func (c *Config) GetDefinitions(schema *record.Schema) []component.Definition {
	if c.ListComponents != nil {
		return c.ListComponents(schema)
	}
	return ListComponents(schema)
}

// Index holds one row per record of a node.
type Index struct {
	config  Config
	maxRows int
	rows    *rowtable.Table
	// table is rows.Columns.
	table *fieldindex.Table
	// members is replaced only under the lock.
	members atomic.Pointer[[]*member]
	// newestEmbedding is the highest PartID of an embedding that a component, a change or a scanned record has had.
	newestEmbedding atomic.Uint32
	// sweptCount is the number of members that the running sweep has finished.
	sweptCount atomic.Int32

	// fieldSequences holds, for each indexed field, the sequence of the first checkpoint that began after it was added.
	fieldSequences     map[record.FieldID]uint32
	checkpointSequence uint32
	saved              savedIndex

	// isCompacting says that the last call of Compact had work to do.
	isCompacting bool

	batch          batch
	yielder        concurrent.Yielder
	meters         admission.WorkMeters
	keywordSampler keywordSampler
}

// New returns an empty index.
func New(config Config) (*Index, error) {
	x, err := newBareIndex(config)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(x.SetComponents(config.GetDefinitions(config.Schema)), x.SetFields(config.Schema.Fields)); err != nil {
		x.Close()
		return nil, err
	}
	return x, nil
}

// newBareIndex returns an index without fields and components.
func newBareIndex(config Config) (*Index, error) {
	if config.Schema == nil || config.Budget == nil {
		return nil, errors.New("index config needs a Schema and a Budget")
	}
	maxRows := computeMaxRows(config.GetDefinitions(config.Schema), config.Budget.Limit())
	rows, err := rowtable.New(rowtable.Config{
		Budget: config.Budget, ScanBudget: config.ScanBudget, MaxRows: maxRows, Workers: config.Workers,
	})
	if err != nil {
		return nil, err
	}
	x := &Index{config: config, maxRows: maxRows, rows: rows, table: rows.Columns}
	x.members.Store(new([]*member))
	x.table.SetPartColumns(x.findPartColumn)
	return x, nil
}

// Close waits for the running reads, which it ends at their next slice, and
// releases all memory. No writer method may be running. Close is idempotent.
func (x *Index) Close() {
	x.rows.Close(func() {
		x.saved.pending.Abort()
		for _, m := range x.listMembers() {
			m.Close()
		}
	})
}

// SetWorkerCount replaces Config.Workers. It is a writer method.
func (x *Index) SetWorkerCount(count int) error {
	return x.rows.RunExclusive(func() error {
		x.config.Workers = count
		x.rows.SetWorkerCount(count)
		for _, m := range x.listMembers() {
			m.SetWorkerPool(x.GetWorkerPool())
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
		for holder := range x.iterateTagHolders {
			holder.SetTagColumns(fieldindex.ListTagColumns(x.table.GetFields()))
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
