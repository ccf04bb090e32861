package index

import (
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// topN keeps the first limit items of a stream, with one item per key. It
// buffers up to twice as many and then discards the excess.
type topN[T any] struct {
	limit   int
	compare func(a, b T) int
	getKey  func(T) record.Key
	// getRank never decreases in the order of compare. It makes sorting cheap.
	getRank func(T) uint64
	// after, if not nil, excludes itself and every item before it.
	after *T
	// selectItems, if not nil, replaces the cut at limit. It compacts sorted items with distinct keys to the
	// results, and reports whether no item after them can be a result.
	selectItems func(items []T) (_ []T, isFull bool)

	items []T
	// The first keptCount items are sorted and have distinct keys.
	keptCount int
	// isFull means that no item after those can be a result.
	isFull bool
	keys   map[record.Key]struct{}
	ranks  []uint64
}

// getLast returns an item that no result follows, or nil if there is none yet.
func (t *topN[T]) getLast() *T {
	if !t.isFull {
		return nil
	}
	return &t.items[t.keptCount-1]
}

// accepts reports whether item can be a result.
func (t *topN[T]) accepts(item T) bool {
	return (!t.isFull || t.compare(item, t.items[t.keptCount-1]) < 0) && (t.after == nil || t.compare(item, *t.after) > 0)
}

// add stores an accepted item.
func (t *topN[T]) add(item T) {
	const maxInitialCapacity = 32
	if t.items == nil {
		t.items = make([]T, 0, min(t.limit, maxInitialCapacity))
	}
	t.items = append(t.items, item)
	if len(t.items)/2 >= max(t.limit, t.keptCount, 8) {
		t.compact()
	}
}

// compactIfFillable sets the last item soon after there are enough items.
func (t *topN[T]) compactIfFillable() {
	if !t.isFull && len(t.items) >= max(t.limit, t.keptCount+t.keptCount/4) {
		t.compact()
	}
}

// compact returns the results so far, in order.
func (t *topN[T]) compact() []T {
	if t.isFull && len(t.items) == t.keptCount {
		return t.items
	}
	t.sortItems()
	if t.keys == nil {
		t.keys = make(map[record.Key]struct{}, min(t.limit, len(t.items)))
	}
	clear(t.keys)
	kept := t.items[:0]
	for _, item := range t.items {
		if t.keys[t.getKey(item)] = struct{}{}; len(t.keys) > len(kept) {
			kept = append(kept, item)
		}
		if len(kept) == t.limit && t.selectItems == nil {
			break
		}
	}
	t.items, t.isFull = kept, len(kept) == t.limit
	if t.selectItems != nil {
		t.items, t.isFull = t.selectItems(kept)
	}
	t.keptCount = len(t.items)
	return t.items
}

// sortItems sorts integers that hold the leading bits of a rank and an item's
// index, and calls compare only for the items that tie.
func (t *topN[T]) sortItems() {
	if len(t.items) < 2 {
		return
	}
	ranks := slices.Grow(t.ranks[:0], len(t.items))
	for _, item := range t.items {
		ranks = append(ranks, t.getRank(item))
	}
	t.ranks = ranks
	lowest, indexMask := slices.Min(ranks), uint64(1)<<bits.Len(uint(len(ranks)))-1
	shift := bits.LeadingZeros64(slices.Max(ranks) - lowest)
	for i, rank := range ranks {
		ranks[i] = (rank-lowest)<<shift&^indexMask | uint64(i)
	}
	slices.Sort(ranks)
	// Each cycle of the permutation is applied in place, which leaves its indexes as the identity.
	for start := range ranks {
		first := t.items[start]
		for target := start; ; {
			source := int(ranks[target] & indexMask)
			ranks[target] = ranks[target]&^indexMask | uint64(target)
			if source == start {
				t.items[target] = first
				break
			}
			t.items[target], target = t.items[source], source
		}
	}
	for start, end := 0, 1; end <= len(ranks); end++ {
		if end == len(ranks) || ranks[end]^ranks[start] > indexMask {
			if end-start > 1 {
				slices.SortFunc(t.items[start:end], t.compare)
			}
			start = end
		}
	}
}
