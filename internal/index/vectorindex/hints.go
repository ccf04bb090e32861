package vectorindex

import (
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/component"
	"github.com/lagbound/lagbound/internal/index/vectorindex/hnsw"
)

// HintsPerGroup is the number of hints whose cache misses overlap.
const HintsPerGroup = 32

// VisitHints calls visit, in order, with the index of each of changes that sets the
// part partID, and the hint for its key's present embedding, if it has one. A hint is
// valid only during its visit. Calls may overlap each other, but no other writer method.
func (x *Index) VisitHints(
	changes []component.Change, partID record.PartID, visit func(changeIndex int, hint hnsw.Hint),
) {
	var (
		indexes     [HintsPerGroup]int
		keys        [HintsPerGroup]record.Key
		rows, slots [HintsPerGroup]uint32
		hint        [hnsw.MaxHintLength]uint32
	)
	for next := 0; next < len(changes); {
		keyCount, slotCount := 0, 0
		for ; next < len(changes) && keyCount < HintsPerGroup; next++ {
			if embedding, _ := changes[next].GetPart(partID); len(embedding) > 0 {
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
