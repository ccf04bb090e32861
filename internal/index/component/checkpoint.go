package component

import "github.com/lagbound/lagbound/internal/index/itemlog"

// Checkpoint saves a component while it keeps changing. After a load, a replay of the changes since
// Component.BeginCheckpoint must give the exact state.
type Checkpoint interface {
	// Write makes the component's files durable, and returns its section of the manifest. It runs beside the writer,
	// and leaves the files of the last committed checkpoint loadable.
	Write(CheckpointWriter) (section []byte, err error)
	// Commit reports that the manifest is durable. Without it, either manifest may be the durable one, and the next
	// checkpoint must include this one's changes.
	Commit()
	// Abort releases any memory that the checkpoint holds. The index calls it at most once, instead of Commit, and at
	// the latest before the next checkpoint or Close. Write may still be running, but its Guard fails.
	Abort()
}

// CheckpointWriter writes a component's files. Every read of the component's memory must be within Guard, which
// itemlog.Writer.Write arranges, because the component may be compacted or closed once Guard fails.
type CheckpointWriter struct {
	itemlog.Writer
	// RunBesideWriter, if not nil, may replace TakeTurn for data that can be copied while it changes.
	RunBesideWriter func(copySlice func() error) error
}

// FileOwner is a Component that has files in Environment.DirectoryName.
type FileOwner interface {
	// RemoveObsoleteFiles removes the files that no manifest which may be durable needs. It runs like
	// Component.ListLogs, so that Checkpoint.Commit does not make the writer wait for the disk.
	RemoveObsoleteFiles(directory itemlog.Directory) error
}

// RowStateHolder is a Component that saves a number with each row, such as the row's entry. The index writes it
// together with the row's key, so the two are from the same moment. The state of a row without a value is 0.
// A component that changes a state outside an Update adds the row to rowtable.Table.ChangedRows.
type RowStateHolder interface {
	// GetRowState runs in a writer's turn of a checkpoint, on several goroutines.
	GetRowState(row uint32) uint64
	// SetRowStates runs between GrowRows and FinishLoad. It gets each row at most once, and may overlap
	// ReadCheckpoint and itself.
	SetRowStates(rows []uint32, states []uint64) error
}
