package fieldindex

import "slices"

// minPartitionIDs bounds the number of passes of a facet.
const minPartitionIDs = 1024

// idPartition is the keyword IDs above offset, and up to last unless that is 0. The zero value has all IDs.
// Its local IDs start at 1, so that their counts need memory only for the partition.
type idPartition struct{ offset, last uint32 }

func (p idPartition) containsID(id uint32) bool {
	return id > p.offset && (p.last == 0 || id <= p.last)
}

// getLocalLimit returns a bound on the local IDs, given one on all IDs.
func (p idPartition) getLocalLimit(idLimit int) int {
	if p.last != 0 {
		idLimit = min(idLimit, int(p.last)+1)
	}
	return max(idLimit-int(p.offset), 0)
}

// PartitionFacet divides a keyword facet into parts whose counters each need at most maxBytes, or returns nil.
// The parts have falling IDs, and a compaction only lowers IDs, so counting them in order misses no keyword.
func (t *Table) PartitionFacet(facet Facet, maxBytes int) (parts []Facet) {
	idLimit := t.cells.GetLimit()
	idCount := idLimit
	for t.EstimateFacetBytes(&facet) > maxBytes {
		if idCount = idCount * 7 / 8; idCount < minPartitionIDs {
			return nil
		}
		facet.partition = idPartition{last: uint32(idCount)}
	}
	// The first part includes the IDs that are yet to be allocated.
	for offset, last := idLimit, 0; len(parts) == 0 || offset > 0; last = offset {
		offset = max(offset-idCount, 0)
		facet.partition = idPartition{uint32(offset), uint32(last)}
		parts = append(parts, facet)
	}
	return parts
}

// MergeCounts combines the results of two parts of a facet. A keyword that moved after its part was counted
// is in both, perhaps incomplete in the later one, so its higher count applies.
func (f *Facet) MergeCounts(a, b FacetCounts) FacetCounts {
	if f.Limit == 0 {
		for i, count := range a.Counts {
			b.Counts[i] = max(b.Counts[i], count)
		}
		return b
	}
	var entries []keywordCount
	for _, counts := range []FacetCounts{a, b} {
		for i, value := range counts.Values {
			entries = append(entries, keywordCount{value, counts.Counts[i]})
		}
	}
	slices.SortFunc(entries, compareKeywordCounts)
	var merged FacetCounts
	isListed := map[string]bool{}
	for _, entry := range entries {
		if len(merged.Values) < f.Limit && !isListed[entry.value] {
			isListed[entry.value] = true
			merged.Values, merged.Counts = append(merged.Values, entry.value), append(merged.Counts, entry.count)
		}
	}
	return merged
}
