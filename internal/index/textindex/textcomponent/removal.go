package textcomponent

import (
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/record"
)

// fieldRemoval tracks the rows that are outdated, because they still have the terms of an omitted field. Their presence
// bits identify them, so a checkpoint needs nothing more.
type fieldRemoval struct {
	// omitted is the record.FieldSet that new documents lack, and removed the one that all documents lack.
	omitted, removed atomic.Uint64
	// firstBatch is the writer's argument for textindex.Index.AppendRowsWithFields.
	firstBatch uint64
}

// OmitFields adds to Kind.Omitted. It is a writer method.
func (c *Component) OmitFields(fields record.FieldSet) {
	if previous := c.removal.omitted.Or(uint64(fields)); uint64(fields)&^previous != 0 {
		c.removal.firstBatch = 0
	}
}

// HasRemoved reports whether ListOutdatedKeys has found that no row has a text for any of the omitted fields.
func (c *Component) HasRemoved(fields record.FieldSet) bool {
	return uint64(fields)&^c.removal.removed.Load() == 0
}

// ListOutdatedKeys returns the keys of up to limit outdated rows. A write of its text updates such a row.
// It is a writer method.
func (c *Component) ListOutdatedKeys(limit int) (keys []record.Key, err error) {
	omitted, fieldMask := c.GetKind().Omitted, uint64(0)
	for i, field := range c.kind.Fields {
		if omitted.Contains(field.ID) {
			fieldMask |= 1 << i
		}
	}
	for err == nil && len(keys) == 0 && !c.HasRemoved(omitted) {
		err = c.environment.Rows.RunShared(func() error {
			rows, nextBatch, isFinal := c.index.AppendRowsWithFields(nil, fieldMask, c.removal.firstBatch, limit)
			if c.removal.firstBatch = nextBatch; isFinal && len(rows) == 0 {
				c.removal.removed.Store(uint64(omitted))
			}
			keys = make([]record.Key, len(rows))
			table{c.environment.Rows}.GetKeys(rows, keys)
			return nil
		})
	}
	return keys, err
}

// getKindOfRow returns the kind with which the document of row was built. It requires the shared lock.
func (c *Component) getKindOfRow(row uint32) Kind {
	kind := c.GetKind()
	for i, field := range kind.Fields {
		if kind.Omitted.Contains(field.ID) && c.index.HasField(row, i) {
			kind.Omitted &^= record.NewFieldSet(field.ID)
		}
	}
	return kind
}
