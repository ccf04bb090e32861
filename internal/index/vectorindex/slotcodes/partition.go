package slotcodes

// partitionLength covers one step of a traversal.
const partitionLength = 128

// formatSplit holds up to partitionLength slots by the format of their codes.
type formatSplit struct{ shortSlots, int8Slots [partitionLength]uint32 }

// splitSlots has no branch, because the formats alternate at random.
func (s *formatSplit) splitSlots(slots []uint32, shortLimit uint32) (shortSlots, int8Slots []uint32) {
	var shortCount uint
	for i, slot := range slots {
		s.shortSlots[shortCount%partitionLength], s.int8Slots[(uint(i)-shortCount)%partitionLength] = slot, slot
		shortCount += countIfBelow(slot, shortLimit)
	}
	return s.shortSlots[:shortCount], s.int8Slots[:uint(len(slots))-shortCount]
}

func countIfBelow(slot, limit uint32) uint { return uint((uint64(slot) - uint64(limit)) >> 63) }

// slotPartition is the scratch memory of measureByFormat.
type slotPartition struct {
	formatSplit
	// distances begins with those of the 4-bit codes.
	distances [partitionLength]float32
}

// measureFunc stores a distance for each of slots.
type measureFunc func(slots []uint32, distances []float32)

// measureByFormat calls measureShort for the slots with 4-bit codes, and measureInt8 for the others. It passes them
// copies, so that the arguments of its callers stay on the stack.
func (t *Table) measureByFormat(
	p *slotPartition, slots []uint32, distances []float32, measureShort, measureInt8 measureFunc,
) {
	limit := t.shortLimit.Load()
	for start := 0; start < len(slots); start += partitionLength {
		batch := slots[start:min(len(slots), start+partitionLength)]
		shortSlots, int8Slots := p.splitSlots(batch, limit)
		if len(shortSlots) > 0 {
			measureShort(shortSlots, p.distances[:len(shortSlots)])
		}
		if len(int8Slots) > 0 {
			measureInt8(int8Slots, p.distances[len(shortSlots):len(batch)])
		}
		indexes := [2]uint{uint(len(shortSlots)), 0}
		for i, slot := range batch {
			index := &indexes[countIfBelow(slot, limit)&1]
			distances[start+i] = p.distances[*index%partitionLength]
			*index++
		}
	}
}
