package fieldindex

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// getFingerprint returns the bits that a key contributes to its leaf entries.
func (t *Table) getFingerprint(keyLow uint64) uint32 { return uint32(keyLow) &^ t.rowMask }

// FindRow returns the row of key, or NoRow.
func (t *Table) FindRow(key record.Key) uint32 {
	target := splitKey(key)
	entries := t.keyIndex.getEntries(t.keyIndex.locate(&target))
	return t.findInLeaf(entries, t.findFingerprint(entries, 0, &target), &target)
}

// findFingerprint returns the first index from start on whose entry may have the
// key of target, or len(entries).
func (t *Table) findFingerprint(entries []uint32, start int, target *sortKey) int {
	return findEntry(entries, start, t.getFingerprint(target.keyLow), t.rowMask)
}

// findInLeaf continues from position, which is a result of findFingerprint.
func (t *Table) findInLeaf(entries []uint32, position int, target *sortKey) uint32 {
	for ; position < len(entries); position = t.findFingerprint(entries, position+1, target) {
		row := entries[position] & t.rowMask
		if header := t.rows.get(row); header.keyHigh == target.keyHigh && header.keyLow == target.keyLow {
			return row
		}
	}
	return NoRow
}

// FindRows stores the row of each key, or NoRow, in rows. It is faster than
// FindRow because each stage runs for a batch of keys before the next begins.
func (t *Table) FindRows(keys []record.Key, rows []uint32) {
	var (
		targets   [MaxPrefetchCount]sortKey
		locations [MaxPrefetchCount]location
		positions [MaxPrefetchCount]int
	)
	for start := 0; start < len(keys); start += MaxPrefetchCount {
		count := min(MaxPrefetchCount, len(keys)-start)
		for i := range count {
			targets[i] = splitKey(keys[start+i])
		}
		t.keyIndex.prefetchLeaves(targets[:count], locations[:])
		candidates := rows[start:start]
		for i, at := range locations[:count] {
			entries := t.keyIndex.getEntries(at)
			if positions[i] = t.findFingerprint(entries, 0, &targets[i]); positions[i] < len(entries) {
				candidates = append(candidates, entries[positions[i]]&t.rowMask)
			}
		}
		vector.PrefetchRows(t.rows.array.Items, 1, candidates)
		for i, at := range locations[:count] {
			rows[start+i] = t.findInLeaf(t.keyIndex.getEntries(at), positions[i], &targets[i])
		}
	}
}
