package index

import (
	"maps"
	"slices"
)

// moveLog is a node in a list of the moves that compactions have made, each from a row number to a lower one.
// The index holds only the last node, which is empty, so a node lives as long as a reader that began before it.
type moveLog struct {
	moves []rowMove
	next  *moveLog
}

type rowMove struct{ from, to uint32 }

func (l *moveLog) add(from, to uint32) { l.moves = append(l.moves, rowMove{from, to}) }

// seal returns the new last node.
func (l *moveLog) seal() *moveLog {
	l.next = &moveLog{}
	return l.next
}

// appendMovedBelow appends the rows that were in [start, end) before the moves from l on, and are below start
// after them.
func (l *moveLog) appendMovedBelow(rows []uint32, start, end uint32) []uint32 {
	if l.next == nil {
		return rows
	}
	moved := map[uint32]bool{}
	for ; l != nil; l = l.next {
		for _, move := range l.moves {
			delete(moved, move.to)
			if move.to < start && (moved[move.from] || move.from >= start && move.from < end) {
				moved[move.to] = true
			}
			delete(moved, move.from)
		}
	}
	return append(rows, slices.Sorted(maps.Keys(moved))...)
}
