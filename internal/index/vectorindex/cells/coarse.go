package cells

import (
	"math"
	"slices"
	"sync/atomic"
)

// A cell holds each row at the point that its code represents. A row is coarse if the error of that code is comparable
// to the residuals near the query. It then lies behind rows whose embeddings are farther, so no other scan proposes it.
const (
	// minCoarseRatio is the least error of a coarse row, in multiples of those residuals. A typical one is 0.1.
	minCoarseRatio = 0.4
	// The residuals are the smallest of the nearestCellCount cells, some of which may have only coarse rows.
	nearestCellCount = 8
	// The bounds allow for errorSlack times the largest error of a cell.
	errorSlack = 1.5
	// unknownError is the entry of Partition.maxErrors for a cell whose rows have changed.
	unknownError = 0
)

// RestrictToCoarseRows takes a new cursor for a metric other than Dot. It then scans only the cells that have a coarse
// row, and proposes those that may be within the distance of Advance despite their errors. That distance is at most
// maxDistance, and no error exceeds maxError. It returns the least error of a coarse row.
func (c *Cursor) RestrictToCoarseRows(maxDistance, maxError float32) (minError float32) {
	p, r := c.partition, &c.ranking
	minScale := float32(math.MaxFloat32)
	for count := 0; count < nearestCellCount; {
		scored, exists := r.pop(p)
		if !exists {
			break
		}
		if selected := &p.cells[scored.getNumber()]; selected.rowCount > 1 && selected.shared.rowCount < minSharedRows {
			minScale, count = min(minScale, p.meanScales[scored.getNumber()]), count+1
		}
	}
	if minScale == math.MaxFloat32 {
		minScale = 0
	}
	c.isCoarse, c.slack = true, maxError/p.space.unit
	c.minError = minCoarseRatio * lengthPerScale * minScale * computeRoot(float32(len(c.query.values))) * p.space.unit
	r.ids = slices.DeleteFunc(r.ids, func(id uint32) bool {
		cellError, isKnown := p.getMaxError(id)
		return isKnown && cellError < c.minError
	})
	c.RestrictToOutliers(maxDistance, 0, 0)
	return c.minError
}

// getMaxError may overlap computeMaxError.
func (p *Partition) getMaxError(id uint32) (maxError float32, isKnown bool) {
	bits := atomic.LoadUint32(&p.maxErrors[id])
	return math.Float32frombits(bits), bits != unknownError
}

// computeMaxError returns the largest error among the rows of a cell, and the number of rows that it had to read.
// Several cursors may call it at a time.
func (p *Partition) computeMaxError(id uint32) (maxError float32, readCount int) {
	if maxError, isKnown := p.getMaxError(id); isKnown {
		return maxError, 0
	}
	rows := p.listRows(id)
	maxError = max(math.SmallestNonzeroFloat32, p.config.Host.ComputeMaxError(rows))
	atomic.StoreUint32(&p.maxErrors[id], math.Float32bits(maxError))
	return maxError, len(rows)
}

// examineErrors reports whether a cell may have a coarse row within maxDistance, and then widens the step's bounds.
func (c *Cursor) examineErrors(scored entry, maxDistance float32) (isSelected bool, readCount int) {
	p := c.partition
	maxError, readCount := p.computeMaxError(scored.getNumber())
	if maxError < c.minError {
		return false, readCount
	}
	stepSlack := c.slack
	c.slack = errorSlack * maxError / p.space.unit
	if c.boundOutlierScore(&p.cells[scored.getNumber()], scored.getScore(), true) > c.computeMaxScore(maxDistance) {
		c.slack = stepSlack
		return false, readCount
	}
	c.slack = max(c.slack, stepSlack)
	return true, readCount
}
