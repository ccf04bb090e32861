package fieldindex

import (
	"math/bits"
)

// codeSet is a sparse open-addressing hash set of nonzero codes.
type codeSet struct {
	buckets       []uint64
	shift         uint
	hasCollisions bool
}

func (s *codeSet) reset(maxCount int) {
	const bucketsPerCode, minBucketCount = 4, 128
	sizeBits := bits.Len(uint(max(bucketsPerCode*maxCount, minBucketCount) - 1))
	if s.buckets == nil {
		s.buckets = make([]uint64, 1<<sizeBits)
	}
	clear(s.buckets)
	s.shift, s.hasCollisions = uint(64-sizeBits), false
}

func (s *codeSet) getHomeBucket(code uint64) int {
	const goldenRatio = 0x9e3779b97f4a7c15
	return int(code * goldenRatio >> (s.shift & 63))
}

// findBucket returns the bucket of code, or the empty bucket where it belongs.
func (s *codeSet) findBucket(code uint64) int {
	index := s.getHomeBucket(code)
	for s.buckets[index] != code && s.buckets[index] != 0 {
		index = (index + 1) & (len(s.buckets) - 1)
	}
	return index
}

func (s *codeSet) add(code uint64) {
	if code != 0 {
		index := s.findBucket(code)
		s.buckets[index] = code
		s.hasCollisions = s.hasCollisions || index != s.getHomeBucket(code)
	}
}

func (s *codeSet) contains(code uint64) bool { return s.buckets[s.findBucket(code)] == code }

// testCodes stores whether the membership of each code equals isMember.
func (s *codeSet) testCodes(codes []uint64, matches []bool, isMember bool) {
	matches = matches[:len(codes)]
	if s.hasCollisions {
		for i, code := range codes {
			matches[i] = s.contains(code) == isMember
		}
		return
	}
	for i, code := range codes {
		matches[i] = (s.buckets[s.getHomeBucket(code)] == code) == isMember
	}
}
