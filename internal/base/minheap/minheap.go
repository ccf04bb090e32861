// Package minheap is a binary heap of packed integers. container/heap would allocate for each item.
package minheap

// Heap has its least item at index 0.
type Heap[T ~uint64] []T

// Push adds item.
func (h *Heap[T]) Push(item T) {
	*h = append(*h, item)
	items, index := *h, len(*h)-1
	for ; index > 0 && items[(index-1)/2] > item; index = (index - 1) / 2 {
		items[index] = items[(index-1)/2]
	}
	items[index] = item
}

// Pop removes and returns the least item. The heap must not be empty.
func (h *Heap[T]) Pop() T {
	items, count := *h, len(*h)-1
	top, last, index := items[0], items[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		// The last item is still at its index, so both children exist. This form compiles without a branch.
		offset := 0
		if items[child+1] < items[child] {
			offset = 1
		}
		child += offset
		if items[child] >= last {
			break
		}
		items[index], index = items[child], child
	}
	items[index] = last
	*h = items[:count]
	return top
}
