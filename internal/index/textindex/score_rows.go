package textindex

import "slices"

// locatedRow has a slot, a document and an index of the caller's rows, from its high bits to its low ones.
type locatedRow uint64

func (l locatedRow) getSlot() int       { return int(l >> 48) }
func (l locatedRow) getDocument() int32 { return int32(uint16(l >> 32)) }
func (l locatedRow) getIndex() int      { return int(uint32(l)) }

// ScoreRows stores the text score of each row, or 0 if it does not match. It serves a filter with so few rows that
// enumerating them is cheaper than Search. It requires the shared lock.
func (r *Reader) ScoreRows(rows []uint32, scores []float64) {
	clear(scores[:len(rows)])
	located := make([]locatedRow, 0, len(rows))
	for i, row := range rows {
		if entry := &r.index.rows.Items[row]; entry.slot != 0 {
			located = append(located, locatedRow(entry.slot)<<48|locatedRow(entry.document)<<32|locatedRow(i))
		}
	}
	slices.Sort(located)
	var documents []int32
	for len(located) > 0 {
		slot := located[0].getSlot()
		for documents = documents[:0]; len(documents) < len(located) && located[len(documents)].getSlot() == slot; {
			documents = append(documents, located[len(documents)].getDocument())
		}
		for _, current := range r.planSegments(r.index.slots[slot]) {
			matches, matchScores := r.evaluator.ScoreDocuments(current.Segment, current.entries, slices.Compact(documents))
			for _, row := range located[:len(documents)] {
				if index, isMatch := slices.BinarySearch(matches, row.getDocument()); isMatch {
					scores[row.getIndex()] = float64(matchScores[index])
				}
			}
		}
		located = located[len(documents):]
	}
}
