package vectorindex

import (
	"hash/maphash"
	"sync"
)

const (
	// The table has one unit of weight for each rowsPerCopyWeight rows of the index's limit, and at least minCopyWeight.
	// A unit is one of copySet.others, or about 20 bytes of Go heap.
	rowsPerCopyWeight, minCopyWeight, copySetWeight = 64, 8 << 10, 16
	// An eviction takes the least useful of evictionSampleSize sets.
	evictionSampleSize = 8
)

// embeddingHash identifies an embedding. Its keys never leave the process, so no client can choose a collision.
type embeddingHash [2]uint64

var embeddingHashKeys = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func hashEmbedding(embedding []byte) embeddingHash {
	return embeddingHash{maphash.Bytes(embeddingHashKeys[0], embedding), maphash.Bytes(embeddingHashKeys[1], embedding)}
}

// copyState says why a row of a slot is not known to be a copy.
type copyState uint8

const (
	stateUnchecked copyState = iota + 1
	// stateChecking is that of a row whose base record is being read. An edit returns it to stateUnchecked.
	stateChecking
	stateDifferent
)

// copySet describes the rows of one slot. Equal codes do not prove equal embeddings, so a row is a copy only once
// the embedding in its base record has shown the set's hash.
type copySet struct {
	hash    embeddingHash
	hasHash bool
	// nextUnlisted is the row of the slot's list from which on none has been examined, or noRow. The rows before it
	// are copies, apart from others.
	nextUnlisted uint32
	others       map[uint32]copyState
	// provenCount is the number of reads that an eviction would waste.
	provenCount int
	// isMixed says that so many rows differ that the set is not maintained. They may all be changing to one new
	// embedding, so the slot is checked again after changesUntilRetry more rows have been written.
	isMixed           bool
	changesUntilRetry int
}

func (s *copySet) isUsable() bool { return s != nil && s.nextUnlisted == noRow && !s.isMixed }

func (s *copySet) getWeight() int { return copySetWeight + len(s.others) }

// copyTable holds the sets of the slots in which searches have ended. It is a cache, and no checkpoint has it.
// journal/bugs/H204-search-reads-every-copy.md explains the design.
//
// The writer changes it under the exclusive lock of the rows. All others hold the shared lock, and mutex.
type copyTable struct {
	mutex             sync.RWMutex
	sets              map[uint32]*copySet // by slot
	weight, maxWeight int
	// checkMutex is held from the selection of a batch of rows until their states are set.
	checkMutex sync.Mutex
}

func (t *copyTable) initialize(maxRows int) {
	t.sets, t.maxWeight = map[uint32]*copySet{}, max(minCopyWeight, maxRows/rowsPerCopyWeight)
}

// setState adds row to the others of set, or removes it for a state of 0.
func (t *copyTable) setState(set *copySet, row uint32, state copyState) {
	t.weight -= len(set.others)
	if state == 0 {
		delete(set.others, row)
	} else {
		set.others[row] = state
	}
	t.weight += len(set.others)
}

func (t *copyTable) removeSet(slot uint32) {
	t.weight -= t.sets[slot].getWeight()
	delete(t.sets, slot)
}

// evictExcess keeps the table within its bound.
func (t *copyTable) evictExcess() {
	for t.weight > t.maxWeight {
		victim, lowestUse, sampledCount := noSlot, 0.0, 0
		for slot, set := range t.sets {
			if use := float64(set.provenCount) / float64(set.getWeight()); victim == noSlot || use < lowestUse {
				victim, lowestUse = slot, use
			}
			if sampledCount++; sampledCount == evictionSampleSize {
				break
			}
		}
		t.removeSet(victim)
	}
}

// addRow follows the insertion of row at the start of the list of slot, or an edit that kept its code.
func (t *copyTable) addRow(slot, row uint32) {
	switch set := t.sets[slot]; {
	case set == nil:
	case !set.isMixed:
		t.setState(set, row, stateUnchecked)
		t.evictExcess()
	case set.changesUntilRetry > 0:
		set.changesUntilRetry--
	default:
		t.removeSet(slot)
	}
}

// removeRow follows the removal of row from between previous and next in the list of slot.
func (t *copyTable) removeRow(slot, row, previous, next uint32) {
	switch set := t.sets[slot]; {
	case set == nil:
	case previous == noRow && next == noRow:
		t.removeSet(slot)
	case row == set.nextUnlisted:
		set.nextUnlisted = next
		fallthrough
	default:
		t.setState(set, row, 0)
	}
}

// isCopy reports whether row has the embedding of all other copies in slot.
func (t *copyTable) isCopy(slot, row uint32) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	set := t.sets[slot]
	return set.isUsable() && set.others[row] == 0
}

// appendOthers appends the rows of slot that are not copies.
func (t *copyTable) appendOthers(rows []uint32, slot uint32) (_ []uint32, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	set := t.sets[slot]
	if !set.isUsable() {
		return rows, false
	}
	for row := range set.others {
		rows = append(rows, row)
	}
	return rows, true
}
