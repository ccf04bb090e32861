package vectorindex

import (
	"context"
	"slices"
	"sync"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

const (
	// minReportedSamples audits precede the first report of the recall.
	minReportedSamples = 20
	// A coordinator asks for more candidates than it needs: about 7 for 5 results.
	auditedResults, auditedCandidates = 5, 7
	// maxAuditedLimit excludes the scans that follow many stale candidates.
	maxAuditedLimit = 2048
	// An audit recognizes up to maxCoarseCandidates codes whose error exceeds the median by coarseMarginRatio.
	maxCoarseCandidates, coarseMarginRatio = 256, 4
)

// RecallStats describes the searches without an Ef.
type RecallStats struct {
	// Recall, if HasRecall is set, is their mean share of what measuring every match finds.
	Recall    float64
	HasRecall bool
	Efforts   planner.Efforts
}

// recallMonitor holds the outcomes of the audits since the index was opened.
type recallMonitor struct {
	mutex       sync.RWMutex
	calibration planner.Calibration
	// served describes the searches at the efforts that applied when they were audited.
	served planner.RecallEstimate
	// efforts is the last choice of calibration, or zero.
	efforts planner.Efforts
}

// GetRecallStats may run on any goroutine.
func (x *Index) GetRecallStats() (stats RecallStats) {
	x.recall.mutex.RLock()
	defer x.recall.mutex.RUnlock()
	stats.Recall, stats.HasRecall = x.recall.served.GetMean(minReportedSamples)
	stats.Efforts = x.recall.calibration.ChooseEfforts()
	return stats
}

// chooseEfforts lets no grouped search have less than the default, because no audit measures those.
func (x *Index) chooseEfforts(request *SearchRequest) planner.Efforts {
	if request.Efforts != (planner.Efforts{}) {
		return request.Efforts
	}
	x.recall.mutex.RLock()
	efforts := x.recall.efforts
	x.recall.mutex.RUnlock()
	if request.Grouping != nil || len(request.Boosts) > 0 {
		return planner.Efforts{Graph: max(1, efforts.Graph), Cells: max(1, efforts.Cells)}
	}
	return efforts
}

// IsAuditable reports whether r is of the kind that AuditSearch measures.
func (r *SearchRequest) IsAuditable() bool {
	return !r.Exact && r.Ef == 0 && r.Grouping == nil && r.SkippedShare == 0 && r.Limit <= maxAuditedLimit &&
		len(r.Boosts) == 0
}

// AuditSearch measures every match of request, and compares the results with those at several efforts. Later searches
// get the lowest efforts that reach planner.TargetRecall. One audit may run at a time.
func (x *Index) AuditSearch(ctx context.Context, request SearchRequest) error {
	var work Work
	request.Work, request.ExtraLimit = &work, 0
	found, err := x.Search(ctx, request)
	if err != nil {
		return err
	}
	expected, m, limit := found, &x.recall, request.Limit
	var trials []planner.Trial
	var coarseKeys map[record.Key]bool
	// A search that has measured every match costs no second scan, and says nothing about the efforts.
	if work.LastMethod != planner.Collect {
		if expected, coarseKeys, err = x.findExpectedCandidates(ctx, request); err != nil {
			return err
		}
		// A coordinator also continues past the coarse codes.
		request.Limit += len(coarseKeys)
		// The scan is long, so this one sees nearly the same rows as it did.
		if found, err = x.Search(ctx, request); err != nil {
			return err
		}
		m.mutex.RLock()
		trials = m.calibration.ListTrials()
		m.mutex.RUnlock()
	}
	expected = expected[:min(len(expected), (limit*auditedResults+auditedCandidates-1)/auditedCandidates)]
	if len(expected) == 0 {
		return nil
	}
	computeRecall := func(found []Candidate) float64 {
		found = slices.DeleteFunc(slices.Clone(found), func(candidate Candidate) bool { return coarseKeys[candidate.Key] })
		return float64(CountFound(found, expected)) / float64(len(expected))
	}
	m.update(func() { m.served.AddSample(computeRecall(found)) })
	for _, trial := range trials {
		request.Efforts = trial.Efforts
		if found, err = x.Search(ctx, request); err != nil {
			return err
		}
		m.update(func() { m.calibration.AddOutcome(trial, work.LastMethod, computeRecall(found)) })
	}
	return nil
}

// findExpectedCandidates measures every match of request. It returns the keys of the coarse 4-bit codes separately,
// if they precede a result. Their lower bounds precede those of far nearer rows, and so cannot show a miss.
func (x *Index) findExpectedCandidates(
	ctx context.Context, request SearchRequest,
) (expected []Candidate, coarseKeys map[record.Key]bool, _ error) {
	limit, hasBounds := request.Limit, x.HasBoundDistances()
	if request.IsExhaustive = true; hasBounds {
		request.Limit += 2 * maxCoarseCandidates
	}
	candidates, err := x.Search(ctx, request)
	if err != nil || !hasBounds || len(candidates) == 0 {
		return candidates, nil, err
	}
	margins, err := x.listErrorMargins(request.Embedding, candidates)
	if err != nil {
		return nil, nil, err
	}
	maxMargin := coarseMarginRatio * slices.Sorted(slices.Values(margins))[len(margins)/2]
	coarseKeys = map[record.Key]bool{}
	for i := 0; i < len(candidates) && len(expected) < limit; i++ {
		if margins[i] > maxMargin {
			coarseKeys[candidates[i].Key] = true
		} else {
			expected = append(expected, candidates[i])
		}
	}
	return expected, coarseKeys, nil
}

func (m *recallMonitor) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
	m.efforts = m.calibration.ChooseEfforts()
}

// CountFound returns how many of the first len(expected) candidates of found are as near as the last of expected.
func CountFound(found, expected []Candidate) (count int) {
	for _, candidate := range found[:min(len(found), len(expected))] {
		if candidate.Distance <= expected[len(expected)-1].Distance {
			count++
		}
	}
	return count
}
