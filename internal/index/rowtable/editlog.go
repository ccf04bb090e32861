package rowtable

import "github.com/lagbound/lagbound/internal/base/memory"

// EditLogCapacity is the number of edits that a reader may fall behind.
const EditLogCapacity = 32 << 10

// EditLog is a ring buffer of the rows whose values or slot changed most
// recently. An edit can move a row behind a reader's cursor in an ordered index
// or in the graph, so the reader also examines the rows edited while it runs.
type EditLog struct {
	rows *memory.Array[uint32]
	// position is the number of edits ever logged.
	position uint64
}

// Initialize allocates the ring buffer.
func (l *EditLog) Initialize(budget *memory.Budget) (err error) {
	if l.rows, err = memory.NewArray[uint32](budget, EditLogCapacity); err != nil {
		return err
	}
	return l.rows.Grow(EditLogCapacity)
}

// Close releases the ring buffer.
func (l *EditLog) Close() { l.rows.Close() }

// GetChargedBytes returns the size of the ring buffer.
func (l *EditLog) GetChargedBytes() int64 { return l.rows.ChargedBytes() }

// GetPosition returns the number of edits ever logged.
func (l *EditLog) GetPosition() uint64 { return l.position }

// Add logs an edit of row, under the lock.
func (l *EditLog) Add(row uint32) {
	l.rows.Items[l.position%EditLogCapacity] = row
	l.position++
}

// InvalidateReaders makes appendSince fail for every earlier position.
func (l *EditLog) InvalidateReaders() { l.position += EditLogCapacity + 1 }

// appendSince appends the rows logged from position start on. It reports false
// if some have been overwritten.
func (l *EditLog) appendSince(rows []uint32, start uint64) (_ []uint32, ok bool) {
	if l.position-start > EditLogCapacity {
		return rows, false
	}
	for ; start < l.position; start++ {
		rows = append(rows, l.rows.Items[start%EditLogCapacity])
	}
	return rows, true
}
