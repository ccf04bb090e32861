package fieldindex

import (
	"runtime"

	"github.com/lagbound/lagbound/internal/record"
)

const (
	// lookupBatchSize is the number of lookups whose cache misses overlap.
	lookupBatchSize  = 32
	entriesPerLine   = 16
	prefetchRowCount = 64
)

// getFingerprint returns the bits that a key contributes to its leaf entries.
func (t *Table) getFingerprint(keyLow uint64) uint32 { return uint32(keyLow) &^ t.rowMask }

// FindRow returns the row of key, or NoRow.
func (t *Table) FindRow(key record.Key) uint32 {
	target := splitKey(key)
	return t.findInLeaf(t.keyIndex.getEntries(t.keyIndex.locate(&target)), &target)
}

// skipToFingerprint drops the leading entries that cannot have the key of target.
func (t *Table) skipToFingerprint(entries []uint32, target *sortKey) []uint32 {
	fingerprint, rowMask := t.getFingerprint(target.keyLow), t.rowMask
	for i, entry := range entries {
		if entry^fingerprint <= rowMask {
			return entries[i:]
		}
	}
	return nil
}

func (t *Table) findInLeaf(entries []uint32, target *sortKey) uint32 {
	for ; ; entries = entries[1:] {
		if entries = t.skipToFingerprint(entries, target); len(entries) == 0 {
			return NoRow
		}
		row := entries[0] & t.rowMask
		if header := t.rows.get(row); header.keyHigh == target.keyHigh && header.keyLow == target.keyLow {
			return row
		}
	}
}

// FindRows stores the row of each key, or NoRow, in rows. It is faster than
// FindRow because each stage runs for a batch of keys before the next begins.
func (t *Table) FindRows(keys []record.Key, rows []uint32) {
	var (
		targets [lookupBatchSize]sortKey
		leaves  [lookupBatchSize][]uint32
		loaded  uint64
	)
	for start := 0; start < len(keys); start += lookupBatchSize {
		count := min(lookupBatchSize, len(keys)-start)
		for i := range count {
			targets[i] = splitKey(keys[start+i])
			leaves[i] = t.keyIndex.getEntries(t.keyIndex.locate(&targets[i]))
		}
		for _, entries := range leaves[:count] {
			for i := 0; i < len(entries); i += entriesPerLine {
				loaded += uint64(entries[i])
			}
		}
		for i := range count {
			leaves[i] = t.skipToFingerprint(leaves[i], &targets[i])
		}
		for _, entries := range leaves[:count] {
			if len(entries) > 0 {
				loaded += t.rows.get(entries[0] & t.rowMask).keyLow
			}
		}
		for i := range count {
			rows[start+i] = t.findInLeaf(leaves[i], &targets[i])
		}
	}
	runtime.KeepAlive(loaded)
}

// PrefetchRows loads the keys and values of live rows into the CPU cache, with
// overlapping misses, ahead of calls that handle one row at a time.
func (t *Table) PrefetchRows(rows []uint32) {
	var codes [prefetchRowCount]uint64
	var loaded uint64
	for ; len(rows) > 0; rows = rows[min(len(rows), prefetchRowCount):] {
		batch := rows[:min(len(rows), prefetchRowCount)]
		for _, row := range batch {
			loaded += t.rows.get(row).keyLow
		}
		for _, c := range t.columns {
			if c.gatherCodes(batch, codes[:]); c.dictionary != nil {
				for _, id := range codes[:len(batch)] {
					loaded += c.dictionary.getPrefix(uint32(id))
				}
			}
		}
	}
	runtime.KeepAlive(loaded)
}
