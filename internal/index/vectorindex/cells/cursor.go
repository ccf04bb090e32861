package cells

import (
	"math"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/tags"
)

const (
	// A step scans about stepMatches codes, and at most stepBlocks blocks of tags, so that
	// their cache misses overlap.
	stepMatches, stepBlocks = 1024, 512
	// A point lies outside most rows if it is longer than maxInteriorLength. Their root mean square length is about 1.
	maxInteriorLength = 2
)

// Progress describes what a Cursor has read.
type Progress struct {
	// CellCount cells have been scanned. They had RowCount rows, and the tags of MatchCount of those matched.
	CellCount, RowCount, MatchCount int
	// The distances of RankedCellCount centroids were bounded, and those of MeasuredCellCount were computed.
	RankedCellCount, MeasuredCellCount int
	// IsUnresolved says that rounding errors have decided the order of the cells so far.
	IsUnresolved bool
}

// Cursor proposes rows for one query. The partition may change between its calls. It then misses only
// rows that were assigned or whose tags changed meanwhile, and may repeat those.
type Cursor struct {
	partition  *Partition
	conditions []tags.Condition
	query      *point
	ranking    ranking
	// A distance's score is scoreFactor times its excess over distanceOrigin, squared for L2.
	scoreFactor, distanceOrigin float64
	// errorCount standard errors are subtracted from the estimate of each row's score.
	errorCount float32

	// isCoarse and minError are set by RestrictToCoarseRows. slack then widens the radius of the step, in units.
	isCoarse        bool
	minError, slack float32

	// isSkipped is the argument of SkipCodes, or nil.
	isSkipped func(codeID uint32) bool

	// preferred holds the cells that precede the ranking, and deferred those of DeferPreferred.
	preferred   entryHeap
	deferred    entryHeap
	visited     []uint64
	progress    Progress
	lowestScore float32
	// scannedScales has the bitSum of scaledRowCount scanned rows. It omits the cells of copies, whose residuals are
	// so small that all other cells would be wide.
	scannedScales  scaleSummary
	scaledRowCount int32

	step                     []entry
	blocks, masks, positions []uint32
	// nestedMasks is the scratch memory of matchAlternatives, by depth.
	nestedMasks [][]uint32
	// ends holds, for each cell of the step, the end of its positions.
	ends    []int
	bounds  []float32
	indexes []uint32
	// difference is the scratch memory of boundHeads.
	difference *point
	// candidates holds positions by the lower bound of their score.
	candidates entryHeap
}

var cursors = sync.Pool{New: func() any { return new(Cursor) }}

// EstimateCursorBytes returns an upper estimate of the Go heap that a Cursor holds.
func (c *Config) EstimateCursorBytes(rowCount int) int {
	const bytesPerCell, bytesPerPosition = 64, 32
	return len(firstPositions)*getRecordBytes(c.Dimensions) + bytesPerCell*computeMaxCells(rowCount) +
		bytesPerPosition*(stepBlocks*blockRows/4+computeSplitRows(rowCount))
}

// NewCursor starts a search among the rows that conditions admit. query has unit length for the cosine metric.
// It returns nil if the space cannot represent query, or the rows near it.
func (p *Partition) NewCursor(query []float32, conditions []tags.Condition) *Cursor {
	c := cursors.Get().(*Cursor)
	c.partition, c.conditions, c.progress, c.lowestScore = p, conditions, Progress{}, math.MaxFloat32
	c.preferred, c.candidates, c.visited = c.preferred[:0], c.candidates[:0], c.visited[:0]
	c.scannedScales, c.scaledRowCount, c.isCoarse, c.slack = scaleSummary{}, 0, false, 0
	c.setQuery(query)
	if c.errorCount = candidateErrors; c.ranking.productWeight > 0 {
		c.errorCount = sharedErrors
	}
	if c.query.isOutOfRange || 2*computeRoot(c.query.squaredNorm) > maxMagnitude || p.space.unit <= minUnit {
		c.Release()
		return nil
	}
	c.query.roundValues()
	c.ranking.begin(p, c.query, conditions, nil)
	return c
}

// Release ends the use of the cursor. It may be called at any time.
func (c *Cursor) Release() {
	c.partition, c.conditions, c.isSkipped = nil, nil, nil
	cursors.Put(c)
}

func (c *Cursor) setQuery(query []float32) {
	s := c.partition.space
	if c.query == nil || len(c.query.values) != s.getLength() {
		c.query, c.difference = newPoint(s.getLength()), newPoint(c.partition.records.getHeadBits())
	}
	unit := float64(s.unit)
	c.ranking.isProduct, c.ranking.productWeight, c.distanceOrigin = s.metric == vector.Dot, 0, 0
	if !c.ranking.isProduct {
		copy(c.query.values, query)
		s.transform(c.query)
		c.scoreFactor = 1 / (unit * unit)
		c.ranking.productWeight = 2 * max(0, computeRoot(c.query.squaredNorm)-maxInteriorLength)
		return
	}
	// A product does not depend on the query's length, and the origin adds the same to all of them.
	clear(c.query.values)
	length := max(math.Sqrt(vector.ComputeProduct(query, query)), math.SmallestNonzeroFloat32)
	for i, value := range query {
		c.query.values[i] = float32(float64(value) * unit / length)
	}
	s.rotation.Apply(c.query.values)
	c.query.quantize()
	c.scoreFactor, c.distanceOrigin = 1/(unit*length), -vector.ComputeProduct(query, s.origin)
}

// getSquaredRoundingError returns the expected squared distance from the query to its int8 approximation.
func (c *Cursor) getSquaredRoundingError() float32 {
	return c.query.step * c.query.step * float32(len(c.query.values)) / 12
}

// computeMaxScore converts a distance of the partition's metric, and allows for the rounding of the query.
// Distances saturate at math.MaxFloat32, so that value excludes no row.
func (c *Cursor) computeMaxScore(maxDistance float32) float32 {
	if maxDistance == math.MaxFloat32 {
		return float32(math.Inf(1))
	}
	excess := float64(maxDistance) - c.distanceOrigin
	switch c.partition.space.metric {
	case vector.Cosine:
		excess *= 2
	case vector.L2:
		excess *= excess
	case vector.Dot:
	}
	score := excess * c.scoreFactor
	if c.slack > 0 {
		radius := math.Sqrt(max(0, score)) + float64(c.slack)
		score = radius * radius
	}
	if !c.ranking.isProduct {
		score += c.estimateScoreError(score)
	}
	return float32(max(min(score, math.MaxFloat32), -math.MaxFloat32)) + 2*c.getSquaredRoundingError()
}

// estimateScoreError returns by how much the rounding of the query may change the squared distance score. The error
// grows with the distance, and is nearly the same for all rows that are far from the query and near each other.
func (c *Cursor) estimateScoreError(score float64) float64 {
	return 2 * sharedErrors * float64(c.query.step) * math.Sqrt(score/12)
}

// Prefer makes the cells of rows the next to be scanned, wherever their centroids are. It overwrites rows.
func (c *Cursor) Prefer(rows []uint32) {
	p := c.partition
	ids := p.findBlocks(rows)
	for i, block := range ids {
		ids[i] = p.owners.Items[block]
	}
	slices.Sort(ids)
	c.ranking.measureCells(p, slices.Compact(ids), c.preferred.Push)
}

// DeferPreferred excludes the cells of Prefer from the scan, until ResumePreferred.
func (c *Cursor) DeferPreferred() {
	c.deferred, c.preferred = c.preferred, c.deferred[:0]
	for _, scored := range c.deferred {
		c.markVisited(scored.getNumber())
	}
}

// ResumePreferred makes the deferred cells the next to be scanned.
func (c *Cursor) ResumePreferred() {
	for _, scored := range c.deferred {
		c.visited[scored.getNumber()/cellsPerWord] &^= 1 << (scored.getNumber() % cellsPerWord)
	}
	c.deferred, c.preferred = c.preferred[:0], c.deferred
}

// GetProgress returns what the cursor has read so far.
func (c *Cursor) GetProgress() Progress {
	c.progress.RankedCellCount, c.progress.MeasuredCellCount = len(c.ranking.ids)+c.ranking.refinedCount, c.ranking.measuredCount
	return c.progress
}

// Advance scans the next few cells for the rows that may be within maxDistance, and reports false if there are no
// more cells. The partition must not change until PopCandidates has returned the last of those rows.
func (c *Cursor) Advance(maxDistance float32) bool {
	c.selectStep(maxDistance)
	if len(c.step) == 0 {
		c.candidates = c.candidates[:0]
		return c.isCoarse && len(c.preferred) > 0
	}
	c.matchConditions(c.conditions, c.masks, 0)
	c.listPositions()
	c.progress.MatchCount += len(c.positions)
	c.selectCandidates(c.computeMaxScore(maxDistance))
	return true
}

// selectStep lists the next cells, with their blocks and the masks of their rows.
func (c *Cursor) selectStep(maxDistance float32) {
	c.step, c.blocks, c.masks, c.slack = c.step[:0], c.blocks[:0], c.masks[:0], 0
	// The share of the rows that have matched so far predicts that of the step.
	rowLimit := min(stepBlocks*blockRows, c.progress.RowCount/2, stepMatches*c.progress.RowCount/(c.progress.MatchCount+1))
	for blockCount := 0; blockCount*blockRows <= rowLimit; {
		scored, exists := c.popCell()
		if !exists {
			break
		}
		if c.isCoarse {
			isSelected, readCount := c.examineErrors(scored, maxDistance)
			if blockCount += readCount / blockRows; !isSelected {
				continue
			}
		}
		selected := &c.partition.cells[scored.getNumber()]
		c.step = append(c.step, newEntry(c.examineScore(selected, scored.getScore()), scored.getNumber()))
		vector.PrefetchRows(selected.blocks, len(selected.blocks), firstPositions[:1])
		skippedCount := c.countSkippedRows(selected)
		blockCount += max(1, len(selected.blocks)-skippedCount/blockRows)
		// The skipped rows say nothing about the rows that remain to be found.
		if skippedCount == 0 {
			c.progress.CellCount++
			c.progress.RowCount += int(selected.rowCount)
		}
		if selected.shared.rowCount < minSharedRows {
			c.scannedScales.bitSum += selected.scales.bitSum
			c.scaledRowCount += selected.rowCount
		}
	}
	for _, scored := range c.step {
		selected := &c.partition.cells[scored.getNumber()]
		c.blocks, c.masks = append(c.blocks, selected.blocks...), append(c.masks, selected.blocks...)
		masks := c.masks[len(c.masks)-len(selected.blocks):]
		for i := range masks {
			masks[i] = math.MaxUint32
		}
		masks[len(masks)-1] >>= -selected.rowCount & (blockRows - 1)
		if skippedCount := c.countSkippedRows(selected); skippedCount > 0 {
			clear(masks[:skippedCount/blockRows])
			if skippedCount%blockRows != 0 {
				masks[skippedCount/blockRows] &= math.MaxUint32 << (skippedCount % blockRows)
			}
		}
	}
}

// examineScore sets IsUnresolved from the score by which a cell was ranked, and returns the score of its centroid.
func (c *Cursor) examineScore(selected *cell, score float32) float32 {
	if !c.ranking.isProduct {
		score = max(0, score-c.ranking.computePenalty(selected, len(c.query.values)))
		c.lowestScore = min(c.lowestScore, score)
		c.progress.IsUnresolved = score < 4*c.getSquaredRoundingError() || c.ranking.productWeight > 0 &&
			float64(score-c.lowestScore) < 2*c.estimateScoreError(float64(score))
		return score
	}
	// This is 3.5 standard errors of the product, from the rounding of the query. That of the centroid is as large.
	margin := c.query.step * computeRoot(selected.squaredNorm)
	c.lowestScore = min(c.lowestScore, score)
	c.progress.IsUnresolved = score < c.lowestScore+3*margin
	// A large penalty has absorbed the score of the centroid in its rounding error.
	return score - (1-1e-6)*c.ranking.computePenalty(selected, len(c.query.values)) - margin
}

// listPositions converts the step's masks.
func (c *Cursor) listPositions() {
	positions, start := c.positions[:0], 0
	c.ends = c.ends[:0]
	for _, scored := range c.step {
		end := start + len(c.partition.cells[scored.getNumber()].blocks)
		positions = slices.Grow(positions, (end-start)*blockRows)
		count := expandMasks(c.blocks[start:end], c.masks[start:end], positions[len(positions):cap(positions)])
		positions = positions[:len(positions)+count]
		c.ends, start = append(c.ends, len(positions)), end
	}
	c.positions = positions
}

func (c *Cursor) popCell() (scored entry, exists bool) {
	for {
		if len(c.preferred) > 0 {
			scored, exists = c.preferred.Pop(), true
		} else {
			scored, exists = c.ranking.pop(c.partition)
		}
		if !exists || c.markVisited(scored.getNumber()) && c.partition.cells[scored.getNumber()].rowCount > 0 {
			return scored, exists
		}
	}
}

// markVisited reports whether the cell had not been visited.
func (c *Cursor) markVisited(id uint32) bool {
	for int(id/cellsPerWord) >= len(c.visited) {
		c.visited = append(c.visited, 0)
	}
	word, bit := &c.visited[id/cellsPerWord], uint64(1)<<(id%cellsPerWord)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

// PopCandidates fills rows, up to its capacity, with the most promising rows of the last Advance that may be
// within maxDistance.
func (c *Cursor) PopCandidates(rows []uint32, maxDistance float32) []uint32 {
	maxScore := c.computeMaxScore(maxDistance)
	for len(rows) < cap(rows) && len(c.candidates) > 0 && !(c.candidates[0].getScore() > maxScore) {
		rows = append(rows, c.candidates.Pop().getNumber())
	}
	c.partition.rows.Gather(rows, rows)
	return rows
}
