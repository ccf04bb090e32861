package planner

import "math"

// The error model of a scan of cells: it misses about as many if at most toleratedShare of its nearest rows came
// from the second half of its work. minCellWork, in nanoseconds, precedes both halves.
const toleratedShare, minCellWork = 0.06, 130_000

// That test takes findingsPerResult rows per result, and at least minFindings.
const findingsPerResult, minFindings = 4, 32

// CheckedCellCount is the number of cells that CheckCells scans.
const CheckedCellCount = 4

// OutlierRatio times the typical residual of a cell makes a row an outlier. A scan ends with the cells that have one.
// At a lower ratio, most large cells have one by chance. See journal/bugs/W51-dot-search-misses-long-embeddings.md.
const OutlierRatio = 2

// GetWideCellRatio takes the result of IsInGap for the last beam. In a gap, a scan also visits the cells whose typical
// residual is that of an outlier among the scanned rows. See journal/bugs/W118-cells-miss-early-small-clusters.md.
func GetWideCellRatio(isInGap bool) float32 {
	if isInGap {
		return OutlierRatio
	}
	return float32(math.Inf(1))
}

// Finding is a row that a scan of cells has measured, with the work that had been done when it was found.
type Finding struct {
	Distance float32
	Work     float64
}

// CountFindings returns the number of findings that IsCellWorkSufficient needs.
func (s *Search) CountFindings() int { return max(findingsPerResult*s.Limit, minFindings) }

// ComputeMissFactor scales the share of its results that a scan of cells may miss. It falls with the depth of a page,
// which lacks every row that was missed before it.
func (s *Search) ComputeMissFactor() float64 {
	const minPageShare = 0.001
	return min(1, max(minPageShare, 1-s.SkippedShare))
}

// ComputeBoundMissFactor is ComputeMissFactor for the rows that their 1-bit bounds exclude. A longer scan does not find
// those, so a higher effort also widens the bounds.
// A scan of a range must miss next to none.
func (s *Search) ComputeBoundMissFactor(isRange bool) float64 {
	const rangeMissFactor = 1e-4
	if isRange {
		return rangeMissFactor
	}
	effort := max(1, s.getCellEffort())
	return s.ComputeMissFactor() / (effort * effort)
}

// IsCellWorkSufficient reports whether a scan of cells that has Limit results may end. findings are the
// nearest CountFindings rows that it has measured.
func (s *Search) IsCellWorkSufficient(work float64, findings []Finding) bool {
	deadline := (work - s.getCellEffort()*minCellWork) / (1 + max(s.getCellEffort(), min(1, s.getClientEffort())))
	areFewLate := func(sample []Finding) bool {
		lateCount := 0
		for _, finding := range sample {
			if finding.Work > deadline {
				lateCount++
			}
		}
		return float64(lateCount) <= toleratedShare*s.ComputeMissFactor()*float64(len(sample))
	}
	// The results are a small sample. The larger one lacks late rows, which were measured only if they might be results.
	return deadline > 0 && areFewLate(findings[:min(len(findings), s.Limit)]) && areFewLate(findings)
}

// ExceedsCollection reports whether a scan of cells that has done work, and measured codeCount codes, has cost more than
// measuring every match would.
func (s *Search) ExceedsCollection(work float64, codeCount int) bool {
	return work+float64(codeCount)*s.estimateVisit() > s.estimateCollection()
}
