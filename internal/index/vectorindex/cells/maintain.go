package cells

import (
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/vector"
)

const (
	// A cell that has lost half of its rows is dissolved below this fraction of the size at which it splits.
	minRowsDivisor = 8
	// New centroids are computed from a sample of sampleBytes, in up to clusteringRounds rounds of 2-means.
	sampleBytes      = 256 << 10
	clusteringRounds = 6
	// maxReplacementCount bounds the cells that are replaced together, whose rows each consider all their successors.
	maxReplacementCount = 8
	// After Maintain has moved maxCascadeFactor times the rows of the cells that were due, a replaced cell passes
	// rows only to successors. Among nearly equal rows, the rounding of the centroids decides which is nearest, and
	// the cells around would overflow in turn for ever.
	maxCascadeFactor = 8
)

func (p *Partition) enqueue(id uint32) {
	if c := &p.cells[id]; c.isOpen && !c.isQueued {
		c.isQueued, p.queue = true, append(p.queue, id)
	}
}

// Maintain replaces each cell that has changed too much by zero, one or two cells. A cell is replaced only after
// a number of changes that is proportional to its size, so the cost per change is constant. Every row in a cell
// must have an embedding. After an error the partition must be closed.
func (p *Partition) Maintain() error {
	p.unmaintainedCount = 0
	for remainingRows := maxCascadeFactor * p.countDueRows(); len(p.queue) > 0; {
		group := p.takeReplacements()
		if err := p.replaceCells(group, remainingRows <= 0); err != nil {
			return err
		}
		for _, r := range group {
			remainingRows -= len(r.rows)
		}
	}
	return p.advanceLayout()
}

func (p *Partition) countDueRows() (rowCount int) {
	for _, id := range p.queue {
		if _, isDue := p.planReplacement(&p.cells[id]); isDue {
			rowCount += int(p.cells[id].rowCount)
		}
	}
	return rowCount
}

// replacement is a cell that is being replaced.
type replacement struct {
	id             uint32
	successorCount int
	rows           []uint32
	centers        []*point
}

// takeReplacements dequeues up to one due cell per worker. A cell without successors is replaced alone.
func (p *Partition) takeReplacements() (group []replacement) {
	for addedCount := 0; len(p.queue) > 0 && len(group) < min(len(p.workers), maxReplacementCount); {
		id := p.queue[len(p.queue)-1]
		successorCount, isDue := p.planReplacement(&p.cells[id])
		// The plan of a cell that lacks spare cells may change once the group's are free.
		if len(group) > 0 && (isDue && successorCount == 0 || p.countSpareCells()-addedCount < 2) {
			break
		}
		p.queue, p.cells[id].isQueued = p.queue[:len(p.queue)-1], false
		if isDue {
			group, addedCount = append(group, replacement{id: id, successorCount: successorCount}), addedCount+successorCount
		}
		if isDue && successorCount == 0 {
			break
		}
	}
	return group
}

func (p *Partition) countSpareCells() int { return computeMaxCells(p.rowCount) - p.GetCellCount() }

func (p *Partition) planReplacement(c *cell) (successorCount int, isDue bool) {
	splitRows := int32(computeSplitRows(p.rowCount))
	// A cell's successors exist before it is freed.
	spareCount := p.countSpareCells()
	hasShrunk := c.removedCount >= c.rowCount
	switch {
	case c.rowCount == 0:
		return 0, true
	case hasShrunk && (c.rowCount < splitRows/minRowsDivisor || spareCount < 1):
		return 0, int(c.rowCount) < p.rowCount
	case c.rowCount > max(splitRows, c.minSplitCount) && spareCount >= 2:
		return 2, true
	default:
		// Its rows may have drifted away from the centroid.
		return 1, hasShrunk
	}
}

func (p *Partition) addCells(centers ...*point) (ids []uint32, err error) {
	err = p.config.Host.RunExclusive(func() error {
		for _, center := range centers {
			id, err := p.addCell(center)
			if err != nil {
				return err
			}
			ids = append(ids, id)
		}
		return nil
	})
	return ids, err
}

// replaceCells moves each row of some cells to the nearest among their successors and the cells around it.
// With isConfined, it considers the latter only if there are no successors.
func (p *Partition) replaceCells(group []replacement, isConfined bool) error {
	if len(group) == 0 {
		return nil
	}
	p.runLoop(concurrent.Loop{Length: len(group), MaxWorkers: len(group)}, func(w *worker, i, _ int) {
		r := &group[i]
		r.rows = p.listRows(r.id)
		r.centers = w.computeCenters(r.rows, r.successorCount)
		// Removing the last row of a cell moves no other.
		slices.Reverse(r.rows)
	})
	var (
		rows    []uint32
		centers []*point
	)
	for _, r := range group {
		rows, centers = append(rows, r.rows...), append(centers, r.centers...)
		p.cells[r.id].isOpen = false
	}
	successors, err := p.addCells(centers...)
	if err != nil {
		return err
	}
	if err := p.assignRows(rows, successors, isConfined && len(successors) > 0); err != nil {
		return err
	}
	return p.config.Host.RunExclusive(func() error {
		for _, r := range group {
			p.finishReplacement(&r, successors[:r.successorCount])
			successors = successors[r.successorCount:]
		}
		return nil
	})
}

func (p *Partition) finishReplacement(r *replacement, successors []uint32) {
	for _, successor := range successors {
		if c := &p.cells[successor]; int(c.rowCount) > len(r.rows)*7/8 {
			c.minSplitCount = c.rowCount + c.rowCount/4
		}
	}
	p.cells[r.id].blocks, p.freeCells = nil, append(p.freeCells, r.id)
}

// sample holds the int8 approximations of some rows.
type sample struct {
	length     int
	components []byte
	steps      []float32
	indexes    []uint32
}

func (w *worker) drawSample(rows []uint32) *sample {
	length := w.space.getLength()
	count := min(len(rows), sampleBytes/length)
	s := &sample{length, make([]byte, count*length), make([]float32, count), make([]uint32, count)}
	sampledRows := make([]uint32, count)
	for i := range sampledRows {
		sampledRows[i], s.indexes[i] = rows[i*len(rows)/count], uint32(i)
	}
	w.visitPoints(sampledRows, func(i int) {
		copy(s.components[i*length:], w.point.components)
		s.steps[i] = w.point.step
	})
	return s
}

// addTo adds weight times the point at index to sum.
func (s *sample) addTo(sum []float32, index int, weight float32) {
	vector.AddComponents(sum, s.components[index*s.length:], weight*s.steps[index])
}

// computeCenters returns the means of count clusters of rows, for a count of at most 2.
func (w *worker) computeCenters(rows []uint32, count int) []*point {
	if count == 0 {
		return nil
	}
	s := w.drawSample(rows)
	sums, sizes := [2][]float32{make([]float32, s.length), make([]float32, s.length)}, [2]float32{}
	sides := make([]int, len(s.steps))
	for i := range sides {
		sides[i] = i % count
		sizes[sides[i]]++
		s.addTo(sums[sides[i]], i, 1)
	}
	centers := []*point{newPoint(s.length), newPoint(s.length)}[:count]
	for round := 0; ; round++ {
		for side, center := range centers {
			for i, sum := range sums[side] {
				center.values[i] = sum / sizes[side]
			}
			center.quantize()
		}
		if count == 1 || round == clusteringRounds {
			return centers
		}
		for i, side := range s.divide(centers[0], centers[1]) {
			if side != sides[i] {
				s.addTo(sums[sides[i]], i, -1)
				s.addTo(sums[side], i, 1)
				sizes[sides[i]]--
				sizes[side]++
				sides[i] = side
			}
		}
	}
}

// divide returns 0 for the points that are nearer to a than to b, and 1 for the others. Each side
// gets at least a quarter of the points.
func (s *sample) divide(a, b *point) []int {
	count := len(s.steps)
	productsA, productsB, preferences := make([]int32, count), make([]int32, count), make([]uint64, count)
	vector.MultiplyComponents(a.components, s.components, s.indexes, productsA)
	vector.MultiplyComponents(b.components, s.components, s.indexes, productsB)
	for i, step := range s.steps {
		excess := a.squaredNorm - b.squaredNorm - 2*step*(a.step*float32(productsA[i])-b.step*float32(productsB[i]))
		preferences[i] = uint64(newEntry(excess, uint32(i)))
	}
	slices.Sort(preferences)
	boundary, _ := slices.BinarySearch(preferences, uint64(newEntry(0, 0)))
	sides := make([]int, count)
	for _, preference := range preferences[min(max(boundary, count/4), count-count/4):] {
		sides[entry(preference).getNumber()] = 1
	}
	return sides
}
