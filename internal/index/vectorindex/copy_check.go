package vectorindex

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
)

const (
	// minCopyRows is the length of a slot's list from which a search gains by a copySet.
	minCopyRows = 24
	// copyCheckRows base records are read at a time, in some milliseconds.
	copyCheckRows = 512
	// A set with more than maxDifferentRows is given up. Embeddings that differ so often get a center, and other codes.
	maxDifferentRows = 1024
)

// EmbeddingReader calls visit for each of keys in order, with the embedding in its base record, which may be empty.
type EmbeddingReader func(keys []record.Key, visit func(embedding []byte)) error

// copyCheck is a batch of rows of one slot, whose state is stateChecking.
type copyCheck struct {
	set  *copySet
	rows []uint32
	keys []record.Key
}

// CheckCopies finds the equal embeddings in the slots of the ties among candidates, which a search with copyLimit has
// returned. It reports whether that search would now omit more of them. It reads each row of such a slot once.
func (x *Index) CheckCopies(ctx context.Context, candidates []Candidate, copyLimit int, read EmbeddingReader) (bool, error) {
	slots, err := x.listTiedSlots(candidates, copyLimit)
	hasGained := false
	for _, slot := range slots {
		// The bound ends a check whose set is evicted again and again.
		for range x.maxRows/copyCheckRows + 1 {
			var isDone, isUsable bool
			if isDone, isUsable, err = x.checkNextCopies(slot, read); err == nil {
				err = ctx.Err()
			}
			if err != nil {
				return false, err
			}
			if hasGained = hasGained || isUsable; isDone {
				break
			}
		}
	}
	return hasGained, err
}

// listTiedSlots returns the slots that have over copyLimit candidates at one distance, and unchecked rows among them.
func (x *Index) listTiedSlots(candidates []Candidate, copyLimit int) (slots []uint32, err error) {
	for start, end := 0, 0; copyLimit > 0 && err == nil && start < len(candidates); start = end {
		for end < len(candidates) && candidates[end].Distance == candidates[start].Distance {
			end++
		}
		if end-start <= copyLimit {
			continue
		}
		// A large tie has its frequent slots in any sample.
		err = x.rows.RunShortRead(func() error {
			for _, candidate := range candidates[start:min(end, start+minCopyRows)] {
				if row := x.table.FindRow(candidate.Key); row != noRow && candidate.CopySet == 0 {
					if slot := x.links.getSlot(row); !slices.Contains(slots, slot) && x.needsCopyCheck(slot, row) {
						slots = append(slots, slot)
					}
				}
			}
			return nil
		})
	}
	return slots, err
}

func (x *Index) needsCopyCheck(slot, row uint32) bool {
	t := &x.links.copies
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if set := t.sets[slot]; set != nil {
		return !set.isMixed && (set.nextUnlisted != noRow || set.others[row] == stateUnchecked)
	}
	rowCount := 0
	for row := x.links.getFirstRow(slot); row != noRow && rowCount < minCopyRows; row = x.links.getNextRow(row) {
		rowCount++
	}
	return rowCount == minCopyRows
}

// checkNextCopies checks one batch. The base store is never behind the index, and an edit that the index has yet to
// apply resets the state of its row later.
func (x *Index) checkNextCopies(slot uint32, read EmbeddingReader) (isDone, isUsable bool, err error) {
	t := &x.links.copies
	t.checkMutex.Lock()
	defer t.checkMutex.Unlock()
	runLocked := func(change func()) error {
		return x.rows.RunShortRead(func() error {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			change()
			return nil
		})
	}
	var check copyCheck
	if err := runLocked(func() { check = x.beginCopyCheck(slot) }); err != nil || check.set == nil {
		return true, false, err
	}
	hashes := make([]embeddingHash, 0, len(check.keys))
	if err := read(check.keys, func(embedding []byte) { hashes = append(hashes, hashEmbedding(embedding)) }); err != nil {
		return true, false, err
	}
	err = runLocked(func() {
		if t.sets[slot] == check.set {
			t.finishCheck(check, hashes)
		}
		isUsable = t.sets[slot].isUsable()
		isDone = t.sets[slot] == nil || len(check.rows) < copyCheckRows
	})
	return isDone, isUsable, err
}

// beginCopyCheck also takes the rows of a check that has failed.
func (x *Index) beginCopyCheck(slot uint32) (check copyCheck) {
	t := &x.links.copies
	if t.sets[slot] == nil && x.links.getFirstRow(slot) != noRow {
		t.sets[slot] = &copySet{nextUnlisted: x.links.getFirstRow(slot), others: map[uint32]copyState{}}
		t.weight += copySetWeight
	}
	set := t.sets[slot]
	if set == nil || set.isMixed {
		return check
	}
	for row, state := range set.others {
		if state != stateDifferent && len(check.rows) < copyCheckRows {
			check.rows = append(check.rows, row)
		}
	}
	for ; set.nextUnlisted != noRow && len(check.rows) < copyCheckRows; set.nextUnlisted = x.links.getNextRow(set.nextUnlisted) {
		check.rows = append(check.rows, set.nextUnlisted)
	}
	for _, row := range check.rows {
		t.setState(set, row, stateChecking)
		check.keys = append(check.keys, x.table.GetKey(row))
	}
	check.set = set
	return check
}

// finishCheck takes the hash of each row of check.
func (t *copyTable) finishCheck(check copyCheck, hashes []embeddingHash) {
	set := check.set
	if !set.hasHash {
		set.hash, set.hasHash = findCommonestHash(hashes)
	}
	for i, row := range check.rows {
		switch {
		case set.others[row] != stateChecking:
		case set.hasHash && hashes[i] == set.hash:
			t.setState(set, row, 0)
			set.provenCount++
		default:
			t.setState(set, row, stateDifferent)
		}
	}
	differentCount := 0
	for _, state := range set.others {
		if state == stateDifferent {
			differentCount++
		}
	}
	if differentCount > maxDifferentRows {
		t.weight -= len(set.others)
		set.others, set.isMixed, set.changesUntilRetry = nil, true, maxDifferentRows/2
		set.provenCount += differentCount
	}
	t.evictExcess()
}

// findCommonestHash ignores the records without an embedding.
func findCommonestHash(hashes []embeddingHash) (commonest embeddingHash, exists bool) {
	counts, absent := map[embeddingHash]int{}, hashEmbedding(nil)
	for _, hash := range hashes {
		if hash != absent {
			if counts[hash]++; counts[hash] > counts[commonest] {
				commonest = hash
			}
		}
	}
	return commonest, len(counts) > 0
}

// uncheckCopies follows edits that have kept the codes of rows, but perhaps not their embeddings.
func (x *Index) uncheckCopies(rows []uint32) error {
	if len(rows) == 0 {
		return nil
	}
	return x.rows.RunExclusive(func() error {
		for _, row := range rows {
			x.links.copies.addRow(x.links.getSlot(row), row)
		}
		return nil
	})
}
