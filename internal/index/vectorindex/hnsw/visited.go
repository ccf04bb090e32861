package hnsw

import (
	"math/bits"
	"slices"
)

// slotHashTable holds keys, which are slot+1, and zeros. Its length is a power
// of two that depends on the traversal, not on the graph.
type slotHashTable struct {
	keys  []uint32
	count int
}

func (t *slotHashTable) reset(minLength int) {
	length := 1 << bits.Len(uint(minLength-1))
	t.keys, t.count = slices.Grow(t.keys[:0], length)[:length], 0
	clear(t.keys)
}

func hashKey(key uint32, length int) int { return int(uint64(key*0x9e3779b1) * uint64(length) >> 32) }

// visitedCache remembers most visited slots. A collision evicts the older
// slot, which costs a repeated distance but no unpredictable branch.
type visitedCache struct{ slotHashTable }

// maxVisitedLength bounds a visitedCache at 128 KiB.
const maxVisitedLength = 32 << 10

// appendUnvisited adds the targets of row to the cache, and appends those that
// were absent to slots, which has the capacity for all of them.
func (c *visitedCache) appendUnvisited(slots []uint32, row edgeRow) []uint32 {
	keys, output, count := c.keys, slots[:cap(slots)], len(slots)
	// An empty field has key 0, which at worst evicts one key.
	add := func(key uint32) {
		entry := &keys[hashKey(key, len(keys))]
		output[count] = key - 1
		count += convertToInt(*entry != key) & convertToInt(key != 0)
		*entry = key
	}
	if row.isNarrow() {
		for i := range row {
			word := row[i].Load()
			add(uint32(word & narrowMask))
			add(uint32(word >> narrowBits & narrowMask))
			add(uint32(word >> (2 * narrowBits) & narrowMask))
		}
	} else {
		for i := 0; i < len(row) && row[i].Load() != 0; i++ {
			word := row[i].Load()
			add(uint32(word & wideMask))
			add(uint32(word >> wideBits & wideMask))
		}
	}
	if c.count += count - len(slots); 2*c.count > len(keys) && len(keys) < maxVisitedLength {
		c.grow()
	}
	return output[:count]
}

func (c *visitedCache) add(slot uint32) { c.keys[hashKey(slot+1, len(c.keys))] = slot + 1 }

// grow doubles the table in place, from the end: the key at index i moves to
// 2i or 2i+1.
func (c *visitedCache) grow() {
	length := len(c.keys)
	c.keys = append(c.keys, make([]uint32, length)...)
	for i := length - 1; i >= 0; i-- {
		if key := c.keys[i]; key != 0 {
			c.keys[i] = 0
			c.add(key - 1)
		}
	}
}

// slotSet is an exact set with linear probing.
type slotSet struct{ slotHashTable }

const minSetLength = 256

// findIndex returns the index of the key of slot, or the free one where it belongs.
func (s *slotSet) findIndex(slot uint32) int {
	index := hashKey(slot+1, len(s.keys))
	for s.keys[index] != 0 && s.keys[index] != slot+1 {
		index = (index + 1) & (len(s.keys) - 1)
	}
	return index
}

// add inserts slot and reports whether it was absent.
func (s *slotSet) add(slot uint32) bool {
	index := s.findIndex(slot)
	if s.keys[index] != 0 {
		return false
	}
	s.keys[index] = slot + 1
	if s.count++; 2*s.count > len(s.keys) {
		s.grow()
	}
	return true
}

func (s *slotSet) grow() {
	keys := s.keys
	s.keys, s.count = make([]uint32, 2*len(keys)), 0
	for _, key := range keys {
		if key != 0 {
			s.add(key - 1)
		}
	}
}
