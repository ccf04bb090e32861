package shortcode

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// AnchorID identifies an anchor: a point from which codes store their difference. Anchors are only ever appended, so
// no code changes its meaning.
type AnchorID uint16

const (
	originID    AnchorID = 0
	maxAnchors           = math.MaxUint16 + 1
	anchorBytes          = int(unsafe.Sizeof(anchor{}))
	// maxAnchorDepth sums of int8 components have the precision of float32.
	maxAnchorDepth = 3
	// batchSize is the number of rows in one call of a kernel.
	batchSize = 64
)

// anchor is the sum of its parent, and step times its int8 components, in the rotated space.
type anchor struct {
	step, squaredNorm  float64
	prefixSquaredNorms [len(prefixLengths)]float64
	// lastChildID is originID if the anchor has no child.
	parentID, lastChildID AnchorID
	// depth is 0 for the origin.
	depth uint8
}

type anchorTable struct {
	components *memory.Array[byte]
	factors    *memory.Array[anchor]
	count      atomic.Int32
	// mutex serializes the additions of ProposeAnchor.
	mutex sync.Mutex
}

func computeAnchorLimit(slotCount int) int {
	return min(maxAnchors, 64+int(3*math.Sqrt(float64(slotCount))))
}

// GetAnchorCount returns the number of anchors, including the origin.
func (t *Table) GetAnchorCount() int { return int(t.anchors.count.Load()) }

func (t *Table) getAnchorComponents(id AnchorID) []byte {
	return t.anchors.components.Items[int(id)*t.length:][:t.length]
}

// addAnchorTo adds weight times an anchor to values, from its longest term to its shortest.
func (t *Table) addAnchorTo(values []float32, id AnchorID, weight float64) {
	if a := &t.anchors.factors.Items[id]; id != originID {
		t.addAnchorTo(values, a.parentID, weight)
		vector.AddComponents(values[:t.length], t.getAnchorComponents(id), float32(weight*a.step))
	}
}

func (t *Table) addAnchor(parentID AnchorID, components []byte, step float64) error {
	count := t.GetAnchorCount()
	if count == maxAnchors {
		return fmt.Errorf("table has the maximum of %d anchors", maxAnchors)
	}
	if err := t.anchors.components.Grow((count + 1) * t.length); err != nil {
		return err
	}
	if err := t.anchors.factors.Grow(count + 1); err != nil {
		return err
	}
	copy(t.getAnchorComponents(AnchorID(count)), components)
	if count > 0 {
		parent, a := &t.anchors.factors.Items[parentID], &t.anchors.factors.Items[count]
		*a = anchor{step: step, parentID: parentID, depth: parent.depth + 1}
		values, unit := make([]float32, t.length), max(step, math.Sqrt(parent.squaredNorm))
		t.addAnchorTo(values, AnchorID(count), 1/unit)
		a.squaredNorm = unit * unit * vector.ComputeProduct(values, values)
		for i, length := range prefixLengths {
			a.prefixSquaredNorms[i] = unit * unit * vector.ComputeProduct(values[:min(length, t.length)], values)
		}
		if parentID != originID {
			parent.lastChildID = AnchorID(count)
		}
	}
	t.anchors.count.Add(1)
	return nil
}

// measureAnchor returns |r|² in multiples of |x|², which is not 0.
func (t *Table) measureAnchor(point *Point, id AnchorID) float64 {
	point.round()
	square := 1 + (t.anchors.factors.Items[id].squaredNorm-2*t.getAnchorProduct(&point.Query, id))/(point.norm*point.norm)
	if square < maxFineSquare {
		return t.computeResidual(point, id)
	}
	return square
}

// selectAnchor returns the nearest of the origin, candidates and its last descendants, with its result of measureAnchor.
func (t *Table) selectAnchor(point *Point, candidates []AnchorID) (nearestID AnchorID, nearestSquare float64) {
	if nearestSquare = 1; len(candidates) == 0 {
		return originID, 1
	}
	var (
		ids      [batchSize]uint32
		products [batchSize]int32
	)
	for i, id := range candidates[:min(batchSize, len(candidates))] {
		ids[i] = uint32(id)
	}
	point.round()
	t.cacheAnchorProducts(&point.Query, ids[:min(batchSize, len(candidates))], &products)
	for _, id := range candidates {
		if id == nearestID {
			continue
		}
		if square := t.measureAnchor(point, id); square < nearestSquare {
			nearestID, nearestSquare = id, square
		}
	}
	for id := t.anchors.factors.Items[nearestID].lastChildID; id != originID; id = t.anchors.factors.Items[id].lastChildID {
		if square := t.measureAnchor(point, id); square < nearestSquare {
			nearestID, nearestSquare = id, square
		}
	}
	return nearestID, nearestSquare
}

// FindAnchor returns the anchor that is nearest to point. It reads all anchors.
func (t *Table) FindAnchor(point *Point) AnchorID {
	id, _ := t.scanAnchors(point, originID, 1, t.GetAnchorCount())
	return id
}

// scanAnchors is selectAnchor for nearestID and the anchors from start up to end.
func (t *Table) scanAnchors(point *Point, nearestID AnchorID, start, end int) (_ AnchorID, nearestSquare float64) {
	if point.norm == 0 {
		return originID, 0
	}
	nearestSquare = t.measureAnchor(point, nearestID)
	var (
		ids      [batchSize]uint32
		products [batchSize]int32
	)
	for id := start; id < end; id++ {
		if batch := ids[:min(batchSize, end-id)]; (id-start)%batchSize == 0 {
			for i := range batch {
				batch[i] = uint32(id + i)
			}
			t.cacheAnchorProducts(&point.Query, batch, &products)
		}
		if square := t.measureAnchor(point, AnchorID(id)); square < nearestSquare {
			nearestID, nearestSquare = AnchorID(id), square
		}
	}
	return nearestID, nearestSquare
}
