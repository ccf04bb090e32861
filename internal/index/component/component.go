// Package component is the contract between the index and each kind of structure over its rows.
//
// The index owns the keys, the row numbers, the lock and the checkpoint's manifest. A Component indexes one part of
// the records, such as an embedding or the text. Writes reach it in batches, so that no request pays for dynamic
// dispatch per row. docs/internals/adding-an-index-kind.md is the guide, and package componenttest checks
// an implementation.
//
// Unless a method says otherwise, it is a writer method: one goroutine calls those at a time, without the lock.
// A writer method changes what readers see only within rowtable.Table.RunExclusive.
package component

import (
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/admission"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/capacity"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// ID identifies a component of an index. It is never reused for another Definition.
type ID = record.ComponentID

// Definition describes one component of an index.
type Definition struct {
	ID ID
	// PartID is the part of the records that the component indexes. Several components may share one.
	PartID record.PartID
	Kind   Kind
	// IsBuilding says that reads do not use the component yet, and that it may not fit.
	// It is then pending even in an empty index, so that a lack of memory suspends only its backfill.
	IsBuilding bool
}

// Kind holds the parameters of a component, such as the dimensions and the metric. It is immutable.
type Kind interface {
	// Open returns a component in which no row has a value. The index calls GrowRows next.
	Open(Environment) (Component, error)
}

// Environment is what the index provides to a component.
type Environment struct {
	// Rows has the keys, the columns, the lock, the readers and the writer's workers.
	Rows *rowtable.Table
	// Budget is that of the whole index. All memory that grows with the records must be charged to it.
	Budget *memory.Budget
	// MaxRows exceeds every row number.
	MaxRows int
	// Meters measure the rates from which admission derives its windows.
	Meters *admission.WorkMeters
	// VersionGate tells which formats a checkpoint may have.
	VersionGate *version.Gate
	// PostponesConversion is index.Config.PostponesConversion.
	PostponesConversion *atomic.Bool
	// GetMemoryModel describes the whole index, this component included. The caller is the writer or holds the lock.
	GetMemoryModel func() *capacity.Model
	// DirectoryName is a subdirectory of the checkpoint's directory, for files other than the segments of ListLogs.
	// The component creates it and removes its obsolete files. The index removes it after the component is dropped.
	DirectoryName string
}

// Structure is what memory accounting, maintenance and verification need. The field columns implement it too.
// They are no Component, because their writes allocate the rows.
type Structure interface {
	// GetFootprint describes the structure's memory. The caller is the writer or holds the lock, for as long as it
	// uses the result.
	GetFootprint() capacity.Footprint
	// EstimateFootprint is GetFootprint for a compacted index with the same kind of records on another node.
	EstimateFootprint(Peer) capacity.Footprint
	// RunTask runs one slice of task, which takes some milliseconds at most, and reports whether it had work to do.
	// isUrgent says that a write waits for the memory that the task releases.
	RunTask(task Task, isUrgent bool) (hasWorked bool, err error)
	// CompareRows sets IsDifferent in each of comparisons whose row does not reflect its record. It runs on any
	// goroutine, under the shared lock.
	CompareRows(comparisons []Comparison) error
	// CheckStructure checks the invariants. It calls yield every few milliseconds, during which any writer method
	// but Close may run.
	CheckStructure(yield func()) Violations
}

// Component is a Structure that indexes one part of the records.
type Component interface {
	Structure
	// BeginUpdate validates the batch's parts, and sets Write.NeedsPrepare where that applies. After an error
	// nothing has changed. Otherwise the index calls Update.Finish before any writer method but Sweep and GrowRows.
	BeginUpdate(*Batch) (Update, error)
	// GrowRows makes the rows below rowLimit accessible, or returns memory.ErrExhausted. It runs under the lock.
	GrowRows(rowLimit int) error
	// MoveRows follows a slice of a compaction, which has lowered the row limit to rowLimit. It runs under the lock.
	MoveRows(moves []rowtable.Move, rowLimit int)
	// Sweep reclaims tombstones for about maxDuration, or until shouldStop, which several goroutines may call,
	// reports true. It reports whether the tombstones that existed when the sweep began are gone. It needs no free
	// memory. Like Update.Prepare, it may overlap the methods of an Update that write rows.
	Sweep(maxDuration time.Duration, shouldStop func() bool) (isDone bool)
	// SetWorkerPool follows Open, and each change of Environment.Rows.GetWorkerPool. It runs under the lock.
	SetWorkerPool(*concurrent.WorkerPool)
	// GetStats returns the current statistics. The caller is the writer or holds the lock.
	GetStats(*capacity.Model) Stats
	// LimitWorkRates lowers the measured rates to what the costliest values would allow. Any goroutine may call it.
	LimitWorkRates(admission.WorkRates) admission.WorkRates

	// BeginCheckpoint starts a checkpoint. A component has at most one in progress.
	BeginCheckpoint() Checkpoint
	// ListLogs returns the logs whose committed segments the index must keep. It runs on any goroutine, but not
	// during a method of a Checkpoint.
	ListLogs() []*itemlog.Log
	// ReadCheckpoint fills a component that was just opened from a result of Checkpoint.Write. The rows are loaded
	// meanwhile, so it must not read the rows, and GrowRows may overlap it. After an error, the index
	// closes the component.
	ReadCheckpoint(directory itemlog.Directory, section []byte) error
	// FinishLoad follows ReadCheckpoint once the rows are loaded. Until the replay has passed the checkpoint's end,
	// a row that changed since its start may have no value or any of its key's values, but never another key's.
	// Unless the component is a RowStateHolder, it may overlap the ReadCheckpoint of others.
	FinishLoad(directory itemlog.Directory) error

	// Close releases all memory. No read is running.
	Close()
}

// Peer describes another node's index.
type Peer struct {
	// Budget has the peer's limit, and must not be charged.
	Budget  *memory.Budget
	MaxRows int
	// RowRatio is the peer's number of records divided by that of this index.
	RowRatio float64
}

// Stats describes the maintenance that a component needs.
type Stats struct {
	// TombstoneCount entries wait for Sweep. Without further writes, sweeps must bring it to 0.
	TombstoneCount int
	// SpareSlotCount is the number of inserts possible before a sweep must finish.
	SpareSlotCount  int
	SweepInProgress bool
	// LacksCache says that the cache is being filled or has no memory, so that some reads are slower.
	LacksCache bool
}

// Comparison is a row, and the base record that it should reflect.
type Comparison struct {
	Row    uint32
	Fields record.Fields
	// Part is the component's part, or empty if the record lacks it.
	Part        []byte
	IsDifferent bool
}

// Violations counts what CheckStructure found.
type Violations struct {
	// DuplicateCount rows repeat a key, and no read can reach UnreachableCount entries.
	DuplicateCount, UnreachableCount int
	// CorruptCount counts all other violations.
	CorruptCount int
}

// TagHolder is a Component that keeps the tags of the columns, and so must follow changes that no Write reports.
// Its methods run under the lock.
type TagHolder interface {
	// SetTagColumns follows Open, and each change of the indexed fields.
	SetTagColumns([]tags.Column)
	// EstimateTagBytes returns what further columns would add to a required cache, at the present rows.
	EstimateTagBytes([]tags.Column) int64
	// UpdateTags follows a compaction that changed the tags of fields in rows. hasMore says that those of other rows
	// are wrong until the next call.
	UpdateTags(rows []uint32, fields record.FieldSet, hasMore bool)
	// MarkTagsStale follows a compaction that changed the tags of fields in too many rows to list.
	MarkTagsStale(fields record.FieldSet)
}
