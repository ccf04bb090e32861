package index

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// hintsPerGroup is the number of hints whose cache misses overlap.
const hintsPerGroup = 32

// VisitHints calls visit, in order, with the index of each of changes that sets an
// embedding, and the hint for its key's present embedding, if it has one. A hint is
// valid only during its visit. Calls may overlap each other, but no other writer method.
func (x *Index) VisitHints(changes []Change, visit func(changeIndex int, hint hnsw.Hint)) {
	var (
		indexes     [hintsPerGroup]int
		keys        [hintsPerGroup]record.Key
		rows, slots [hintsPerGroup]uint32
		hint        [hnsw.MaxHintLength]uint32
	)
	for next := 0; next < len(changes); {
		keyCount, slotCount := 0, 0
		for ; next < len(changes) && keyCount < hintsPerGroup; next++ {
			if len(changes[next].getEmbedding()) > 0 {
				indexes[keyCount], keys[keyCount] = next, changes[next].Key
				keyCount++
			}
		}
		x.table.FindRows(keys[:keyCount], rows[:])
		for i, row := range rows[:keyCount] {
			if row != noRow && x.links.getSlot(row) != noSlot {
				indexes[slotCount], slots[slotCount] = indexes[i], x.links.getSlot(row)
				slotCount++
			}
		}
		x.graph.PrefetchHints(slots[:slotCount])
		for i, slot := range slots[:slotCount] {
			visit(indexes[i], x.graph.AppendHint(hint[:0], slot))
		}
	}
}
