package index

import "github.com/lagbound/lagbound/internal/base/memory"

const editLogCapacity = 32 << 10

// editLog is a ring buffer of the rows whose values or slot changed most
// recently. An edit can move a row behind a reader's cursor in an ordered index
// or in the graph, so the reader also examines the rows edited while it runs.
type editLog struct {
	rows *memory.Array[uint32]
	// position is the number of edits ever logged.
	position uint64
}

func (l *editLog) initialize(budget *memory.Budget) (err error) {
	if l.rows, err = memory.NewArray[uint32](budget, editLogCapacity); err != nil {
		return err
	}
	return l.rows.Grow(editLogCapacity)
}

func (l *editLog) add(row uint32) {
	l.rows.Items[l.position%editLogCapacity] = row
	l.position++
}

// invalidateReaders makes appendSince fail for every earlier position.
func (l *editLog) invalidateReaders() { l.position += editLogCapacity + 1 }

// appendSince appends the rows logged from position start on. It reports false
// if some have been overwritten.
func (l *editLog) appendSince(rows []uint32, start uint64) (_ []uint32, ok bool) {
	if l.position-start > editLogCapacity {
		return rows, false
	}
	for ; start < l.position; start++ {
		rows = append(rows, l.rows.Items[start%editLogCapacity])
	}
	return rows, true
}
