package index

import (
	"errors"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
)

const (
	// minLookupsPerWorker makes a worker's share outweigh the cost of waking it.
	minLookupsPerWorker = 768
	lookupsPerItem      = 256
)

// Change is the new state of one record.
type Change = component.Change

// batch is the scratch memory of Apply.
type batch struct {
	changes []Change
	// writeNumbers holds the number of each change's write.
	writeNumbers []int32
	numbersByKey map[record.Key]int32
	// keys, rows and all have an element for each key.
	keys []record.Key
	rows []uint32
	all  []component.Write
	// These are copies of all, by whether they delete, only write the row, or need component.Update.Prepare.
	deletes, direct, prepared []component.Write
	updates                   []component.Update

	// overlap loses its AfterPrepare when that is called.
	overlap Overlap

	plannedWrites []fieldindex.PlannedWrite
	// changedFieldCount counts the fields of existing rows that the running writeRows has changed.
	changedFieldCount int
}

// Apply applies changes in order without comparing versions, so a replay is
// harmless. It retains no part of changes. After memory.ErrExhausted the index
// is consistent, the deletes have taken effect, each other key has either its
// old or its new state, and the same changes may be applied again.
func (x *Index) Apply(changes []Change) error { return x.ApplyOverlapped(changes, Overlap{}) }

// Overlap is the work that may run beside the end of a batch, when the workers would only wait for its last rows.
type Overlap struct {
	// NearEnd, if not nil, is called on a goroutine of its own while the last chunks of a large batch are prepared.
	// It reports whether another batch follows at once.
	NearEnd func() (isFollowed bool)
	// IsFollowed says so in advance. The components then leave their maintenance to the start of that batch.
	IsFollowed bool
	// AfterPrepare, if not nil, is called once all embeddings are linked, and may call VisitHints.
	// After an error it may not have been called.
	AfterPrepare func()
	// MayReclaim allows the sweep, as in Reclaim.
	MayReclaim bool
}

// ApplyOverlapped is Apply with further work.
func (x *Index) ApplyOverlapped(changes []Change, overlap Overlap) error {
	if x.rows.IsClosed() {
		return ErrClosed
	}
	b := &x.batch
	defer x.resetBatch()
	b.overlap = overlap
	for i := range changes {
		for id := range changes[i].Parts.All() {
			x.notePart(id)
		}
	}
	b.coalesce(changes)
	x.findRows()
	err := x.beginUpdates()
	if err == nil {
		b.classifyWrites()
		x.runWithSideTasks(func() { err = x.applyWrites() })
	}
	if err == nil {
		b.finishPreparing()
	}
	for _, m := range x.listMembers() {
		m.batch.IsFollowed = b.overlap.IsFollowed && err == nil
	}
	for _, update := range b.updates {
		err = errors.Join(err, update.Finish())
	}
	return err
}

func (x *Index) applyWrites() (err error) {
	for rest := x.batch.prepared; err == nil && len(rest) > 0; {
		rest, err = x.prepareAndWrite(rest)
	}
	return errors.Join(err, x.writeDirectRows())
}

// runWithSideTasks calls work, and the tasks of each component.SideWorker.
func (x *Index) runWithSideTasks(work func()) {
	var sideTasks []func()
	for _, update := range x.batch.updates {
		if worker, ok := update.(component.SideWorker); ok {
			sideTasks = append(sideTasks, worker.ListSideTasks()...)
		}
	}
	if len(sideTasks) > 0 && x.config.Workers > 1 && len(x.batch.all) >= minOverlappedChanges {
		tasks := append([]func(){work}, sideTasks...)
		concurrent.RunParallelForwardingPanic(len(tasks), func(index int) { tasks[index]() })
		return
	}
	for _, task := range sideTasks {
		task()
	}
	work()
}

func (x *Index) resetBatch() {
	b := &x.batch
	isRetained := len(b.all) <= component.MaxRetainedWrites
	for _, m := range x.listMembers() {
		if m.batch = (component.Batch{PartChanges: m.batch.PartChanges[:0]}); !isRetained {
			m.batch.PartChanges = nil
		}
	}
	if !isRetained {
		*b = batch{}
	}
	b.overlap = Overlap{}
	clear(b.numbersByKey)
	clear(b.updates)
	clear(b.plannedWrites[:cap(b.plannedWrites)])
	b.changes, b.writeNumbers, b.keys, b.all = nil, b.writeNumbers[:0], b.keys[:0], b.all[:0]
	b.deletes, b.direct, b.prepared, b.updates = b.deletes[:0], b.direct[:0], b.prepared[:0], b.updates[:0]
}

// coalesce reduces changes to one write per key.
func (b *batch) coalesce(changes []Change) {
	if b.numbersByKey == nil {
		b.numbersByKey = make(map[record.Key]int32)
	}
	b.changes = changes
	for i := range changes {
		change := &changes[i]
		number, exists := b.numbersByKey[change.Key]
		if !exists {
			number = int32(len(b.all))
			b.numbersByKey[change.Key] = number
			b.keys, b.all = append(b.keys, change.Key), append(b.all, component.Write{Number: number})
		}
		b.all[number].LastChange, b.all[number].IsDeleted = int32(i), change.Deleted
		b.writeNumbers = append(b.writeNumbers, number)
	}
}

// findRows sets the row of each of the batch's keys.
func (x *Index) findRows() {
	b := &x.batch
	b.rows = slices.Grow(b.rows[:0], len(b.keys))[:len(b.keys)]
	loop := concurrent.Loop{Length: len(b.keys), ItemLength: lookupsPerItem, MaxWorkers: len(b.keys) / minLookupsPerWorker}
	x.GetWorkerPool().Run(loop, func(_, start, end int) { x.table.FindRows(b.keys[start:end], b.rows[start:end]) })
}

// beginUpdates gives each write its row, and passes the batch to every component.
func (x *Index) beginUpdates() error {
	b, rowCount := &x.batch, x.table.GetRowCount()
	for i, row := range b.rows {
		write := &b.all[i]
		write.Row, write.IsCreated = row, row == noRow && !write.IsDeleted
		if write.IsCreated {
			rowCount++
		} else if write.IsDeleted && row != noRow {
			rowCount--
		}
	}
	for _, m := range x.listMembers() {
		m.batch = component.Batch{
			Changes: b.changes, Writes: b.all, RowCount: rowCount,
			PartID: m.PartID, PartChanges: b.appendPartChanges(m.batch.PartChanges, m.PartID),
		}
		update, err := m.BeginUpdate(&m.batch)
		if err != nil {
			return err
		}
		b.updates = append(b.updates, update)
	}
	return nil
}

// appendPartChanges fills an empty buffer with component.Batch.PartChanges.
func (b *batch) appendPartChanges(buffer []int32, id record.PartID) []int32 {
	for range b.all {
		buffer = append(buffer, -1)
	}
	for i, number := range b.writeNumbers {
		if _, isChanged := b.changes[i].GetPart(id); isChanged {
			buffer[number] = int32(i)
		}
	}
	return buffer
}

// classifyWrites copies each write that has an effect to one of the lists.
func (b *batch) classifyWrites() {
	for _, write := range b.all {
		switch {
		case write.NeedsPrepare:
			b.prepared = append(b.prepared, write)
		case !write.IsDeleted:
			b.direct = append(b.direct, write)
		case write.Row != noRow:
			b.deletes = append(b.deletes, write)
		}
	}
}
