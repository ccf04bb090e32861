package index

import (
	"slices"

	"github.com/lagbound/lagbound/internal/record"
)

// topN keeps the first limit items of a stream, with one item per key. It
// buffers up to twice as many and then discards the excess.
type topN[T any] struct {
	limit   int
	compare func(a, b T) int
	getKey  func(T) record.Key
	// after, if not nil, excludes itself and every item before it.
	after *T

	items []T
	// isFull means that the first limit items are sorted and have distinct keys.
	isFull bool
	keys   map[record.Key]struct{}
}

// getLast returns an item that no result follows, or nil if there is none yet.
func (t *topN[T]) getLast() *T {
	if !t.isFull {
		return nil
	}
	return &t.items[t.limit-1]
}

// accepts reports whether item can be a result.
func (t *topN[T]) accepts(item T) bool {
	return (!t.isFull || t.compare(item, t.items[t.limit-1]) < 0) && (t.after == nil || t.compare(item, *t.after) > 0)
}

// add stores an accepted item.
func (t *topN[T]) add(item T) {
	if t.items = append(t.items, item); len(t.items)/2 >= max(t.limit, 8) {
		t.compact()
	}
}

// compactIfFillable sets the last item as soon as there may be limit items.
func (t *topN[T]) compactIfFillable() {
	if !t.isFull && len(t.items) >= t.limit {
		t.compact()
	}
}

// compact returns the results so far, in order.
func (t *topN[T]) compact() []T {
	if t.isFull && len(t.items) == t.limit {
		return t.items
	}
	slices.SortFunc(t.items, t.compare)
	if t.keys == nil {
		t.keys = make(map[record.Key]struct{}, min(t.limit, len(t.items)))
	}
	clear(t.keys)
	kept := t.items[:0]
	for _, item := range t.items {
		if t.keys[t.getKey(item)] = struct{}{}; len(t.keys) > len(kept) {
			kept = append(kept, item)
		}
		if len(kept) == t.limit {
			break
		}
	}
	t.items, t.isFull = kept, len(kept) == t.limit
	return kept
}
