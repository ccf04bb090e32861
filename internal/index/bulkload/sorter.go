package bulkload

import (
	"math/bits"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// maxDigitBits keeps the cache lines that a pass writes to in the CPU cache.
const maxDigitBits = 11

// Item is a value with its sort key.
type Item struct{ Value, Key uint32 }

// Sorter is a stable, parallel radix sort. It takes 16 bytes per item, outside any memory budget.
type Sorter struct {
	// Items is the result of the last call of Collect or Sort.
	Items []Item

	spare       []Item
	scratch     *memory.Array[Item]
	workerCount int
}

// NewSorter returns a sorter for up to capacity items.
func NewSorter(capacity, workerCount int) (*Sorter, error) {
	scratch, err := memory.NewScratchArray[Item](2 * capacity)
	if err != nil {
		return nil, err
	}
	return &Sorter{
		Items: scratch.Items[:0:capacity], spare: scratch.Items[capacity:][:0:capacity],
		scratch: scratch, workerCount: workerCount,
	}, nil
}

// Close releases Items. It may be called again.
func (s *Sorter) Close() { s.scratch.Close() }

// Collect replaces Items. In parallel for parts of the indexes below length, appendItems appends at most one
// item per index. It may read the previous Items.
func (s *Sorter) Collect(length int, appendItems func(items []Item, start, end int) []Item) {
	parts := make([][]Item, countParts(length, s.workerCount))
	concurrent.RunParts(length, len(parts), func(part, start, end int) {
		parts[part] = appendItems(s.spare[start:start:end], start, end)
	})
	offsets := make([]int, len(parts)+1)
	for i, part := range parts {
		offsets[i+1] = offsets[i] + len(part)
	}
	if s.Items = s.Items[:offsets[len(parts)]]; len(s.Items) == length {
		s.swapBuffers()
		return
	}
	concurrent.RunParallel(len(parts), func(i int) { copy(s.Items[offsets[i]:], parts[i]) })
}

func (s *Sorter) swapBuffers() { s.Items, s.spare = s.spare[:len(s.Items)], s.Items }

// Sort orders Items by their keys, and keeps the order of those with equal keys.
func (s *Sorter) Sort() {
	var differingBits atomic.Uint32
	RunParts(len(s.Items), s.workerCount, func(start, end int) {
		var differing uint32
		for _, item := range s.Items[start:end] {
			differing |= item.Key ^ s.Items[0].Key
		}
		differingBits.Or(differing)
	})
	shift, end := bits.TrailingZeros32(differingBits.Load()), bits.Len32(differingBits.Load())
	for shift < end {
		passCount := (end - shift + maxDigitBits - 1) / maxDigitBits
		digitBits := (end - shift + passCount - 1) / passCount
		s.sortByDigit(uint(shift), 1<<digitBits-1)
		shift += digitBits
	}
}

func (s *Sorter) sortByDigit(shift uint, mask uint32) {
	source, destination := s.Items, s.spare[:len(s.Items)]
	offsets := make([][1 << maxDigitBits]uint32, countParts(len(source), s.workerCount))
	concurrent.RunParts(len(source), len(offsets), func(part, start, end int) {
		counts := &offsets[part]
		for _, item := range source[start:end] {
			counts[item.Key>>shift&mask]++
		}
	})
	var total uint32
	for digit := range mask + 1 {
		for part := range offsets {
			offsets[part][digit], total = total, total+offsets[part][digit]
		}
	}
	concurrent.RunParts(len(source), len(offsets), func(part, start, end int) {
		nexts := &offsets[part]
		for _, item := range source[start:end] {
			next := &nexts[item.Key>>shift&mask]
			destination[*next] = item
			*next++
		}
	})
	s.swapBuffers()
}

// VisitTies calls visit, in parallel, with each run of two or more sorted items that have one key.
// visit may change the values.
func (s *Sorter) VisitTies(visit func(run []Item)) {
	items := s.Items
	RunParts(len(items), s.workerCount, func(start, end int) {
		for start > 0 && start < end && items[start].Key == items[start-1].Key {
			start++
		}
		for next := start + 1; start < end; start, next = next, next+1 {
			for next < len(items) && items[next].Key == items[start].Key {
				next++
			}
			if next-start > 1 {
				visit(items[start:next])
			}
		}
	})
}
