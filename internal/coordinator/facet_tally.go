package coordinator

import (
	"cmp"
	"slices"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// valueTally bounds the count of one keyword. The bounds differ if a node may have omitted it.
type valueTally struct {
	value           string
	count, maxCount uint64
}

// compareTallies is the order of a result.
func compareTallies(a, b valueTally) int {
	return cmp.Or(cmp.Compare(b.count, a.count), strings.Compare(a.value, b.value))
}

// facetTally merges the replies of several nodes to one facet.
type facetTally struct {
	request.Facet
	rangeCounts []uint64
	// values is in the order of the result.
	values []valueTally
	// No keyword that is not in values ranks before bestUnlisted.
	bestUnlisted valueTally
	replyCount   int
	// chargedBytes is the request memory of values.
	chargedBytes int
}

// newRequest asks for at least one value beyond the limit, whose count bounds those of the omitted ones.
// With a negative extraCount, it asks for fewer than the limit.
func (t *facetTally) newRequest(extraCount int) *peerpb.Facet {
	facet := &peerpb.Facet{Field: uint32(t.Field.ID), Boundaries: t.Boundaries}
	if len(t.Boundaries) == 0 {
		facet.Limit = uint32(max(2, t.Limit+cmp.Or(extraCount, 1)))
	}
	return facet
}

// addReplies takes the replies of all nodes to facet. They replace any earlier counts of the same values.
func (t *facetTally) addReplies(facet *peerpb.Facet, replies []*peerpb.FacetCounts) {
	switch {
	case len(facet.Boundaries) > 0:
		t.rangeCounts = sumCounts(replies, len(facet.Boundaries)+1)
	case facet.Limit > 0:
		t.mergeValues(replies, int(facet.Limit))
	default:
		t.setExactCounts(facet.Values, sumCounts(replies, len(facet.Values)))
	}
	slices.SortFunc(t.values, compareTallies)
}

func sumCounts(replies []*peerpb.FacetCounts, length int) []uint64 {
	sums := make([]uint64, length)
	for _, reply := range replies {
		for i, count := range reply.Counts {
			sums[i] += uint64(count)
		}
	}
	return sums
}

func (t *facetTally) mergeValues(replies []*peerpb.FacetCounts, limit int) {
	getMaxOmittedCount := func(reply *peerpb.FacetCounts) uint64 {
		if len(reply.Counts) < limit {
			return 0
		}
		return uint64(reply.Counts[limit-1])
	}
	t.values, t.bestUnlisted, t.replyCount = nil, valueTally{}, len(replies)
	for _, reply := range replies {
		// A keyword with the sum of these counts ties with the last value of each reply, and so sorts after them all.
		if count := getMaxOmittedCount(reply); count > 0 {
			t.bestUnlisted.count += count
			t.bestUnlisted.value = max(t.bestUnlisted.value, reply.Values[limit-1])
		}
	}
	indexes := map[string]int{}
	for _, reply := range replies {
		for i, value := range reply.Values {
			index, exists := indexes[value]
			if !exists {
				index, indexes[value] = len(t.values), len(t.values)
				t.values = append(t.values, valueTally{value: value, maxCount: t.bestUnlisted.count})
			}
			t.values[index].count += uint64(reply.Counts[i])
			t.values[index].maxCount += uint64(reply.Counts[i]) - getMaxOmittedCount(reply)
		}
	}
}

// setExactCounts leaves only the values whose count is exact and above 0.
func (t *facetTally) setExactCounts(values []string, counts []uint64) {
	exactCounts := make(map[string]uint64, len(values))
	for i, value := range values {
		exactCounts[value] = counts[i]
	}
	kept := t.values[:0]
	for _, tally := range t.values {
		if count, exists := exactCounts[tally.value]; exists {
			tally.count, tally.maxCount = count, count
		}
		if tally.count < tally.maxCount {
			if bound := (valueTally{value: tally.value, count: tally.maxCount}); compareTallies(bound, t.bestUnlisted) < 0 {
				t.bestUnlisted = bound
			}
		} else if tally.count > 0 {
			kept = append(kept, tally)
		}
	}
	t.values = kept
}

// getLastCount returns the count of the result's last value, or 0 if the result has room for another.
func (t *facetTally) getLastCount() uint64 {
	if len(t.values) < max(1, t.Limit) {
		return 0
	}
	return t.values[t.Limit-1].count
}

// needsMoreValues reports whether a keyword that no node has listed may belong in the result.
func (t *facetTally) needsMoreValues() bool {
	return t.replyCount > 1 && t.bestUnlisted.count >= max(1, t.getLastCount())
}

// listInexactValues returns the keywords that may belong in the result and lack an exact count, likeliest first.
func (t *facetTally) listInexactValues() (values []string) {
	for _, tally := range t.values {
		if tally.count < tally.maxCount && tally.maxCount >= t.getLastCount() {
			values = append(values, tally.value)
		}
	}
	return values
}

// isProven reports, after the last round, whether no omitted keyword can rank before a returned one.
func (t *facetTally) isProven() bool {
	return t.bestUnlisted.count == 0 || t.getLastCount() > 0 && compareTallies(t.values[t.Limit-1], t.bestUnlisted) <= 0
}

func (t *facetTally) listBuckets() (buckets []*lagboundv1.FacetBucket) {
	for _, tally := range t.values[:min(len(t.values), t.Limit)] {
		buckets = append(buckets, &lagboundv1.FacetBucket{Value: new(tally.value), Count: tally.count})
	}
	return append(buckets, t.ListRangeBuckets(t.rangeCounts)...)
}
