package builder

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index"
)

// comparerLimits keep the index's lock for about 50 microseconds.
var comparerLimits = batchLimits{changeCount: 32, byteCount: 32 << 10}

// recordComparer compares base records with their rows, several at a time.
type recordComparer struct {
	index *index.Index
	// reportDifference receives the change that would repair a row, which is valid until it returns.
	reportDifference func(repair index.Change, outcome index.Comparison) error

	pending  batch
	outcomes []index.Comparison
}

// addRecord takes a record with at least the parts that the index has. flush must follow the last call.
func (c *recordComparer) addRecord(key record.Key, stored *record.Record, embedding record.Embedding) error {
	if c.pending.addRecord(key, stored, embedding); c.pending.hasRoom(comparerLimits, 1, 1) {
		return nil
	}
	return c.flush()
}

func (c *recordComparer) flush() error {
	defer c.pending.reset()
	records := c.pending.changes
	c.outcomes = slices.Grow(c.outcomes[:0], len(records))[:len(records)]
	err := c.index.CompareRecords(records, c.outcomes)
	for i := 0; err == nil && i < len(records); i++ {
		if c.outcomes[i] != index.Equal {
			records[i].ReplacesParts = true
			err = c.reportDifference(records[i], c.outcomes[i])
		}
	}
	return err
}
