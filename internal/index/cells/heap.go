package cells

import "math"

// entry packs a score and a number into an integer that is ordered by the score.
type entry uint64

const signBit = 1 << 31

func newEntry(score float32, number uint32) entry {
	bits := math.Float32bits(score)
	return entry(bits^(uint32(int32(bits)>>31)|signBit))<<32 | entry(number)
}

func (e entry) getScore() float32 {
	bits := uint32(e >> 32)
	return math.Float32frombits(bits ^ (uint32(int32(^bits)>>31) | signBit))
}

func (e entry) getNumber() uint32 { return uint32(e) }

// entryHeap is a binary min-heap. container/heap would allocate for each item.
type entryHeap []entry

func (h *entryHeap) push(e entry) {
	*h = append(*h, e)
	items, index := *h, len(*h)-1
	for ; index > 0 && items[(index-1)/2] > e; index = (index - 1) / 2 {
		items[index] = items[(index-1)/2]
	}
	items[index] = e
}

func (h *entryHeap) pop() entry {
	items := *h
	first, last, length, index := items[0], items[len(items)-1], len(items)-1, 0
	for child := 1; child < length; child = 2*index + 1 {
		// The last item is still in its place, so both children exist.
		if items[child+1] < items[child] {
			child++
		}
		if items[child] >= last {
			break
		}
		items[index], index = items[child], child
	}
	items[index], *h = last, items[:length]
	return first
}
