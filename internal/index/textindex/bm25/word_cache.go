package bm25

import (
	"encoding/binary"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

const (
	// The cache takes 96 KiB, so a batch that only scores single records has none.
	wordCacheBits, minCachedPostings = 12, 256
	maxCachedWordBytes               = analyzer.SpareBytes
)

// wordKey is a word padded with zero bytes, which no word has.
type wordKey [2]uint64

// wordMasks keeps as many bytes of a wordKey as its index.
var wordMasks = func() (masks [maxCachedWordBytes + 1]wordKey) {
	for length := range masks {
		masks[length] = wordKey{1<<(8*length) - 1, 1<<(8*max(0, length-8)) - 1}
	}
	return masks
}()

type wordEntry struct {
	key                   wordKey
	termIndex, generation uint32
}

// wordCache is a direct-mapped cache of the terms of a batch's words. An entry of another generation is empty.
type wordCache struct {
	entries    [1 << wordCacheBits]wordEntry
	generation uint32
}

func (c *wordCache) reset() {
	if c.generation++; c.generation == 0 {
		clear(c.entries[:])
	}
}

// findEntry returns nil if c is nil or cannot hold word. Otherwise, unless isFound, the caller must set termIndex.
func (c *wordCache) findEntry(word []byte) (entry *wordEntry, isFound bool) {
	if c == nil || len(word) > maxCachedWordBytes || cap(word) < maxCachedWordBytes {
		return nil, false
	}
	const multiplier = 0x9e3779b97f4a7c15
	padded, mask := word[:maxCachedWordBytes], &wordMasks[len(word)]
	low, high := binary.LittleEndian.Uint64(padded)&mask[0], binary.LittleEndian.Uint64(padded[8:])&mask[1]
	entry = &c.entries[(high*multiplier+low)*multiplier>>(64-wordCacheBits)]
	if (entry.key[0]^low)|(entry.key[1]^high)|uint64(entry.generation^c.generation) == 0 {
		return entry, true
	}
	entry.key[0], entry.key[1], entry.generation = low, high, c.generation
	return entry, false
}
