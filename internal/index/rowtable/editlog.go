package rowtable

import (
	"math/rand/v2"

	"github.com/lagbound/lagbound/internal/base/memory"
)

// EditLogCapacity is the number of edits that a reader may fall behind.
const EditLogCapacity = 32 << 10

// EditLog is a ring buffer of the rows whose values or slot changed most
// recently. An edit can move a row behind a reader's cursor in an ordered index
// or in the graph, so the reader also examines the rows edited while it runs.
type EditLog struct {
	rows *memory.Array[uint32]
	// position is the number of edits ever logged.
	position uint64
	// id distinguishes the log from those of other tables and processes.
	id uint64
}

// EditPosition is a position in the edit log with the ID LogID. Its zero value is in no log.
type EditPosition struct{ LogID, EditCount uint64 }

// Initialize allocates the ring buffer.
func (l *EditLog) Initialize(budget *memory.Budget) (err error) {
	l.id = rand.Uint64() | 1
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

// GetEditPosition returns the end of the edit log. It takes the lock.
func (t *Table) GetEditPosition() (position EditPosition, _ error) {
	err := t.RunShortRead(func() error {
		position = EditPosition{t.Edits.id, t.Edits.position}
		return nil
	})
	return position, err
}

// GetEditPosition returns the first edit that the reader has not examined.
func (r *Reader) GetEditPosition() EditPosition {
	return EditPosition{r.table.Edits.id, r.editPosition}
}

// ConsumeEditsSince is ConsumeEdits from the position of an earlier read, so that several reads can act as one.
// It also reports false if position is in another log.
func (r *Reader) ConsumeEditsSince(position EditPosition, consume RowConsumer) bool {
	if position.LogID != r.table.Edits.id || !r.ConsumeLog(&r.table.Edits, &position.EditCount, consume) {
		return false
	}
	r.editPosition = position.EditCount
	return true
}
