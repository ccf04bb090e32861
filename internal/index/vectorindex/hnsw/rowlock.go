package hnsw

import (
	"sync/atomic"
	"time"
	"unsafe"
)

// A row's lock serializes the workers' writes to it. It is a bit of the row, so that
// taking it costs no further cache miss. A worker holds at most one, and readers
// ignore it.
const (
	lockWordIndex = narrowWordCount - 1
	lockBit       = uint64(1) << 63
	// A lock is held for microseconds, unless its holder was descheduled.
	maxSpinCount = 2000
	lockBackoff  = 50 * time.Microsecond
)

// lockRow returns a row that the caller must unlock.
func (t *edgeTable) lockRow(slot uint32, layer int) edgeRow {
	row := t.getRow(slot, layer)
	for attempt := 0; ; attempt++ {
		if word := row[lockWordIndex].Load(); word&lockBit == 0 && row[lockWordIndex].CompareAndSwap(word, word|lockBit) {
			return row
		}
		if attempt >= maxSpinCount {
			time.Sleep(lockBackoff)
		}
	}
}

func (r edgeRow) unlock() { r[lockWordIndex].And(^lockBit) }

// loadStableTargets is like loadTargets, and misses no edge that a worker is moving.
// It takes the lock, which would dirty the row's cache line, only if the row is changing.
func (t *edgeTable) loadStableTargets(slot uint32, layer int, buffer *edgeBuffer) []uint32 {
	row := t.getRow(slot, layer)
	var words [wideWordCount]uint64
	for i := range row {
		words[i] = row[i].Load()
	}
	differences := row[lockWordIndex].Load() & lockBit
	for i := range row {
		differences |= words[i] ^ row[i].Load()
	}
	if differences == 0 {
		return edgeRow(unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&words)), len(row))).loadTargets(buffer)
	}
	defer t.lockRow(slot, layer).unlock()
	return row.loadTargets(buffer)
}
