package vectorindex

import (
	"errors"
	"math"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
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
	// slotLimit is the accessible length of firstRows.
	slotLimit int
	copies    copyTable
}

// getMaxRowLink leaves room for the generations that previousRows holds during a load.
func (l *layout) getMaxRowLink() uint32 { return uint32(max(l.maxRows, math.MaxUint8)) }

func (l *slotLinks) initialize(sizes *layout) error {
	budget, maxRowLink := sizes.budget, sizes.getMaxRowLink()
	l.copies.initialize(sizes.maxRows)
	var errs [4]error
	l.slots.PackedArray, errs[0] = memory.NewPackedArray(budget, sizes.maxRows, uint32(sizes.maxSlots))
	l.previousRows.PackedArray, errs[1] = memory.NewPackedArray(budget, sizes.maxRows, maxRowLink)
	l.nextRows.PackedArray, errs[2] = memory.NewPackedArray(budget, sizes.maxRows, maxRowLink)
	l.firstRows.PackedArray, errs[3] = memory.NewPackedArray(budget, sizes.maxSlots, maxRowLink)
	return errors.Join(errs[:]...)
}

func (l *layout) estimateLinkBytes(rowLimit, slotCount int) int64 {
	return memory.EstimatePackedBytes(rowLimit, uint32(l.maxSlots)) +
		2*memory.EstimatePackedBytes(rowLimit, l.getMaxRowLink()) + memory.EstimatePackedBytes(slotCount, l.getMaxRowLink())
}

func (l *slotLinks) close() {
	l.slots.Close()
	l.previousRows.Close()
	l.nextRows.Close()
	l.firstRows.Close()
}

func (l *slotLinks) growRows(rowLimit int) error {
	return errors.Join(l.slots.Grow(rowLimit), l.previousRows.Grow(rowLimit), l.nextRows.Grow(rowLimit))
}

func (l *slotLinks) growSlots(slotLimit int) error {
	if slotLimit <= l.slotLimit {
		return nil
	}
	err := l.firstRows.Grow(slotLimit)
	if err == nil {
		l.slotLimit = slotLimit
	}
	return err
}

// truncateRows removes the rows from rowLimit on, which have no slot.
func (l *slotLinks) truncateRows(rowLimit int) {
	l.slots.Shrink(rowLimit)
	l.previousRows.Shrink(rowLimit)
	l.nextRows.Shrink(rowLimit)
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
		l.copies.removeRow(oldSlot, row, previous, next)
	}
	next := noRow
	if slot != noSlot {
		if next = l.firstRows.getTarget(slot); next != noRow {
			l.previousRows.setTarget(next, row)
		}
		l.firstRows.setTarget(slot, row)
		l.copies.addRow(slot, row)
	}
	l.slots.setTarget(row, slot)
	l.previousRows.setTarget(row, noRow)
	l.nextRows.setTarget(row, next)
}
