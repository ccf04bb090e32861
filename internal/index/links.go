package index

import (
	"errors"

	"github.com/lagbound/lagbound/internal/fieldindex"
	"github.com/lagbound/lagbound/internal/hnsw"
	"github.com/lagbound/lagbound/internal/memory"
)

const (
	noRow  = fieldindex.NoRow
	noSlot = hnsw.NoSlot
)

// link is a row or slot number plus one, so that zeroed memory means noRow or noSlot.
type link uint32

func newLink(target uint32) link { return link(target + 1) }

func (l link) getTarget() uint32 { return uint32(l) - 1 }

type siblings struct{ previous, next link }

// slotLinks maps each row to its graph slot, and each slot to a doubly linked
// list of the rows that share it.
type slotLinks struct {
	slots     *memory.Array[link]     // by row
	siblings  *memory.Array[siblings] // by row
	firstRows *memory.Array[link]     // by slot
	// slotLimit is the accessible length of firstRows.
	slotLimit int
}

func (l *slotLinks) initialize(budget *memory.Budget, maxRows, maxSlots int) error {
	var errs [3]error
	l.slots, errs[0] = memory.NewArray[link](budget, maxRows)
	l.siblings, errs[1] = memory.NewArray[siblings](budget, maxRows)
	l.firstRows, errs[2] = memory.NewArray[link](budget, maxSlots)
	return errors.Join(errs[:]...)
}

func (l *slotLinks) close() {
	l.slots.Close()
	l.siblings.Close()
	l.firstRows.Close()
}

func (l *slotLinks) growRows(rowLimit int) error {
	return errors.Join(l.slots.Grow(rowLimit), l.siblings.Grow(rowLimit))
}

func (l *slotLinks) growSlots(slotLimit int) error {
	err := l.firstRows.Grow(slotLimit)
	if err == nil {
		l.slotLimit = max(l.slotLimit, slotLimit)
	}
	return err
}

func (l *slotLinks) getSlot(row uint32) uint32 { return l.slots.Items[row].getTarget() }

func (l *slotLinks) getFirstRow(slot uint32) uint32 {
	if int(slot) >= l.slotLimit {
		return noRow
	}
	return l.firstRows.Items[slot].getTarget()
}

func (l *slotLinks) getNextRow(row uint32) uint32 { return l.siblings.Items[row].next.getTarget() }

// setSlot moves row from its slot to another. Either may be noSlot.
func (l *slotLinks) setSlot(row, slot uint32) {
	all := l.siblings.Items
	if oldSlot, own := l.getSlot(row), all[row]; oldSlot != noSlot {
		if own.previous != 0 {
			all[own.previous.getTarget()].next = own.next
		} else {
			l.firstRows.Items[oldSlot] = own.next
		}
		if own.next != 0 {
			all[own.next.getTarget()].previous = own.previous
		}
	}
	l.slots.Items[row], all[row] = newLink(slot), siblings{}
	if slot == noSlot {
		return
	}
	if first := l.firstRows.Items[slot]; first != 0 {
		all[row].next, all[first.getTarget()].previous = first, newLink(row)
	}
	l.firstRows.Items[slot] = newLink(row)
}
