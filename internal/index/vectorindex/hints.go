package vectorindex

import "github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"

// HintsPerGroup is the number of hints whose cache misses overlap.
const HintsPerGroup = 32

// VisitHints calls visit, in order, for each change of the running update from start up to end whose embedding
// Prepare has linked. writeNumbers holds the number of each change's write. A hint is valid only during its visit.
// Calls may overlap each other and the writes of rows, but no Prepare.
func (x *Index) VisitHints(writeNumbers []int32, start, end int, visit func(changeIndex int, hint hnsw.Hint)) {
	var (
		indexes [HintsPerGroup]int
		slots   [HintsPerGroup]uint32
		hint    [hnsw.MaxHintLength]uint32
	)
	for u, next := &x.update, start; next < end; {
		count := 0
		for ; next < end && count < HintsPerGroup; next++ {
			if number := writeNumbers[next]; u.slots[number] != noSlot && int(u.batch.PartChanges[number]) == next {
				indexes[count], slots[count] = next, u.slots[number]
				count++
			}
		}
		x.graph.PrefetchHints(slots[:count])
		for i, slot := range slots[:count] {
			visit(indexes[i], x.graph.AppendHint(hint[:0], slot))
		}
	}
}
