package store

import (
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/storage/keydir"
)

// scanEntryCount is the number of entries that a scan copies under one lock.
const scanEntryCount = 2048

// scanEntries visits the entries in keyRange, in slices that never separate equal
// hashes, until visit returns false or an error.
func (v *View) scanEntries(keyRange record.Range, visit func([]keydir.Entry) (bool, error)) (err error) {
	var entries []keydir.Entry
	for first, covered := keyRange.First, uint64(0); first <= keyRange.Last; first = covered + 1 {
		if entries, covered, err = v.appendEntries(entries[:0], first, keyRange.Last, scanEntryCount); err != nil {
			return err
		}
		if more, err := visit(entries); !more || err != nil || covered == keyRange.Last {
			return err
		}
	}
	return nil
}

// scanItems visits the items in keyRange in key order. The visit function may
// read their parts.
func (v *View) scanItems(keyRange record.Range, parts PartFilter, visit func(*item) (bool, error)) error {
	var buffer []byte
	var items []item
	defer func() { v.pending = pendingReads{} }()
	return v.scanEntries(keyRange, func(entries []keydir.Entry) (bool, error) {
		for v.pending = (pendingReads{entries: entries, parts: parts}); len(entries) > 0; {
			buffer, items = buffer[:0], items[:0]
			for hash := entries[0].Hash; len(entries) > 0 && entries[0].Hash == hash; entries = entries[1:] {
				items = append(items, item{})
				if len(v.pending.entries) >= len(entries) {
					v.pending.entries = entries[1:]
				}
				start, stored := v.startRead(), &items[len(items)-1]
				if err := v.store.readItem(&buffer, entries[0].Location, stored); err != nil {
					return false, err
				}
				if err := v.finishRead(start, stored.key); err != nil {
					return false, err
				}
			}
			slices.SortFunc(items, func(a, b item) int { return a.key.Compare(b.key) })
			for i := range items {
				if more, err := visit(&items[i]); !more || err != nil {
					return false, err
				}
			}
		}
		return true, nil
	})
}

// CountRecords returns the number of records in keyRange.
func (v *View) CountRecords(keyRange record.Range) (count uint64, err error) {
	err = v.scanEntries(keyRange, func(entries []keydir.Entry) (bool, error) {
		count += uint64(len(entries))
		return true, nil
	})
	return count, err
}

// HasHash reports whether the key of some record has hash. It reads no record.
func (v *View) HasHash(hash uint64) (exists bool, err error) {
	v.entries, _, err = v.appendEntries(v.entries[:0], hash, hash, 1)
	return len(v.entries) > 0, err
}

// ScanVisitor receives a record that is valid until it returns. It may call the view's other methods.
// It ends the scan by returning false or an error.
type ScanVisitor = func(record.Key, *record.Record, record.Embedding) (bool, error)

// ScanRecords is ScanParts for only record.EmbeddingPart.
func (v *View) ScanRecords(keyRange record.Range, after record.Key, visit ScanVisitor) error {
	return v.ScanParts(keyRange, after, func(id record.PartID) bool { return id == record.EmbeddingPart }, visit)
}

// ScanParts visits the records in keyRange whose keys are above after, in key order, with the values
// of the selected parts. The zero Key precedes all keys.
func (v *View) ScanParts(keyRange record.Range, after record.Key, selected PartFilter, visit ScanVisitor) error {
	var values partValues
	var decoded record.Record
	keyRange.First = max(keyRange.First, after.Hash())
	return v.scanItems(keyRange, selected, func(stored *item) (more bool, err error) {
		if stored.key.Compare(after) <= 0 {
			return true, nil
		}
		if decoded, err = v.store.decodeRecord(stored); err != nil {
			return false, err
		}
		if err := v.readParts(&values, stored, selected); err != nil {
			return false, err
		}
		if decoded.HasEmbedding && values.embedding == nil && selected.selects(record.EmbeddingPart) {
			return false, fmt.Errorf("the embedding of record %q is missing", decoded.ID)
		}
		values.completeRecord(&decoded)
		return visit(stored.key, &decoded, values.embedding)
	})
}
