package routing

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// intersectRanges returns the common part of two overlapping ranges.
func intersectRanges(a, b record.Range) record.Range {
	return record.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// RemoveRange divides ranges into the parts outside and inside of removed.
func RemoveRange(ranges []record.Range, removed record.Range) (outside, inside []record.Range) {
	for _, keyRange := range ranges {
		if !keyRange.Overlaps(removed) {
			outside = append(outside, keyRange)
			continue
		}
		inside = append(inside, intersectRanges(keyRange, removed))
		if keyRange.First < removed.First {
			outside = append(outside, record.Range{First: keyRange.First, Last: removed.First - 1})
		}
		if keyRange.Last > removed.Last {
			outside = append(outside, record.Range{First: removed.Last + 1, Last: keyRange.Last})
		}
	}
	return outside, inside
}

// ContainsKey reports whether one of ranges contains key.
func ContainsKey(ranges []record.Range, key record.Key) bool {
	hash := key.Hash()
	return slices.ContainsFunc(ranges, func(keyRange record.Range) bool { return keyRange.Contains(hash) })
}
