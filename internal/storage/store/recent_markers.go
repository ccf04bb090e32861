package store

import (
	"encoding/binary"
	"sync"

	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/wire"
)

const (
	// A markerFilter has 64 KiB, and about 0.5% of false positives when it is full.
	markerFilterWordCount = 8 << 10
	markersPerFilter      = 32 << 10
)

// markerFilter is a Bloom filter of keys, with all bits of a key in one word.
type markerFilter struct {
	words            [markerFilterWordCount]uint64
	count            int
	maxSourceVersion uint64
}

// getBits uses the half of the key that selects no shard.
func getBits(key record.Key) (wordIndex int, mask uint64) {
	hash := binary.LittleEndian.Uint64(key[8:])
	for range 5 {
		mask, hash = mask|1<<(hash%64), hash/64
	}
	return int(hash % markerFilterWordCount), mask
}

// recentMarkers saves most reads of delete markers if source versions are positions in a log. Nearly every event is
// then newer than all markers but the most recent ones, whose keys fit in a filter of constant size.
type recentMarkers struct {
	mutex sync.Mutex
	// filters holds the current filter and the previous one.
	filters [2]markerFilter
	// olderBound is at or above the source version of every stored marker that is in neither filter.
	olderBound uint64
}

// addMarkers must precede the publication of results.
func (r *recentMarkers) addMarkers(results []savedResult) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := &r.filters[0]
	for _, result := range results {
		if binary.BigEndian.Uint64(result.key[8:])&markerGenerationBit == 0 {
			continue
		}
		if current.count >= failpoint.Vary(markersPerFilter, 1) {
			r.olderBound = max(r.olderBound, r.filters[1].maxSourceVersion)
			// A tuple assignment would put a copy of the filter in the stack frame of every commit.
			r.filters[1] = *current
			*current = markerFilter{}
		}
		wordIndex, mask := getBits(record.Key(result.key[16:]))
		current.words[wordIndex] |= mask
		current.count++
		current.maxSourceVersion = max(current.maxSourceVersion, new(wire.NewDecoder(result.value)).ReadUvarint())
	}
}

// addOlderMarkers accounts for the markers of states that did not pass addMarkers.
func (r *recentMarkers) addOlderMarkers(states ...*ShardState) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, state := range states {
		for _, generation := range state.Markers.Generations {
			r.olderBound = max(r.olderBound, generation.MaxSourceVersion)
		}
	}
}

// MayHaveMarker reports false only if the store has no delete marker of key with at least minSourceVersion.
// It reads nothing from the disk.
func (s *Store) MayHaveMarker(key record.Key, minSourceVersion uint64) bool {
	r := &s.recentMarkers
	wordIndex, mask := getBits(key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return minSourceVersion <= r.olderBound ||
		r.filters[0].words[wordIndex]&mask == mask || r.filters[1].words[wordIndex]&mask == mask
}
