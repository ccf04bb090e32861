package rowtable

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

// TopN keeps the first limit items of a stream, with one item per key. It
// buffers up to twice as many and then discards the excess.
type TopN[T any] struct {
	Limit   int
	Compare func(a, b T) int
	GetKey  func(T) record.Key
	// GetRank never decreases in the order of compare. It makes sorting cheap.
	GetRank func(T) uint64
	// After, if not nil, excludes itself and every item before it.
	After *T
	// SelectItems, if not nil, replaces the cut at limit. It compacts sorted items with distinct keys to the
	// results, and reports whether no item after them can be a result.
	SelectItems func(items []T) (_ []T, isFull bool)

	items []T
	// The first keptCount items are sorted and have distinct keys.
	keptCount int
	// isFull means that no item after those can be a result.
	isFull bool
	keys   map[record.Key]struct{}
	ranks  []uint64
}

// GetLast returns an item that no result follows, or nil if there is none yet.
func (t *TopN[T]) GetLast() *T {
	if !t.isFull {
		return nil
	}
	return &t.items[t.keptCount-1]
}

// Accepts reports whether item can be a result.
func (t *TopN[T]) Accepts(item T) bool {
	return (!t.isFull || t.Compare(item, t.items[t.keptCount-1]) < 0) && (t.After == nil || t.Compare(item, *t.After) > 0)
}

// Add stores an accepted item.
func (t *TopN[T]) Add(item T) {
	const maxInitialCapacity = 32
	if t.items == nil {
		t.items = make([]T, 0, min(t.Limit, maxInitialCapacity))
	}
	t.items = append(t.items, item)
	if len(t.items)/2 >= max(t.Limit, t.keptCount, 8) {
		t.Compact()
	}
}

// Insert is Add for a caller that gains from a last item which is always current. It keeps few results sorted.
func (t *TopN[T]) Insert(item T) {
	const maxSortedLimit = 64
	if !t.isFull || len(t.items) != t.Limit || t.Limit > maxSortedLimit || t.SelectItems != nil {
		t.Add(item)
		return
	}
	index, _ := slices.BinarySearchFunc(t.items, item, t.Compare)
	key, replaced := t.GetKey(item), 0
	for replaced < len(t.items)-1 && t.GetKey(t.items[replaced]) != key {
		replaced++
	}
	if replaced >= index {
		copy(t.items[index+1:replaced+1], t.items[index:])
		t.items[index] = item
	}
}

// CompactIfFillable sets the last item soon after there are enough items.
func (t *TopN[T]) CompactIfFillable() {
	if !t.isFull && len(t.items) >= max(t.Limit, t.keptCount+t.keptCount/4) {
		t.Compact()
	}
}

// Compact returns the results so far, in order.
func (t *TopN[T]) Compact() []T {
	if t.isFull && len(t.items) == t.keptCount {
		return t.items
	}
	t.sortItems()
	if t.keys == nil {
		t.keys = make(map[record.Key]struct{}, min(t.Limit, len(t.items)))
	}
	clear(t.keys)
	kept := t.items[:0]
	for _, item := range t.items {
		if t.keys[t.GetKey(item)] = struct{}{}; len(t.keys) > len(kept) {
			kept = append(kept, item)
		}
		if len(kept) == t.Limit && t.SelectItems == nil {
			break
		}
	}
	t.items, t.isFull = kept, len(kept) == t.Limit
	if t.SelectItems != nil {
		t.items, t.isFull = t.SelectItems(kept)
	}
	t.keptCount = len(t.items)
	return t.items
}

// sortItems sorts integers that hold the leading bits of a rank and an item's
// index, and calls compare only for the items that tie.
func (t *TopN[T]) sortItems() {
	if len(t.items) < 2 {
		return
	}
	ranks := slices.Grow(t.ranks[:0], len(t.items))
	for _, item := range t.items {
		ranks = append(ranks, t.GetRank(item))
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
				slices.SortFunc(t.items[start:end], t.Compare)
			}
			start = end
		}
	}
}

// CheckLimit returns an error unless limit is valid for a TopN.
func CheckLimit(limit int) error {
	if limit < 1 {
		return fmt.Errorf("limit is %d, expected at least 1", limit)
	}
	return nil
}

// GetKeptCount returns the number of results as of the last Compact.
func (t *TopN[T]) GetKeptCount() int { return t.keptCount }

// Grow allocates the buffer for itemCount further items.
func (t *TopN[T]) Grow(itemCount int) { t.items = slices.Grow(t.items, itemCount) }
