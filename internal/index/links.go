package index

import (
	"errors"
	"math"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/itemlog"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

const (
	noRow  = fieldindex.NoRow
	noSlot = hnsw.NoSlot
)

// linkArray holds row or slot numbers plus one, so that zeroed memory means noRow or noSlot.
type linkArray struct{ memory.PackedArray }

func (a *linkArray) getTarget(index uint32) uint32 { return a.Get(index) - 1 }

func (a *linkArray) setTarget(index, target uint32) { a.Set(index, target+1) }

// slotLinks maps each row to its graph slot, and each slot to a doubly linked
// list of the rows that share it.
type slotLinks struct {
	slots, previousRows, nextRows linkArray // by row
	firstRows                     linkArray // by slot
	// changedRows holds the rows whose key, version, values or slot the checkpoint lacks.
	changedRows itemlog.ChangeSet
	// slotLimit is the accessible length of firstRows.
	slotLimit               int
	maxRowLink, maxSlotLink uint32
}

func (l *slotLinks) setMaxLinks(maxRows, maxSlots int) {
	// During a load, previousRows holds generations.
	l.maxRowLink, l.maxSlotLink = uint32(max(maxRows, math.MaxUint8)), uint32(maxSlots)
}

func (l *slotLinks) initialize(budget *memory.Budget, maxRows, maxSlots int) error {
	l.setMaxLinks(maxRows, maxSlots)
	var errs [5]error
	l.slots.PackedArray, errs[0] = memory.NewPackedArray(budget, maxRows, l.maxSlotLink)
	l.previousRows.PackedArray, errs[1] = memory.NewPackedArray(budget, maxRows, l.maxRowLink)
	l.nextRows.PackedArray, errs[2] = memory.NewPackedArray(budget, maxRows, l.maxRowLink)
	l.firstRows.PackedArray, errs[3] = memory.NewPackedArray(budget, maxSlots, l.maxRowLink)
	errs[4] = l.changedRows.Initialize(budget, maxRows)
	return errors.Join(errs[:]...)
}

func (l *slotLinks) estimateBytes(rowLimit, slotCount int) int64 {
	return memory.EstimatePackedBytes(rowLimit, l.maxSlotLink) + 2*memory.EstimatePackedBytes(rowLimit, l.maxRowLink) +
		memory.EstimatePackedBytes(slotCount, l.maxRowLink) + itemlog.EstimateChangeSetBytes(rowLimit)
}

func (l *slotLinks) close() {
	l.slots.Close()
	l.previousRows.Close()
	l.nextRows.Close()
	l.firstRows.Close()
	l.changedRows.Close()
}

func (l *slotLinks) growRows(rowLimit int) error {
	return errors.Join(l.slots.Grow(rowLimit), l.previousRows.Grow(rowLimit), l.nextRows.Grow(rowLimit),
		l.changedRows.Grow(rowLimit))
}

func (l *slotLinks) growSlots(slotLimit int) error {
	err := l.firstRows.Grow(slotLimit)
	if err == nil {
		l.slotLimit = max(l.slotLimit, slotLimit)
	}
	return err
}

// truncateRows removes the rows from rowLimit up to oldRowLimit, which have no slot.
func (l *slotLinks) truncateRows(rowLimit, oldRowLimit int) {
	l.slots.Shrink(rowLimit)
	l.previousRows.Shrink(rowLimit)
	l.nextRows.Shrink(rowLimit)
	l.changedRows.Truncate(rowLimit, oldRowLimit)
}

// truncateSlots removes the slots from slotLimit on, which have no row.
func (l *slotLinks) truncateSlots(slotLimit int) {
	l.slotLimit = min(l.slotLimit, slotLimit)
	l.firstRows.Shrink(slotLimit)
}

func (l *slotLinks) getSlot(row uint32) uint32 { return l.slots.getTarget(row) }

func (l *slotLinks) getFirstRow(slot uint32) uint32 {
	if int(slot) >= l.slotLimit {
		return noRow
	}
	return l.firstRows.getTarget(slot)
}

// replaceByFirstRows overwrites slots with the first rows of those that have one.
func (l *slotLinks) replaceByFirstRows(slots []uint32) []uint32 {
	return l.firstRows.FollowLinks(slots, l.slotLimit)
}

func (l *slotLinks) getNextRow(row uint32) uint32 { return l.nextRows.getTarget(row) }

func (l *slotLinks) getPreviousRow(row uint32) uint32 { return l.previousRows.getTarget(row) }

// prefetchRows loads the links of rows and of their slots into the CPU cache. It
// overwrites rows.
func (l *slotLinks) prefetchRows(rows []uint32) {
	l.slots.Prefetch(rows)
	l.previousRows.Prefetch(rows)
	l.nextRows.Prefetch(rows)
	slots := rows[:0]
	for _, row := range rows {
		if slot := l.getSlot(row); slot != noSlot {
			slots = append(slots, slot)
		}
	}
	l.firstRows.Prefetch(slots)
}

// setSlot moves row from its slot to another. Either may be noSlot.
func (l *slotLinks) setSlot(row, slot uint32) {
	if oldSlot := l.getSlot(row); oldSlot != noSlot {
		previous, next := l.getPreviousRow(row), l.getNextRow(row)
		if previous != noRow {
			l.nextRows.setTarget(previous, next)
		} else {
			l.firstRows.setTarget(oldSlot, next)
		}
		if next != noRow {
			l.previousRows.setTarget(next, previous)
		}
	}
	next := noRow
	if slot != noSlot {
		if next = l.firstRows.getTarget(slot); next != noRow {
			l.previousRows.setTarget(next, row)
		}
		l.firstRows.setTarget(slot, row)
	}
	l.slots.setTarget(row, slot)
	l.previousRows.setTarget(row, noRow)
	l.nextRows.setTarget(row, next)
}
