package cells

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/minheap"
)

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

type entryHeap = minheap.Heap[entry]
