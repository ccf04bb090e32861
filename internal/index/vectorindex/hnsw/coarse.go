package hnsw

import (
	"slices"
	"sync"
)

// A coarse slot is near a center, but got its plain code before that center existed. The rounding error puts it far
// from its true neighbors, so no traversal is sure to reach it. A search near a center measures all of them.
const (
	// A center with more than maxCoarseCount has no list, which bounds the memory of all lists to about 1 MiB.
	maxCoarseCount = 1024
	// coarseScanLength slots are examined in about 0.1 ms.
	coarseScanLength = 4096
)

// coarseList holds the coarse slots of one center, and some that have been deleted or reused since. No insert adds
// one, so searches scan the slots only once. They do so downward, which is the direction in which slots are copied.
type coarseList struct {
	slots []uint32
	// unscannedCount is the number of slots that the scan has yet to examine.
	unscannedCount int
}

type coarseLists struct {
	mutex      sync.Mutex
	byCenterID map[uint8]*coarseList
}

func (l *coarseList) addSlot(slot uint32) {
	if len(l.slots) <= maxCoarseCount {
		l.slots = append(l.slots, slot)
	}
}

// addCopies requires that both the sources and their copies are live.
func (c *coarseLists) addCopies(sources, copies []uint32) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, list := range c.byCenterID {
		for i, source := range sources {
			if slices.Contains(list.slots, source) {
				list.addSlot(copies[i])
			}
		}
	}
}

// CoarseSlots is the result of ScanCoarseSlots.
type CoarseSlots struct {
	// Slots must not be modified.
	Slots []uint32
	// IsPending requests another call. HasOverflowed means that there are too many to list.
	IsPending, HasOverflowed bool
}

// IsNearCenter reports whether the query's neighbors may include coarse slots.
func (s *Searcher) IsNearCenter() bool { return s.traversal.graph.codes.GetCenterID(&s.query) != 0 }

// ScanCoarseSlots continues the scan for the coarse slots of the query's center, and returns those found so far.
func (s *Searcher) ScanCoarseSlots() CoarseSlots {
	g := s.traversal.graph
	centerID := g.codes.GetCenterID(&s.query)
	if centerID == 0 {
		// A conversion has begun.
		return CoarseSlots{}
	}
	g.coarse.mutex.Lock()
	defer g.coarse.mutex.Unlock()
	if g.coarse.byCenterID == nil {
		g.coarse.byCenterID = map[uint8]*coarseList{}
	}
	list := g.coarse.byCenterID[centerID]
	if list == nil {
		list = &coarseList{unscannedCount: g.slots.getCount()}
		g.coarse.byCenterID[centerID] = list
	}
	for range min(coarseScanLength, list.unscannedCount) {
		list.unscannedCount--
		if slot := uint32(list.unscannedCount); g.IsLive(slot) && g.codes.GetInt8Codes().IsSlotCoarse(slot, centerID) {
			list.addSlot(slot)
		}
	}
	return CoarseSlots{Slots: list.slots, IsPending: list.unscannedCount > 0, HasOverflowed: len(list.slots) > maxCoarseCount}
}
