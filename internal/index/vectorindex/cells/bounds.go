package cells

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// candidateErrors is how many standard errors a row's estimated distance may exceed the limit by.
const candidateErrors = 2.3

// sharedErrors is that number for an error that may be the same in all neighbors, as when a distant query sees them
// in one direction.
const sharedErrors = 4

// Preparing the query for the heads of a cell takes as long as reading minHeadCount whole records.
const minHeadCount = 8

// ScaleMissRate multiplies the share of the rows within the limit that the bounds exclude by factor, which is in (0, 1].
func (c *Cursor) ScaleMissRate(factor float64) {
	c.errorCount = float32(math.Sqrt(float64(c.errorCount*c.errorCount) - 2*math.Log(factor)))
}

// selectCandidates sets the candidates to those of the step's positions whose score may be at most maxScore.
func (c *Cursor) selectCandidates(maxScore float32) {
	if c.partition.records.tailBytes == 0 {
		c.keepPositions(maxScore, c.boundWholeHeads)
	} else {
		c.keepPositions(maxScore, c.boundHeads)
		c.keepPositions(maxScore, c.boundRecords)
	}
	c.candidates = c.candidates[:0]
	for i, index := range c.indexes {
		c.candidates.Push(newEntry(c.bounds[index], c.positions[i]))
	}
}

// keepPositions calls bound for the positions of each cell, and keeps those whose bound is at most maxScore.
// It leaves their indexes in bounds in c.indexes.
func (c *Cursor) keepPositions(maxScore float32, bound func(scored entry, start, end int)) {
	c.bounds = slices.Grow(c.bounds[:0], len(c.positions)+selectionUnit)[:len(c.positions)]
	start := 0
	for i, end := range c.ends {
		if end > start {
			bound(c.step[i], start, end)
		}
		start = end
	}
	c.indexes = listIndexesInRange(c.indexes, c.bounds, float32(math.NaN()), maxScore)
	count := 0
	for i, end := range c.ends {
		for ; count < len(c.indexes) && int(c.indexes[count]) < end; count++ {
			c.positions[count] = c.positions[c.indexes[count]]
		}
		c.ends[i] = count
	}
	c.positions = c.positions[:count]
}

func (c *Cursor) boundWholeHeads(scored entry, start, end int) {
	estimator := c.ranking.newEstimator(scored.getScore(), c.errorCount)
	estimateScores(c.query.components, c.partition.records.heads.Items, c.positions[start:], c.bounds[start:end], estimator)
}

// boundHeads extrapolates from the bits in the heads. A stored offset applies to all bits, so for distances it
// subtracts the centroid from the query, and derives the residual's length from its scale.
func (c *Cursor) boundHeads(scored entry, start, end int) {
	if end-start < minHeadCount {
		for i := start; i < end; i++ {
			c.bounds[i] = float32(math.Inf(-1))
		}
		return
	}
	p, id, difference := c.partition, scored.getNumber(), c.difference
	length, first := float32(len(c.query.values)), 8*p.records.headStart
	copy(difference.values, c.query.values[first:])
	weight, squaredLength, squareWeight := float32(1), c.query.squaredNorm, float32(0)
	if !c.ranking.isProduct {
		vector.AddComponents(difference.values, p.getCentroidComponents(id)[first:], -p.cells[id].step)
		weight, squaredLength, squareWeight = 2, scored.getScore(), lengthPerScale*lengthPerScale*length
	}
	difference.quantize()
	e := estimator{base: scored.getScore(), squareWeight: squareWeight}
	e.sumWeight, e.scaleWeight = computeHeadWeights(difference.components, len(c.query.values), weight*difference.step,
		c.errorCount*weight*computeRoot(squaredLength))
	estimateScores(difference.components, p.records.heads.Items, c.positions[start:], c.bounds[start:end], e)
}

// computeHeadWeights returns the coefficients that extrapolate from head to all length components of a vector.
// A unit of head has the weight step in the score. errorLength is the vector's weighted length times the error count.
func computeHeadWeights(head []byte, length int, step, errorLength float32) (sumWeight, scaleWeight float32) {
	extrapolation := float32(length) / float32(len(head))
	step *= extrapolation
	return 2 * step, -step*float32(sumComponents(head)) - errorLength*computeRoot(extrapolation-lengthPerScale*lengthPerScale)
}

func (c *Cursor) boundRecords(scored entry, start, end int) {
	estimator := c.ranking.newEstimator(scored.getScore(), c.errorCount)
	c.partition.records.estimateScores(c.ranking.splitQuery, c.positions[start:], c.bounds[start:end], estimator)
}
