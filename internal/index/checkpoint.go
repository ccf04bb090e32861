package index

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/itemlog"
)

// rowRefreshFactor is the itemlog.Source.RefreshFactor of the rows.
const rowRefreshFactor = 1

// ErrCheckpointAborted reports that the index needed to release memory before a checkpoint had read all of it.
var ErrCheckpointAborted = errors.New("the checkpoint was aborted by a compaction for writes, or by a dropped component")

// savedIndex describes the last committed checkpoint, apart from the components.
type savedIndex struct {
	rows itemlog.Log
	// sectionErr says why Load omitted some components.
	sectionErr error
	// slice is the scratch memory of checkpoints.
	slice []byte
	// pending is the checkpoint that is neither committed nor aborted, or nil.
	pending *Checkpoint
	// isWriting is true from BeginCheckpoint to the end of WriteLogs, or to an abort.
	isWriting atomic.Bool
	// readMutex is held while a checkpoint reads the index, and never during I/O.
	readMutex sync.Mutex
}

// stopReads makes a running WriteLogs fail before it reads the index again, and reports whether there is one.
func (s *savedIndex) stopReads() (wasWriting bool) {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	return s.isWriting.Swap(false)
}

func (s *savedIndex) readUnlessAborted(read func()) error {
	s.readMutex.Lock()
	defer s.readMutex.Unlock()
	if !s.isWriting.Load() {
		return ErrCheckpointAborted
	}
	read()
	return nil
}

// Checkpoint saves what has changed since the previous one, while the index keeps changing. After Load, applying
// every change since BeginCheckpoint gives the exact state. An index has at most one in progress, and must stay open.
// If one is abandoned, the next includes its changes.
type Checkpoint struct {
	// RunBesideWriter, if not nil, replaces takeTurn for the slices that need not exclude the writer.
	RunBesideWriter func(copySlice func() error) error

	index       *Index
	sequence    uint32
	rows        itemlog.Source
	sections    []section
	workerCount int
}

// section is one component's share of a Checkpoint.
type section struct {
	*member
	checkpoint component.Checkpoint
	// rowStates is nil unless the component has them.
	rowStates component.RowStateHolder
	// wasPending is member.isPending at the start of the checkpoint.
	wasPending bool
	// isEnded says that checkpoint is committed or aborted. Only the writer uses it.
	isEnded bool
	content []byte
}

// BeginCheckpoint starts a checkpoint. It covers the present components, and the fields that are indexed from now
// until its logs are written. It is a writer method.
func (x *Index) BeginCheckpoint() *Checkpoint {
	x.saved.pending.Abort()
	x.checkpointSequence++
	x.saved.isWriting.Store(true)
	c := &Checkpoint{index: x, sequence: x.checkpointSequence, workerCount: x.config.Workers}
	rowLimit, changedRows := x.table.GetRowLimit(), &x.rows.ChangedRows
	changedCount := changedRows.Seal(rowLimit)
	c.rows = itemlog.Source{
		ItemCount: rowLimit, Changes: changedRows, ChangedCount: changedCount, AppendItem: c.appendRow,
		GarbageCount: changedRows.CountSealed(x.saved.rows.GetItemCount()), RefreshFactor: rowRefreshFactor,
	}
	for _, m := range x.listCurrentMembers() {
		rowStates, _ := m.Component.(component.RowStateHolder)
		c.sections = append(c.sections, section{
			member: m, checkpoint: m.BeginCheckpoint(), rowStates: rowStates, wasPending: m.isPending.Load(),
		})
	}
	slices.SortFunc(c.sections, func(a, b section) int { return cmp.Compare(a.ID, b.ID) })
	x.saved.pending = c
	return c
}

// WriteLogs writes and syncs the logs, and returns the manifest for Load. It reads the index in short slices,
// each within a call of takeTurn, which must run its argument as a writer method.
func (c *Checkpoint) WriteLogs(directory itemlog.Directory, takeTurn func(func() error) error) (manifest []byte, err error) {
	x := c.index
	defer x.saved.isWriting.Store(false)
	writer := component.CheckpointWriter{RunBesideWriter: c.RunBesideWriter, Writer: itemlog.Writer{
		Directory: directory, Sequence: c.sequence, TakeTurn: takeTurn, Guard: x.saved.readUnlessAborted,
		Slice: x.getCheckpointSlice(), WorkerCount: c.workerCount,
	}}
	if err := writer.Write(&x.saved.rows, c.rows); err != nil {
		return nil, err
	}
	for i := range c.sections {
		if c.sections[i].content, err = c.sections[i].checkpoint.Write(writer); err != nil {
			return nil, err
		}
	}
	err = takeTurn(func() error {
		return x.saved.readUnlessAborted(func() {
			manifest = c.encodeManifest()
			x.saved.isWriting.Store(false)
		})
	})
	return manifest, err
}

// getCheckpointSlice returns nil if the budget is small. A slice that holds several turns' changes is
// written to its file while the writer continues.
func (x *Index) getCheckpointSlice() []byte {
	const budgetDivisor, maxSliceBytes = 256, 16 << 20
	size := min(x.config.Budget.Limit()/budgetDivisor, maxSliceBytes)
	if x.saved.slice == nil && size >= 2*itemlog.MinSliceBytes {
		x.saved.slice = make([]byte, size)
	}
	return x.saved.slice
}

// Commit reports that the manifest is durable. It is a writer method.
func (c *Checkpoint) Commit() {
	c.index.saved.rows.Commit()
	c.rows.Changes.RemoveSealed()
	c.endSections(nil, component.Checkpoint.Commit)
	c.index.saved.pending = nil
}

// Abort releases what the checkpoint holds, and makes a running WriteLogs fail. It does nothing if c is nil, committed
// or aborted. It is a writer method.
func (c *Checkpoint) Abort() {
	if c != nil && c.index.saved.pending == c {
		c.index.saved.stopReads()
		c.endSections(nil, component.Checkpoint.Abort)
		c.index.saved.pending = nil
	}
}

// releaseMember must precede the Close of m. A running WriteLogs fails, but a complete one can still be committed.
func (c *Checkpoint) releaseMember(m *member) {
	if c != nil {
		c.endSections(m, func(checkpoint component.Checkpoint) {
			c.index.saved.stopReads()
			checkpoint.Abort()
		})
	}
}

// endSections calls end for the section of m, or for all if m is nil, unless it has ended.
func (c *Checkpoint) endSections(m *member, end func(component.Checkpoint)) {
	for i := range c.sections {
		if s := &c.sections[i]; !s.isEnded && (m == nil || s.member == m) {
			s.isEnded = true
			end(s.checkpoint)
		}
	}
}

// ListLogs returns the logs of the index's checkpoints. Their use must not overlap a method of a Checkpoint.
func (x *Index) ListLogs() []*itemlog.Log {
	logs := []*itemlog.Log{&x.saved.rows}
	for _, m := range x.listMembers() {
		logs = append(logs, m.ListLogs()...)
	}
	return logs
}

// RemoveObsoleteFiles removes the files of interrupted and superseded checkpoints, and of dropped components.
// It must not overlap a method of a Checkpoint.
func (x *Index) RemoveObsoleteFiles(directory itemlog.Directory) (err error) {
	var names []string
	for _, m := range x.listMembers() {
		names = append(names, getDirectoryName(m.ID))
		if owner, hasFiles := m.Component.(component.FileOwner); hasFiles {
			err = errors.Join(err, owner.RemoveObsoleteFiles(directory))
		}
	}
	return errors.Join(err, directory.RemoveUnlistedExcept(names, x.ListLogs()))
}
