package cells

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

// cutoffCount sampled bounds divide the cells into groups that are measured together.
const cutoffCount = 96

// rankingErrors is how many standard errors an estimate of a centroid's distance is lowered by.
const rankingErrors = 0.5

// ranking yields cells nearest first. It bounds the distances of all centroids from their 1-bit codes, and
// reads the int8 components of a centroid only when its bound is reached.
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
	// Every cell whose bound is at most cutoff has been measured.
	cutoff      float32
	cutoffs     []float32
	cutoffIndex int
	measured    entryHeap
	measuring   []uint32
	sums        []int32
	// measuredCount counts the cells of all calls of measureCells.
	measuredCount int
}

// begin ranks the cells for which isEligible reports true and whose summaries admit conditions.
func (r *ranking) begin(p *Partition, query *point, conditions []tags.Condition, isEligible func(*cell) bool) {
	r.query, r.componentSum, r.ids, r.measured = query, query.sumComponents(), r.ids[:0], r.measured[:0]
	for first := 0; first < len(p.cells); first += cellsPerWord {
		selected := p.selectCells(uint32(first), ^uint64(0)>>max(0, first+cellsPerWord-len(p.cells)), conditions)
		for ; selected != 0; selected &= selected - 1 {
			if id := first + bits.TrailingZeros64(selected); isEligible == nil || isEligible(&p.cells[id]) {
				r.ids = append(r.ids, uint32(id))
			}
		}
	}
	r.bounds = slices.Grow(r.bounds[:0], len(r.ids)+8)[:len(r.ids)]
	// The centroids are encoded relative to the origin.
	originScore := query.squaredNorm
	if r.isProduct {
		originScore = 0
	}
	estimateScores(query.components, p.centroidRecords.Items, r.ids, r.bounds, r.newEstimator(originScore, rankingErrors))
	for i := 0; (r.isProduct || r.productWeight > 0) && i < len(r.ids); i++ {
		r.bounds[i] += min(0, r.computePenalty(&p.cells[r.ids[i]]))
	}
	r.cutoffs = r.cutoffs[:0]
	for i := 0; i < len(r.bounds); i += len(r.bounds)/cutoffCount + 4 {
		r.cutoffs = append(r.cutoffs, r.bounds[i])
	}
	slices.Sort(r.cutoffs)
	r.cutoff, r.cutoffIndex, r.measuredCount = float32(math.Inf(-1)), 0, 0
}

// pop returns the next cell with its score.
func (r *ranking) pop(p *Partition) (_ entry, exists bool) {
	for len(r.measured) == 0 || r.measured[0].getScore() > r.cutoff {
		if r.cutoff > math.MaxFloat32 {
			return 0, false
		}
		r.measureNextGroup(p)
	}
	return r.measured.Pop(), true
}

// measureNextGroup raises the cutoff so that the number of measured cells grows by half.
func (r *ranking) measureNextGroup(p *Partition) {
	previous := r.cutoff
	r.cutoff = float32(math.Inf(1))
	if r.cutoffIndex < len(r.cutoffs) {
		r.cutoff = r.cutoffs[r.cutoffIndex]
	}
	r.cutoffIndex += 1 + r.cutoffIndex/2
	r.measuring = listIndexesInRange(r.measuring, r.bounds, previous, r.cutoff)
	for i, index := range r.measuring {
		r.measuring[i] = r.ids[index]
	}
	r.measureCells(p, r.measuring, r.measured.Push)
}

func (r *ranking) measureCells(p *Partition, ids []uint32, visit func(entry)) {
	r.sums = slices.Grow(r.sums[:0], len(ids))[:len(ids)]
	r.measuredCount += len(ids)
	vector.PrefetchRows(p.cells, 1, ids)
	vector.MultiplyComponents(r.query.components, p.centroidComponents.Items, ids, r.sums)
	for i, id := range ids {
		c := &p.cells[id]
		score := -r.query.step * c.step * float32(r.sums[i])
		if !r.isProduct {
			score = c.computeSquaredDistance(r.query, r.sums[i])
		}
		visit(newEntry(score+r.computePenalty(c), id))
	}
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

// computePenalty is added to the score of a cell's centroid. In many dimensions, the centroid of a diffuse cell is
// nearer to every query than its rows are. The largest product, however, is some deviations above the centroid's.
// The distances from a query far outside the rows are ordered like products.
func (r *ranking) computePenalty(c *cell) float32 {
	const squaredRadiusWeight, productDeviations = 0.35, 2.5
	deviation := lengthPerScale * float32(c.scales.sum) / float32(c.rowCount+1)
	if r.isProduct {
		return -productDeviations * deviation
	}
	// A few distant rows must not delay the visit to the others.
	deviation = min(deviation, c.scales.estimateGeometricMean(c.rowCount))
	return squaredRadiusWeight*deviation*deviation*float32(len(r.query.values)) -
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
