package vectorindex

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/boost"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/index/fieldindex"
	"github.com/lagbound/lagbound/internal/index/rowtable"
	"github.com/lagbound/lagbound/internal/index/vectorindex/planner"
)

const (
	// factorTolerance exceeds the rounding error of a score that a boosted distance holds as a float32.
	factorTolerance = 1e-5
	// boostSampleBytes covers a factorSample and its strata.
	boostSampleBytes = 8 * (4*boost.MaxCount + 2) * factorSampleSize
	// The first tier after that of all rows has about topRowsPerResult matches for each result.
	topRowsPerResult = 12
	// factorNanoseconds is the cost of one boost for a row that is not in the CPU cache.
	factorNanoseconds = 10
	// A round that would take more than maxNeighborCount rows measures its whole tier instead.
	maxNeighborCount = 2 * planner.MaxBeamWidth
)

// boostedSearch finds the best scores in rounds. Each round takes the nearest rows of a factorTier. A row that it
// has not taken is farther, so it needs a higher factor to be a result, which defines the next tier of its stratum.
// journal/boosts.md has the alternatives.
type boostedSearch struct {
	index   *Index
	request *SearchRequest
	scorer  boost.VectorScorer
	results []Candidate
	// groupReader is that of the last round, or nil without a Grouping.
	groupReader *fieldindex.GroupReader
	// minScore is that of the last result, or 0 while there is room for more.
	minScore float64
	// sample and matchCount are from the first round.
	sample     *factorSample
	matchCount int
	// firstEdit is the end of the edit log at the start of the first of roundCount rounds.
	firstEdit  rowtable.EditPosition
	roundCount int
}

// searchWithBoosts is Search for a request with Boosts.
func (x *Index) searchWithBoosts(ctx context.Context, request *SearchRequest) ([]Candidate, error) {
	request.CopyLimit = 0
	b := &boostedSearch{index: x, request: request, scorer: request.Boosts.NewVectorScorer(x.Metric)}
	maxBaseScore, err := b.runRound(ctx, nil, 2*request.Limit)
	if err != nil || maxBaseScore == 0 {
		return b.results, err
	}
	for i, stratum := range b.sample.listStrata() {
		ceiling := stratum.computeMaxFactor()
		if i == 0 {
			ceiling, err = b.searchTopTier(ctx, &stratum, maxBaseScore)
		}
		if err == nil {
			err = b.searchStratum(ctx, &stratum, ceiling, maxBaseScore)
		}
		if err != nil {
			return nil, err
		}
	}
	err = b.offerEditedRows(ctx)
	return b.results, err
}

// offerEditedRows ends a search of several rounds. An edit between two of them can move a row from a tier that has yet
// to be searched into one that has been.
func (b *boostedSearch) offerEditedRows(ctx context.Context) error {
	if b.roundCount == 1 {
		return nil
	}
	if position, err := b.index.rows.GetEditPosition(); err != nil || position == b.firstEdit {
		return err
	}
	s, err := b.beginRound(ctx, new(*b.request), 0)
	if err != nil {
		return err
	}
	defer s.Close()
	hasAllEdits := false
	if err = s.RunSlice(func() { hasAllEdits = s.ConsumeEditsSince(b.firstEdit, s.offerRows) }); err == nil && !hasAllEdits {
		err = s.collectMatches()
	}
	b.results = s.results.Compact()
	return err
}

// beginRound returns a search that has the results so far, and that the caller must close.
func (b *boostedSearch) beginRound(ctx context.Context, request *SearchRequest, neighborCount int) (*search, error) {
	scratchBytes := b.index.estimateSearchBytes(request) + neighborCount*candidateBytes + boostSampleBytes
	reader, err := b.index.rows.OpenReader(ctx, &request.Scope, scratchBytes)
	if err != nil {
		return nil, err
	}
	s := b.index.newSearch(reader, request)
	if err := s.makePlans(); err != nil {
		s.Close()
		return nil, err
	}
	if b.roundCount++; b.roundCount == 1 {
		b.firstEdit = s.GetEditPosition()
	}
	if s.groups != nil {
		if b.groupReader != nil {
			s.groups.Reader.ExtendMaxGroupCount(b.groupReader)
		}
		b.groupReader = s.groups.Reader
	}
	for _, candidate := range b.results {
		s.results.Add(candidate)
	}
	s.results.Compact()
	return s, nil
}

// computeFloor returns the factor that a row needs to be a result, if its base score is at most maxBaseScore.
func (b *boostedSearch) computeFloor(maxBaseScore float64) float64 {
	return b.minScore / maxBaseScore * (1 + factorTolerance)
}

// searchTopTier offers rows with the highest factors, because their scores may exclude most of the others. Every row of
// stratum whose factor exceeds ceiling has then been measured.
func (b *boostedSearch) searchTopTier(
	ctx context.Context, stratum *factorStratum, maxBaseScore float64,
) (ceiling float64, _ error) {
	top := stratum.findQuantile(float64(topRowsPerResult*b.request.Limit) / max(1, stratum.share*float64(b.matchCount)))
	ceiling = stratum.computeMaxFactor()
	if top >= ceiling || stratum.estimateShare(b.computeFloor(maxBaseScore)) <= 4*stratum.estimateShare(top)+minSampledShare {
		return ceiling, nil
	}
	remainingScore, err := b.runRound(ctx, stratum.newTier(top, maxBaseScore), 2*b.request.Limit)
	if remainingScore == 0 {
		ceiling = top
	}
	return ceiling, err
}

// searchStratum offers the rows of stratum that can be results and whose factor is at most ceiling. maxBaseScore bounds
// the rows that have not been offered.
func (b *boostedSearch) searchStratum(ctx context.Context, stratum *factorStratum, ceiling, maxBaseScore float64) error {
	for count := 2 * b.request.Limit; maxBaseScore > 0 && b.computeFloor(maxBaseScore) < ceiling; count *= 2 {
		remainingScore, err := b.runRound(ctx, stratum.newTier(b.computeFloor(maxBaseScore), maxBaseScore), count)
		if err != nil {
			return err
		}
		maxBaseScore = min(maxBaseScore, remainingScore)
	}
	return nil
}

// runRound offers at least the nearest neighborCount matches in tier, or among all rows if that is nil. It returns
// the highest base score of the other matches, which is 0 if none of them can be a result.
func (b *boostedSearch) runRound(ctx context.Context, tier *factorTier, neighborCount int) (maxBaseScore float64, _ error) {
	request := *b.request
	if request.tier = tier; tier != nil {
		tier.requestFilter, request.Filter = request.Filter, intersectFilters(request.Filter, tier.filter)
	}
	if request.Exact || request.IsExhaustive || neighborCount > maxNeighborCount {
		neighborCount = 0
	}
	s, err := b.beginRound(ctx, &request, neighborCount)
	if err != nil {
		return 0, err
	}
	defer s.Close()
	if tier != nil {
		// The conditions of a tier correlate, so the matcher's estimate can be far too low.
		s.plan.MatchCount = max(s.plan.MatchCount, int(tier.sampledShare*float64(b.matchCount)))
	}
	s.plan.ListingNanoseconds += s.plan.MatchCount * len(request.Boosts) * factorNanoseconds
	neighbors, err := s.findUnboostedNeighbors(neighborCount)
	if tier != nil {
		tier.isEvaluatedLater = true
	}
	if err == nil && len(neighbors) > 0 {
		maxBaseScore, err = b.offerNeighbors(s, neighbors, neighborCount)
	} else if err == nil {
		err = s.collectMatches()
	}
	if b.results = s.results.Compact(); s.results.GetLast() != nil {
		b.minScore = s.getMinScore()
	}
	request.Profile.AddWork("boost_rounds", 1)
	s.reportWork()
	return maxBaseScore, err
}

// findUnboostedNeighbors returns the nearest count matches, or none if every match must be measured instead.
func (s *search) findUnboostedNeighbors(count int) ([]Candidate, error) {
	request := *s.request
	request.Limit, request.ExtraLimit, request.Grouping = count, 0, nil
	unboosted := s.index.newSearch(s.Reader, &request)
	unboosted.plan = s.plan
	unboosted.plan.Limit = count
	unboosted.startBounds()
	step := unboosted.plan.PlanFirstStep()
	if count == 0 || step.Method == planner.Collect {
		return nil, nil
	}
	isComplete, err := unboosted.searchApproximately(step)
	if s.work.Add(unboosted.work); !isComplete {
		return nil, err
	}
	s.method = unboosted.method
	return unboosted.results.Compact(), err
}

// offerNeighbors offers the result of findUnboostedNeighbors to s, and returns the result of runRound.
func (b *boostedSearch) offerNeighbors(
	s *search, neighbors []Candidate, neighborCount int,
) (maxBaseScore float64, err error) {
	last := neighbors[len(neighbors)-1]
	if len(neighbors) == neighborCount && last.Distance <= s.boosting.maxDistance {
		maxBaseScore = b.scorer.ComputeBaseScore(vector.ExpandDistance(last.Distance))
	}
	err = s.RunSlice(func() {
		rows := (*s.Rows)[:0]
		for _, neighbor := range neighbors {
			if row := b.index.table.FindRow(neighbor.Key); row != noRow {
				rows = append(rows, row)
			}
		}
		*s.Rows = rows
		s.offerRows(s.Matcher.Filter(rows))
		if b.sample == nil {
			b.sample, b.matchCount = newFactorSample(b.index.table, s.Booster), s.plan.MatchCount
		}
	})
	return maxBaseScore, err
}
