package cells

import "math"

// An outlier is so far from its cell's centroid that the order of the cells says little about it.
const (
	// Its scale exceeds the geometric mean of its cell by minOutlierRatio.
	minOutlierRatio = 1.5
	// The cosine between its residual and the direction of the query is taken to be at most outlierDeviations standard
	// deviations of a random one, or minOutlierCosine, because embeddings rarely fill all their dimensions.
	outlierDeviations, minOutlierCosine = 5, 0.5
)

// RestrictToOutliers replaces the unvisited cells by those that may have an outlier within maxDistance.
// If isInGap is set, the query may point at a row of a wide cell, whose scales exceed those of the scanned rows by
// minOutlierRatio. Only the triangle inequality then excludes such a cell.
func (c *Cursor) RestrictToOutliers(maxDistance float32, isInGap bool) {
	maxScale := minOutlierRatio * c.scannedScales.estimateGeometricMean(int32(c.progress.RowCount))
	isWide := func(other *cell) bool {
		return isInGap && other.scales.estimateGeometricMean(other.rowCount) > maxScale
	}
	p, r := c.partition, &c.ranking
	r.measuring = r.measuring[:0]
	for _, id := range r.ids {
		if p.cells[id].hasOutlier() || isWide(&p.cells[id]) {
			r.measuring = append(r.measuring, id)
		}
	}
	c.preferred, r.measured, r.cutoff = c.preferred[:0], r.measured[:0], float32(math.Inf(1))
	maxScore := c.computeMaxScore(maxDistance)
	r.measureCells(p, r.measuring, func(scored entry) {
		selected := &p.cells[scored.getNumber()]
		if !(c.boundOutlierScore(selected, scored.getScore(), isWide(selected)) > maxScore) {
			c.preferred.Push(scored)
		}
	})
}

func (c *cell) hasOutlier() bool {
	return c.scales.maximum > minOutlierRatio*c.scales.estimateGeometricMean(c.rowCount)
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
