package shortcode

import (
	"fmt"
	"math"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/base/vector"
)

// AnchorID identifies an anchor: a point from which codes store their difference. Anchors are only ever appended, so
// no code changes its meaning. Anchor 0 is the origin.
type AnchorID uint16

const (
	// MaxAnchors is the number of anchors in a full table, including the origin.
	MaxAnchors = math.MaxUint16 + 1
	// SamplesPerAnchor is the size of a sufficient sample for TrainAnchors, for each anchor.
	SamplesPerAnchor = 16
	// trainingRounds is the number of Lloyd iterations in TrainAnchors.
	trainingRounds = 3
	// batchSize is the number of rows in one call of a kernel.
	batchSize = 64
)

// anchor describes int8 components in the rotated space. The anchor is exactly their product with step.
type anchor struct{ step, squaredNorm float64 }

type anchorTable struct {
	components *memory.Array[byte]
	factors    *memory.Array[anchor]
	count      atomic.Int32
}

// ChooseAnchorCount returns the count for TrainAnchors in a table of slotCount codes.
func ChooseAnchorCount(slotCount int) int {
	return min(MaxAnchors-1, int(2*math.Sqrt(float64(slotCount))))
}

// GetAnchorCount returns the number of anchors, including the origin.
func (t *Table) GetAnchorCount() int { return int(t.anchors.count.Load()) }

func (t *Table) getAnchorComponents(id AnchorID) []byte {
	return t.anchors.components.Items[int(id)*t.length:][:t.length]
}

func multiplyComponents(a, b []byte) float64 {
	var (
		firstRow [1]uint32
		product  [1]int32
	)
	vector.MultiplyComponents(a, b, firstRow[:], product[:])
	return float64(product[0])
}

func newAnchor(components []byte, step float64) anchor {
	return anchor{step: step, squaredNorm: step * step * multiplyComponents(components, components)}
}

func (t *Table) addAnchor(components []byte, step float64) error {
	count := t.GetAnchorCount()
	if count == MaxAnchors {
		return fmt.Errorf("table has the maximum of %d anchors", MaxAnchors)
	}
	if err := t.anchors.components.Grow((count + 1) * t.length); err != nil {
		return err
	}
	if err := t.anchors.factors.Grow(count + 1); err != nil {
		return err
	}
	copy(t.getAnchorComponents(AnchorID(count)), components)
	t.anchors.factors.Items[count] = newAnchor(components, step)
	t.anchors.count.Add(1)
	return nil
}

// FindAnchor returns the anchor that is nearest to point. It reads all anchors.
func (t *Table) FindAnchor(point *Point) AnchorID {
	return AnchorID(findNearest(point, t.anchors.components.Items, t.anchors.factors.Items[:t.GetAnchorCount()]))
}

// findNearest returns the index of the first of the anchors that are nearest to point.
func findNearest(point *Point, components []byte, anchors []anchor) (nearestIndex int) {
	var (
		rows     [batchSize]uint32
		products [batchSize]int32
	)
	lowestScore := math.Inf(1)
	for start := 0; start < len(anchors); start += batchSize {
		batch := anchors[start:min(len(anchors), start+batchSize)]
		for i := range batch {
			rows[i] = uint32(start + i)
		}
		vector.MultiplyComponents(point.components, components, rows[:len(batch)], products[:])
		for i, a := range batch {
			if score := a.squaredNorm - float64(2*a.step*point.componentStep*float64(products[i])); score < lowestScore {
				nearestIndex, lowestScore = start+i, score
			}
		}
	}
	return nearestIndex
}

// TrainAnchors appends the means of up to count clusters of sample, which is in random order. Existing codes stay
// valid. Only one goroutine may call it at a time.
func (t *Table) TrainAnchors(sample []Point, count int) error {
	count = min(count, len(sample))
	if count == 0 {
		return nil
	}
	components, means := make([]byte, count*t.length), make([]anchor, count)
	getComponents := func(index int) []byte { return components[index*t.length:][:t.length] }
	for i := range means {
		copy(getComponents(i), sample[i].components)
		means[i] = newAnchor(getComponents(i), sample[i].componentStep)
	}
	members, sums := make([][]*Point, count), make([]float32, t.length)
	for range trainingRounds {
		clear(members)
		for i := range sample {
			nearest := findNearest(&sample[i], components, means)
			members[nearest] = append(members[nearest], &sample[i])
		}
		for i, points := range members {
			means[i] = computeMean(points, getComponents(i), sums)
		}
	}
	for i, mean := range means {
		if mean.squaredNorm == 0 {
			continue
		}
		if err := t.addAnchor(getComponents(i), mean.step); err != nil {
			return err
		}
	}
	return nil
}

// computeMean stores the mean of points in components, and overwrites sums. The mean of no points is the origin.
func computeMean(points []*Point, components []byte, sums []float32) anchor {
	var unit float64
	for _, point := range points {
		unit = max(unit, point.componentStep)
	}
	if unit == 0 {
		return anchor{}
	}
	clear(sums)
	for _, point := range points {
		vector.AddComponents(sums, point.components, float32(point.componentStep/unit))
	}
	largest := vector.Quantize(sums, components)
	return newAnchor(components, unit*float64(largest)/math.MaxInt8/float64(len(points)))
}
