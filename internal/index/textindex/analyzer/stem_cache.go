package analyzer

import (
	"encoding/binary"
	"sync/atomic"
)

const (
	// The cache has two words in each of 2^stemCacheBits cache lines, and takes 1 MiB.
	stemCacheBits      = 14
	maxCachedWordBytes = 24
	maxEditSuffixBytes = 3
)

// wordKey is a word padded with zero bytes, which no word has.
type wordKey [maxCachedWordBytes / 8]uint64

func newWordKey(word []byte) wordKey {
	var padded [maxCachedWordBytes]byte
	copy(padded[:], word)
	order := binary.LittleEndian
	return wordKey{order.Uint64(padded[:]), order.Uint64(padded[8:]), order.Uint64(padded[16:])}
}

// stemEdit turns a word into its stem. Its low byte is the length of their common prefix, and its other bytes are the
// rest of the stem.
type stemEdit uint32

func newStemEdit(word []byte, stem string) (edit stemEdit, isPossible bool) {
	prefixBytes := 0
	for prefixBytes < min(len(word), len(stem)) && word[prefixBytes] == stem[prefixBytes] {
		prefixBytes++
	}
	encoding := [1 + maxEditSuffixBytes]byte{byte(prefixBytes)}
	isPossible = prefixBytes+copy(encoding[1:], stem[prefixBytes:]) == len(stem)
	return stemEdit(binary.LittleEndian.Uint32(encoding[:])), isPossible
}

// applyTo returns a prefix of word, or overwrites buffer.
func (e stemEdit) applyTo(word, buffer []byte) []byte {
	prefix, suffix := word[:uint8(e)], e>>8
	if suffix == 0 {
		return prefix
	}
	for buffer = append(buffer[:0], prefix...); suffix != 0; suffix >>= 8 {
		buffer = append(buffer, byte(suffix))
	}
	return buffer
}

// stemCacheSet is one cache line under a sequence lock, so a lookup costs one cache miss and writes nothing. A new word
// enters way 1 and moves to way 0 on a hit, so words that occur once do not evict frequent ones.
type stemCacheSet struct {
	keys  [2][len(wordKey{})]atomic.Uint64
	edits [2]atomic.Uint32
	// sequence is odd during a write.
	sequence atomic.Uint64
}

type stemCache [1 << stemCacheBits]stemCacheSet

func (c *stemCache) getSet(key *wordKey) *stemCacheSet {
	const multiplier = 0x9e3779b97f4a7c15
	return &c[((key[2]*multiplier+key[1])*multiplier+key[0])*multiplier>>(64-stemCacheBits)]
}

func (s *stemCacheSet) findEdit(key *wordKey) (edit stemEdit, isFound bool) {
	sequence := s.sequence.Load() &^ 1
	for way := range s.keys {
		if stored := &s.keys[way]; stored[0].Load() == key[0] && stored[1].Load() == key[1] && stored[2].Load() == key[2] {
			edit = stemEdit(s.edits[way].Load())
			if isFound = s.sequence.Load() == sequence; way == 1 {
				s.swapWays()
			}
			break
		}
	}
	return edit, isFound
}

// tryLock fails while another goroutine writes. The caller unlocks by adding 1 to sequence.
func (s *stemCacheSet) tryLock() bool {
	sequence := s.sequence.Load() &^ 1
	return s.sequence.CompareAndSwap(sequence, sequence+1)
}

func (s *stemCacheSet) swapWays() {
	if s.tryLock() {
		for i := range s.keys[0] {
			s.keys[0][i].Store(s.keys[1][i].Swap(s.keys[0][i].Load()))
		}
		s.edits[0].Store(s.edits[1].Swap(s.edits[0].Load()))
		s.sequence.Add(1)
	}
}

func (s *stemCacheSet) storeEdit(key *wordKey, edit stemEdit) {
	if s.tryLock() {
		for i, part := range key {
			s.keys[1][i].Store(part)
		}
		s.edits[1].Store(uint32(edit))
		s.sequence.Add(1)
	}
}
