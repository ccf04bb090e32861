package cells

import (
	"math"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// cutoffCount sampled bounds divide the cells into groups that are measured together.
const cutoffCount = 96

// minMeasuredCells are measured together, so that their cache misses overlap.
const minMeasuredCells = 16

// rankingErrors is how many standard errors an estimate of a centroid's distance is lowered by, and
// headRankingErrors is that number for an estimate from its head.
const rankingErrors, headRankingErrors = 1.5, 1.5

// ranking yields cells nearest first. It bounds the scores of all centroids from the heads of their 1-bit codes. Only
// when such a bound is reached does it read the tail, and then in the same way the int8 components.
type ranking struct {
	query *point
	// isProduct ranks by the negated dot product instead of the squared distance.
	isProduct    bool
	componentSum int32
	// productWeight is the factor of the dot product in the squared distance from a query that lies outside the rows.
	// It is 0 for other queries.
	productWeight float32

	ids    []uint32
	bounds []float32
	// Every cell whose bound is at most cutoff is in refined or has been measured.
	cutoff float32
	// cutoffs holds the sampled bounds that remain. The next is at cutoffIndex in the order of all.
	cutoffs     entryHeap
	cutoffIndex int
	// refined holds the bounds from whole codes, if those have tails.
	refined, measured entryHeap
	// measuredCount counts the cells of all calls of measureCells, and refinedCount those that entered refined.
	measuredCount, refinedCount int

	measuring, masks []uint32
	refinedBounds    []float32
	sums             []int32
	// splitQuery is the query for recordTable.estimateScores.
	splitQuery []byte
}

// begin ranks the cells for which isEligible reports true and whose summaries admit conditions.
func (r *ranking) begin(p *Partition, query *point, conditions []tags.Condition, isEligible func(*cell) bool) {
	r.query, r.componentSum, r.measured = query, query.sumComponents(), r.measured[:0]
	r.listCells(p, conditions)
	if isEligible != nil {
		r.ids = slices.DeleteFunc(r.ids, func(id uint32) bool { return !isEligible(&p.cells[id]) })
	}
	r.bounds, r.refined = slices.Grow(r.bounds[:0], len(r.ids)+selectionUnit)[:len(r.ids)], r.refined[:0]
	if centroids := &p.centroidRecords; centroids.tailBytes == 0 {
		estimateScores(query.components, centroids.heads.Items, r.ids, r.bounds, r.newCentroidEstimator(p))
	} else {
		r.boundCentroidHeads(p)
		r.splitQuery = centroids.appendTailFirst(r.splitQuery[:0], query.components)
	}
	r.addOffsets(p, r.ids, r.bounds)
	r.cutoffs = r.cutoffs[:0]
	for i := 0; i < len(r.bounds); i += len(r.bounds)/cutoffCount + 4 {
		r.cutoffs.Push(newEntry(r.bounds[i], 0))
	}
	r.cutoff, r.cutoffIndex, r.measuredCount, r.refinedCount = float32(math.Inf(-1)), 0, 0, 0
}

// listCells sets ids.
func (r *ranking) listCells(p *Partition, conditions []tags.Condition) {
	blocks, masks := r.measuring[:0], r.masks[:0]
	for first := 0; first < len(p.cells); first += cellsPerWord {
		selected := p.selectCells(uint32(first), ^uint64(0)>>max(0, first+cellsPerWord-len(p.cells)), conditions)
		blocks = append(blocks, uint32(first/blockRows), uint32(first/blockRows+1))
		masks = append(masks, uint32(selected), uint32(selected>>blockRows))
	}
	r.ids = slices.Grow(r.ids[:0], len(blocks)*blockRows)[:len(blocks)*blockRows]
	r.ids, r.measuring, r.masks = r.ids[:expandMasks(blocks, masks, r.ids)], blocks, masks
}

// computeOffset returns the part of the score of c that does not depend on the direction of the query.
func (r *ranking) computeOffset(c *cell, length int) float32 {
	if r.isProduct {
		return r.computePenalty(c, length)
	}
	return c.squaredNorm + r.computePenalty(c, length)
}

// hasStoredOffsets reports whether the records of the centroids hold the results of computeOffset.
func (r *ranking) hasStoredOffsets(p *Partition) bool {
	return r.isProduct == (p.config.Metric == vector.Dot) && r.productWeight == 0
}

// addOffsets completes the results of newCentroidEstimator.
func (r *ranking) addOffsets(p *Partition, ids []uint32, bounds []float32) {
	if !r.hasStoredOffsets(p) {
		for i, id := range ids {
			bounds[i] += r.computeOffset(&p.cells[id], len(r.query.values))
		}
	}
}

// newCentroidEstimator bounds the scores of the centroids, which are encoded relative to the origin.
func (r *ranking) newCentroidEstimator(p *Partition) estimator {
	originScore := r.query.squaredNorm
	if r.isProduct {
		originScore = 0
	}
	e := r.newEstimator(originScore, rankingErrors)
	if e.offsetWeight = 0; r.hasStoredOffsets(p) {
		e.offsetWeight = 1
	}
	return e
}

func (r *ranking) boundCentroidHeads(p *Partition) {
	centroids, e, weight := &p.centroidRecords, r.newCentroidEstimator(p), float32(2)
	if r.isProduct {
		weight = 1
	}
	head := r.query.components[8*centroids.headStart:][:centroids.getHeadBits()]
	e.sumWeight, e.scaleWeight = computeHeadWeights(head, len(r.query.values), weight*r.query.step,
		headRankingErrors*weight*computeRoot(r.query.squaredNorm))
	estimateScores(head, centroids.heads.Items, r.ids, r.bounds, e)
}

// pop returns the next cell with its score.
func (r *ranking) pop(p *Partition) (_ entry, exists bool) {
	for {
		lowestScore := r.cutoff
		if len(r.measured) > 0 {
			lowestScore = min(lowestScore, r.measured[0].getScore())
		}
		switch {
		case len(r.refined) > 0 && !(r.refined[0].getScore() > lowestScore):
			r.measureRefinedCells(p)
		case len(r.measured) > 0 && !(r.measured[0].getScore() > r.cutoff):
			r.prefetchNextCells(p)
			return r.measured.Pop(), true
		case r.cutoff > math.MaxFloat32:
			return 0, false
		default:
			r.raiseCutoff(p)
		}
	}
}

// prefetchNextCells loads the cells of the first levels of the heap, which include the next results of pop.
func (r *ranking) prefetchNextCells(p *Partition) {
	var ids [7]uint32
	count := min(len(ids), len(r.measured))
	for i, scored := range r.measured[:count] {
		ids[i] = scored.getNumber()
	}
	vector.PrefetchRows(p.cells, 1, ids[:count])
}

// endRanking makes pop return no further cell.
func (r *ranking) endRanking() {
	r.refined, r.measured, r.cutoff = r.refined[:0], r.measured[:0], float32(math.Inf(1))
}

// raiseCutoff makes the number of cells below the cutoff grow by half.
func (r *ranking) raiseCutoff(p *Partition) {
	previous := r.cutoff
	r.cutoff = float32(math.Inf(1))
	if len(r.cutoffs) > 0 {
		r.cutoff = r.cutoffs.Pop().getScore()
	}
	for range min(r.cutoffIndex/2, len(r.cutoffs)) {
		r.cutoffs.Pop()
	}
	r.cutoffIndex += 1 + r.cutoffIndex/2
	ids := listIndexesInRange(r.measuring, r.bounds, previous, r.cutoff)
	for i, index := range ids {
		ids[i] = r.ids[index]
	}
	if r.measuring = ids; p.centroidRecords.tailBytes == 0 {
		r.measureCells(p, ids, r.measured.Push)
		return
	}
	r.refinedCount += len(ids)
	r.refinedBounds = slices.Grow(r.refinedBounds[:0], len(ids))[:len(ids)]
	p.centroidRecords.estimateScores(r.splitQuery, ids, r.refinedBounds, r.newCentroidEstimator(p))
	r.addOffsets(p, ids, r.refinedBounds)
	for i, id := range ids {
		r.refined.Push(newEntry(r.refinedBounds[i], id))
	}
}

func (r *ranking) measureRefinedCells(p *Partition) {
	r.measuring = r.measuring[:0]
	for len(r.refined) > 0 && len(r.measuring) < minMeasuredCells {
		r.measuring = append(r.measuring, r.refined.Pop().getNumber())
	}
	r.measureCells(p, r.measuring, r.measured.Push)
}

func (r *ranking) measureCells(p *Partition, ids []uint32, visit func(entry)) {
	r.sums = slices.Grow(r.sums[:0], len(ids))[:len(ids)]
	r.measuredCount += len(ids)
	vector.PrefetchRows(p.scoreTerms, 1, ids)
	vector.MultiplyComponents(r.query.components, p.centroidComponents.Items, ids, r.sums)
	hasStoredPenalties := r.hasStoredOffsets(p)
	for i, id := range ids {
		c := &p.scoreTerms[id]
		score := -r.query.step * c.step * float32(r.sums[i])
		if !r.isProduct {
			score = c.computeSquaredDistance(r.query, r.sums[i])
		}
		penalty := c.penalty
		if !hasStoredPenalties {
			penalty = r.computePenalty(&p.cells[id], len(r.query.values))
		}
		visit(newEntry(score+penalty, id))
	}
}

// scoreTerms holds a cell's centroid, and the result of computePenalty for a ranking that hasStoredOffsets.
type scoreTerms struct {
	centroid
	penalty float32
}

// scaleSummary describes the scales of the codes in a cell.
type scaleSummary struct {
	// bitSum adds their float32 bit patterns, which are about linear in their logarithms.
	sum, bitSum float64
	// maximum includes the rows that have left since the centroid was computed.
	maximum float32
}

// addScale takes a weight of 1 for a new row, and of -1 for a removed one.
func (s *scaleSummary) addScale(scale float32, weight float64) {
	s.sum = max(0, s.sum+weight*float64(scale))
	s.maximum = max(s.maximum, scale)
	s.bitSum += weight * float64(math.Float32bits(scale))
}

func (s *scaleSummary) estimateGeometricMean(rowCount int32) float32 {
	return math.Float32frombits(uint32(s.bitSum / float64(max(1, rowCount))))
}

// summarizeScales follows a change of the rows or the scales of a cell.
func (p *Partition) summarizeScales(id uint32) {
	c, stored := &p.cells[id], ranking{isProduct: p.config.Metric == vector.Dot}
	p.centroidRecords.setOffset(id, roundFactor(stored.computeOffset(c, p.space.getLength())))
	p.scoreTerms[id] = scoreTerms{c.centroid, stored.computePenalty(c, p.space.getLength())}
	p.meanScales[id] = c.scales.estimateGeometricMean(c.rowCount)
	p.scaleRatios[id], p.maxErrors[id] = c.scales.maximum/p.meanScales[id], unknownError
}

// computePenalty is added to the score of a cell's centroid. In many dimensions, the centroid of a diffuse cell is
// nearer to every query than its rows are. The largest product, however, is some deviations above the centroid's.
// The distances from a query far outside the rows are ordered like products.
func (r *ranking) computePenalty(c *cell, length int) float32 {
	const squaredRadiusWeight, productDeviations = 0.35, 2.5
	deviation := lengthPerScale * float32(c.scales.sum) / float32(c.rowCount+1)
	if r.isProduct {
		return -productDeviations * deviation
	}
	// A few distant rows must not delay the visit to the others.
	deviation = min(deviation, c.scales.estimateGeometricMean(c.rowCount))
	return squaredRadiusWeight*deviation*deviation*float32(length) -
		r.productWeight*productDeviations*deviation
}

// findNearestCell requires that some cell is open.
func (r *ranking) findNearestCell(p *Partition, target *point) uint32 {
	r.begin(p, target, nil, func(c *cell) bool { return c.isOpen })
	nearest, _ := r.pop(p)
	return nearest.getNumber()
}

// newEstimator bounds the scores of the codes that share a centroid. It lowers each estimate by errorCount standard errors.
func (r *ranking) newEstimator(centroidScore, errorCount float32) estimator {
	// The product of a code's signs and the query is step * (componentSum - 2*sum).
	weight, errorLength, offsetWeight := r.query.step, computeRoot(r.query.squaredNorm), float32(0)
	if !r.isProduct {
		weight, errorLength, offsetWeight = 2*weight, 2*computeRoot(centroidScore), 1
	}
	return estimator{
		base: centroidScore, offsetWeight: offsetWeight, sumWeight: 2 * weight,
		scaleWeight: -weight*float32(r.componentSum) - errorCount*errorPerScale*errorLength,
	}
}

func computeRoot(value float32) float32 { return float32(math.Sqrt(float64(value))) }
