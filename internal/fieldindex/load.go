package fieldindex

import (
	"fmt"
	"runtime/debug"

	"golang.org/x/sync/errgroup"

	"github.com/lagbound/lagbound/internal/record"
)

// InsertUnindexed adds a row during a bulk load into an empty table, and leaves
// it out of the ordered indexes. Until BuildIndexes returns, no method may look
// up, change or delete a row.
func (t *Table) InsertUnindexed(key record.Key, version uint64, fields record.Fields) (uint32, error) {
	row, err := t.allocateRow(key, version, fields)
	if err == nil {
		for _, pending := range t.pending {
			pending.column.store(row, pending.value)
		}
	}
	return row, err
}

// BuildIndexes ends a bulk load, on at most workerCount goroutines. Of several
// rows with one key it keeps the first. It returns a panic as an error.
func (t *Table) BuildIndexes(workerCount int) (err error) {
	defer capturePanic(&err)
	for row := range uint32(t.GetRowLimit()) {
		if t.FindRow(t.GetKey(row)) != NoRow {
			t.deleteUnindexed(row)
		} else if err := t.keyIndex.reserveAndInsert(row); err != nil {
			return err
		}
	}
	var group errgroup.Group
	group.SetLimit(max(1, workerCount))
	for _, c := range t.columns {
		group.Go(func() (err error) {
			defer capturePanic(&err)
			for row := uint32(0); err == nil && int(row) < t.GetRowLimit(); row++ {
				if c.get(row).isPresent {
					err = c.index.reserveAndInsert(row)
				}
			}
			return err
		})
	}
	return group.Wait()
}

// capturePanic, when deferred, turns a panic of a loading goroutine into *err.
func capturePanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic while building field indexes: %v\n%s", value, debug.Stack())
	}
}

func (x *orderedIndex) reserveAndInsert(row uint32) error {
	err := x.reserveInsert()
	if err == nil {
		x.insert(row)
	}
	return err
}

func (t *Table) deleteUnindexed(row uint32) {
	for _, c := range t.columns {
		c.releaseValue(c.get(row))
		c.store(row, storedValue{})
	}
	t.liveRows.set(row, false)
	t.rows.release(row)
}
