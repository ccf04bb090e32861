package fieldindex

import (
	"cmp"
	"slices"
	"sync"
)

const (
	radixBits = 8
	// minRadixLength is the length below which a comparison sort is faster.
	minRadixLength = 96
	// minParallelLength items are worth a goroutine in a bulk load.
	minParallelLength = 4096
)

// sortItems sorts integers whose bits in indexMask are an index. Unless compareIndexes
// is nil, it orders the items that tie in their other bits. The indexes break remaining ties.
func sortItems(items []uint64, indexMask uint64, workerCount int, compareIndexes func(a, b uint64) int) {
	s := radixSorter{helpers: make(chan struct{}, max(0, workerCount-1))}
	s.sortByRadix(items, 64-radixBits)
	s.running.Wait()
	for start, end := 0, 1; compareIndexes != nil && end <= len(items); end++ {
		if end < len(items) && items[end]^items[start] <= indexMask {
			continue
		}
		if end-start > 1 {
			slices.SortFunc(items[start:end], func(a, b uint64) int {
				return cmp.Or(compareIndexes(a&indexMask, b&indexMask), cmp.Compare(a, b))
			})
		}
		start = end
	}
}

type radixSorter struct {
	// helpers has an element for each further goroutine.
	helpers chan struct{}
	running sync.WaitGroup
}

// startSort runs sortByRadix on another goroutine if one is available.
func (s *radixSorter) startSort(items []uint64, shift int) {
	if len(items) >= minParallelLength {
		select {
		case s.helpers <- struct{}{}:
			s.running.Go(func() {
				s.sortByRadix(items, shift)
				<-s.helpers
			})
			return
		default:
		}
	}
	s.sortByRadix(items, shift)
}

// sortByRadix sorts, in place, items that agree in the bits above the digit at shift.
func (s *radixSorter) sortByRadix(items []uint64, shift int) {
	if len(items) < minRadixLength || shift < 0 {
		slices.Sort(items)
		return
	}
	var nexts, ends [1 << radixBits]int
	for _, item := range items {
		ends[uint8(item>>shift)]++
	}
	if ends[uint8(items[0]>>shift)] == len(items) {
		s.sortByRadix(items, shift-radixBits)
		return
	}
	total := 0
	for digit, count := range ends {
		nexts[digit], ends[digit] = total, total+count
		total += count
	}
	// Each swap puts one item in its bucket. The item that it displaces waits for
	// the next pass, so that consecutive swaps are independent.
	for isDone := false; !isDone; {
		isDone = true
		for digit, end := range ends {
			for i := nexts[digit]; i < end; i++ {
				next := &nexts[uint8(items[i]>>shift)]
				items[i], items[*next] = items[*next], items[i]
				*next++
			}
			isDone = isDone && nexts[digit] == end
		}
	}
	start := 0
	for _, end := range ends {
		if end-start > 1 {
			s.startSort(items[start:end], shift-radixBits)
		}
		start = end
	}
}
