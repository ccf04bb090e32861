package cells

import (
	"math"

	"github.com/lagbound/lagbound/internal/base/vector"
)

// An outlier is so far from its cell's centroid that the order of the cells says little about it. The cosine between
// its residual and the direction of the query is taken to be at most outlierDeviations standard deviations of a random
// one, or minOutlierCosine, because embeddings rarely fill all their dimensions.
const outlierDeviations, minOutlierCosine = 5, 0.5

// RestrictToOutliers replaces the unvisited cells by those that may have an outlier within maxDistance. The scale of
// an outlier exceeds the geometric mean of its cell by outlierRatio. The query may also point at any row of a wide
// cell, whose mean exceeds that of the scanned rows by wideRatio. Only the triangle inequality excludes such a cell.
// With an outlierRatio of 0, every row counts as an outlier, and with a wideRatio of 0 every cell is wide.
func (c *Cursor) RestrictToOutliers(maxDistance, outlierRatio, wideRatio float32) {
	maxScale := float32(math.Inf(1))
	if c.scaledRowCount > 0 || wideRatio == 0 {
		maxScale = wideRatio * c.scannedScales.estimateGeometricMean(c.scaledRowCount)
	}
	p, r := c.partition, &c.ranking
	r.measuring = r.measuring[:0]
	for _, id := range r.ids {
		if outlierRatio == 0 || p.scaleRatios[id] > outlierRatio || p.meanScales[id] > maxScale {
			r.measuring = append(r.measuring, id)
		}
	}
	c.preferred = c.preferred[:0]
	r.endRanking()
	maxScore := c.computeMaxScore(maxDistance)
	vector.PrefetchRows(p.cells, 1, r.measuring)
	r.measureCells(p, r.measuring, func(scored entry) {
		selected := &p.cells[scored.getNumber()]
		if !(c.boundOutlierScore(selected, scored.getScore(), p.meanScales[scored.getNumber()] > maxScale) > maxScore) {
			c.preferred.Push(scored)
		}
	})
}

// boundOutlierScore returns the lowest plausible score of a row of selected, given the score by which that is ranked.
func (c *Cursor) boundOutlierScore(selected *cell, rankedScore float32, isWide bool) float32 {
	rootLength := computeRoot(float32(len(c.query.values)))
	cosine := min(1, max(minOutlierCosine, outlierDeviations/rootLength))
	if isWide {
		cosine = 1
	}
	radius, score := lengthPerScale*selected.scales.maximum*rootLength, c.examineScore(selected, rankedScore)
	if c.ranking.isProduct {
		return score - cosine*radius
	}
	projection := cosine * computeRoot(score)
	radius = min(radius, projection)
	return score + radius*(radius-2*projection)
}
