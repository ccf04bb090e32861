package routing

import (
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/record"
)

// intersectRanges returns the common part of two overlapping ranges.
func intersectRanges(a, b record.Range) record.Range {
	return record.Range{First: max(a.First, b.First), Last: min(a.Last, b.Last)}
}

// RemoveRange divides ranges into the parts outside and inside of removed, whose elements may overlap.
func RemoveRange(ranges []record.Range, removed ...record.Range) (outside, inside []record.Range) {
	remaining := record.Complement(removed)
	return intersectRangeLists(ranges, remaining), intersectRangeLists(ranges, record.Complement(remaining))
}

// intersectRangeLists returns the parts of ranges that lie in sorted, whose elements are disjoint.
func intersectRangeLists(ranges, sorted []record.Range) (parts []record.Range) {
	for _, keyRange := range ranges {
		i := sort.Search(len(sorted), func(i int) bool { return sorted[i].Last >= keyRange.First })
		for ; i < len(sorted) && sorted[i].First <= keyRange.Last; i++ {
			parts = append(parts, intersectRanges(keyRange, sorted[i]))
		}
	}
	return parts
}

// ContainsKey reports whether one of ranges contains key.
func ContainsKey(ranges []record.Range, key record.Key) bool {
	hash := key.Hash()
	return slices.ContainsFunc(ranges, func(keyRange record.Range) bool { return keyRange.Contains(hash) })
}
