package rowtable

import (
	"maps"
	"slices"
)

// moveLog is a node in a list of the moves that compactions have made, each from a row number to a lower one.
// The index holds only the last node, which is empty, so a node lives as long as a reader that began before it.
type moveLog struct {
	moves []Move
	next  *moveLog
}

// Move is the change of a row's number in a compaction. To is below From.
type Move struct{ From, To uint32 }

// seal stores moves in the last node, and returns the new last node.
func (l *moveLog) seal(moves []Move) *moveLog {
	l.moves, l.next = moves, &moveLog{}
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
			delete(moved, move.To)
			if move.To < start && (moved[move.From] || move.From >= start && move.From < end) {
				moved[move.To] = true
			}
			delete(moved, move.From)
		}
	}
	return append(rows, slices.Sorted(maps.Keys(moved))...)
}
