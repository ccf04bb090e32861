package index

import (
	"github.com/lagbound/lagbound/internal/index/hnsw"
)

const (
	// maxSharedRows bounds the rows that one slice reads from the lists of shared slots.
	maxSharedRows = 16 << 10
	// sharedRowsPerBatch is the number of a slot's rows that are filtered at a time.
	sharedRowsPerBatch = 16
)

// traverseGraph offers the rows of the nearest slots. It reports false if the
// traversal runs long, finds too few rows or is unreliable.
func (s *search) traverseGraph() (complete bool, err error) {
	searcher := s.index.graph.AcquireSearcher(s.request.Embedding)
	defer searcher.Release()
	if s.request.ClientEf > 0 {
		searcher.LimitEffort(s.request.ClientEf)
	}
	acceptedCount := 0
	acceptSlots := func(slots []uint32) (accepted []uint32) {
		if err == nil {
			err = s.runSlice(func() { accepted = s.filterSlots(slots) })
		}
		if acceptedCount += len(accepted); err != nil || s.isScanCheaper(searcher.GetBeamWidth(), acceptedCount) {
			searcher.Stop()
		}
		return accepted
	}
	neighbors := make([]hnsw.Neighbor, 0, s.traversal.ef)
	for {
		// Without a filter, only slots that are gaining or losing their rows can
		// make the result short, so the first attempt tests none.
		var accept func([]uint32) []uint32
		if s.traversal.isFiltered {
			accept = acceptSlots
		}
		s.rejectedSlots, acceptedCount = s.rejectedSlots[:0], 0
		neighbors, complete = searcher.Search(neighbors[:0], s.traversal.ef, accept, s.traversal.maxVisits)
		if err != nil || !complete {
			return false, err
		}
		if !s.traversal.isWide && s.isNeighborhoodExcluded(searcher, neighbors) {
			if !s.planWideTraversal(searcher, neighbors, acceptedCount) {
				return false, nil
			}
			continue
		}
		if searcher.Widen() {
			s.traversal.maxVisits = max(s.traversal.maxVisits, s.traversal.maxWideVisits)
			continue
		}
		err = s.runSlice(func() { complete = s.offerNeighbors(neighbors) })
		if err != nil || complete || s.traversal.isFiltered {
			return complete, err
		}
		s.traversal.isFiltered = true
	}
}

// filterSlots compacts slots to those that have a matching row. When the lists
// are too long to tell, it keeps a slot.
func (s *search) filterSlots(slots []uint32) []uint32 {
	links := &s.index.links
	rows := (*s.rows)[:0]
	for _, slot := range slots {
		if row := links.getFirstRow(slot); row != noRow {
			rows = append(rows, row)
		}
	}
	s.slots = s.slots[:0]
	for _, row := range rows {
		s.slots = append(s.slots, links.getNextRow(row))
	}
	*s.rows = rows
	matches, accepted, remainingRows := s.matcher.Filter(rows), slots[:0], maxSharedRows
	nextRows := s.slots
	for _, slot := range slots {
		row := links.getFirstRow(slot)
		if row == noRow {
			continue
		}
		isAccepted := len(matches) > 0 && matches[0] == row
		if isAccepted {
			matches = matches[1:]
		} else if nextRows[0] != noRow {
			isExhaustive := s.visitSharedRows(nextRows[0], &remainingRows, func(uint32) bool {
				isAccepted = true
				return false
			})
			isAccepted = isAccepted || !isExhaustive
		}
		if nextRows = nextRows[1:]; isAccepted {
			accepted = append(accepted, slot)
		} else {
			s.rejectedSlots = append(s.rejectedSlots, slot)
		}
	}
	return accepted
}

// visitSharedRows calls visit for the matches in a slot's list from row on, until
// it returns false. It reports false if it used up remainingRows first.
func (s *search) visitSharedRows(row uint32, remainingRows *int, visit func(row uint32) bool) bool {
	var buffer [sharedRowsPerBatch]uint32
	for row != noRow {
		if *remainingRows <= 0 {
			return false
		}
		rows := buffer[:0]
		for ; row != noRow && len(rows) < len(buffer); row = s.index.links.getNextRow(row) {
			rows = append(rows, row)
		}
		*remainingRows -= len(rows)
		for _, match := range s.matcher.Filter(rows) {
			if !visit(match) {
				return true
			}
		}
	}
	return true
}

// offerNeighbors offers the matching rows of the nearest slots, and the rows
// edited since the search began, which may have left a slot that the traversal
// found for one that it had passed. It reports whether the results are complete.
func (s *search) offerNeighbors(neighbors []hnsw.Neighbor) bool {
	limit, matchCount, remainingRows := s.request.Limit, 0, maxSharedRows+s.request.Limit
	s.prefetchNeighbors(neighbors[:min(limit, len(neighbors))])
	for i, neighbor := range neighbors {
		if matchCount >= limit && neighbor.Distance > neighbors[i-1].Distance {
			break
		}
		// Rows of one slot are tied, so any limit of them are as near as the others.
		end := matchCount + limit
		isExhaustive := s.visitSharedRows(s.index.links.getFirstRow(neighbor.Slot), &remainingRows, func(row uint32) bool {
			s.offerRow(row, neighbor.Distance)
			matchCount++
			return matchCount < end
		})
		if !isExhaustive {
			return false
		}
	}
	return matchCount >= limit && s.consumeEdits(s.offerRows)
}

// prefetchNeighbors overlaps the cache misses of offerNeighbors, of which each slot has three.
func (s *search) prefetchNeighbors(neighbors []hnsw.Neighbor) {
	links, rows := &s.index.links, (*s.rows)[:0]
	for _, neighbor := range neighbors {
		if row := links.getFirstRow(neighbor.Slot); row != noRow {
			rows = append(rows, row)
		}
	}
	*s.rows = rows
	s.index.table.PrefetchKeys(rows)
	links.nextRows.Prefetch(rows)
}
