package coordinator

import (
	"cmp"
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/vector"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// A record scores 1 / (fusionConstant + rank) in each ranking.
	fusionConstant = 60
	// The rankings have at least minFusionDepth records. While group_by leaves a page short, they grow by
	// fusionDepthFactor, up to maxFusionDepth.
	minFusionDepth, fusionDepthFactor, maxFusionDepth = 100, 4, 1600
)

// fusedSources is indexed like fusedRecord.isRanked.
var fusedSources = [...]rankedSource{textSource{}, vectorIndex: vectorSource{}}

const vectorIndex = 1

// fusedRecord is a record of at least one ranking. It has a heldRecord once it is validated.
type fusedRecord struct {
	hit
	score       float64
	isRanked    [len(fusedSources)]bool
	isValidated bool
}

// collectFusedPage ranks records by reciprocal rank. The rankings hold no records, so that only those of the page need
// memory, and those are read again.
func (r searchRun) collectFusedPage(ctx context.Context, search *request.Search) (searchPage, error) {
	usage := r.memory.getUsage()
	for depth := max(minFusionDepth, search.Cursor.GetDepth()+search.K); ; depth *= fusionDepthFactor {
		isDeepest := depth >= maxFusionDepth
		fused, isTruncated, err := r.fuseRankings(ctx, search, min(depth, maxFusionDepth), isDeepest)
		if err != nil {
			return searchPage{}, err
		}
		selected, err := r.readFusedRecords(ctx, search, fused)
		if err != nil || len(selected) == search.K || !isTruncated || isDeepest {
			return newFusedPage(search, selected), err
		}
		r.memory.restoreUsage(usage)
	}
}

// fuseRankings returns the best depth records of each source, by descending score. isTruncated says that a source may
// have more. With addsPage, each ranking continues with the source's own page, which fills the fused page even if a
// few groups have all the best records.
func (r searchRun) fuseRankings(
	ctx context.Context, search *request.Search, depth int, addsPage bool,
) (fused []*fusedRecord, isTruncated bool, _ error) {
	top := *search
	top.K, top.Cursor, top.IgnoresGroupLimit = depth, nil, true
	windows := []*request.Search{&top, search}
	if !addsPage {
		windows = windows[:1]
	}
	r.holdsOnlyRanks = true
	usage, records := r.memory.getUsage(), map[record.Key]*fusedRecord{}
	for i, source := range fusedSources {
		rankCount := 0
		for _, window := range windows {
			hits, err := source.collectHits(ctx, r, window)
			if err != nil {
				return nil, false, err
			}
			r.memory.restoreUsage(usage)
			isTruncated = isTruncated || len(hits) == window.K
			for _, found := range hits {
				if records[found.Key] == nil {
					records[found.Key] = &fusedRecord{hit: found}
					fused = append(fused, records[found.Key])
				}
				if ranked := records[found.Key]; !ranked.isRanked[i] {
					rankCount++
					ranked.isRanked[i], ranked.score = true, ranked.score+1/float64(fusionConstant+rankCount)
				}
			}
		}
	}
	slices.SortFunc(fused, func(a, b *fusedRecord) int { return cmp.Or(cmp.Compare(b.score, a.score), a.Key.Compare(b.Key)) })
	return fused, isTruncated, r.memory.charge(len(fused) * 2 * candidateBytes)
}

// selectFusedPage returns the first records that neither an earlier page nor the limit of their group excludes.
func selectFusedPage(search *request.Search, fused []*fusedRecord) (selected []*fusedRecord) {
	groupCounts := map[record.Group]int{}
	for _, candidate := range fused {
		group := candidate.group
		isGroupFull := group != record.NoGroup && search.Cursor.GetGroupCount(group)+groupCounts[group] >= search.Grouping.Limit
		if len(selected) < search.K && !isGroupFull && !search.Cursor.Excludes(candidate.Key, group) {
			selected = append(selected, candidate)
			groupCounts[group]++
		}
	}
	return selected
}

// readFusedRecords returns the validated records of the page. One that has left its rankings since they were read is
// replaced by the next.
func (r searchRun) readFusedRecords(
	ctx context.Context, search *request.Search, fused []*fusedRecord,
) ([]*fusedRecord, error) {
	var rankings [len(fusedSources)]ranking
	for i, source := range fusedSources {
		rankings[i] = source.newRanking(r, search)
	}
	for {
		selected := selectFusedPage(search, fused)
		unread := slices.DeleteFunc(slices.Clone(selected), func(candidate *fusedRecord) bool { return candidate.isValidated })
		if len(unread) == 0 {
			return selected, nil
		}
		read := newDistanceRead(search, r.withEmbedding)
		read.assignments = r.assignments
		for _, candidate := range unread {
			read.keys = append(read.keys, candidate.Key)
		}
		err := r.readRecords(ctx, read, func(index int, base record.Record, stored *peerpb.StoredRecord) (err error) {
			candidate := unread[index]
			if candidate.updateRanks(rankings, base, stored) && r.text.matchesFilter(search.TextFilter, &base) {
				candidate.isValidated = true
				candidate.heldRecord, err = r.holdRecord(ctx, base, stored)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		fused = slices.DeleteFunc(fused, func(candidate *fusedRecord) bool {
			return !candidate.isValidated && slices.Contains(unread, candidate)
		})
	}
}

// updateRanks reports whether the current version still belongs in one of its rankings, and takes its rank in the last.
func (f *fusedRecord) updateRanks(rankings [len(fusedSources)]ranking, base record.Record, stored *peerpb.StoredRecord) bool {
	for i, ranking := range rankings {
		current, matches := ranking.rankRecord(f.Key, base, stored)
		if f.isRanked[i] = f.isRanked[i] && matches; f.isRanked[i] {
			f.rank, f.vectorDistance = current, vector.RoundDistance(stored.PreciseDistance)
		}
	}
	return slices.Contains(f.isRanked[:], true)
}

func newFusedPage(search *request.Search, selected []*fusedRecord) searchPage {
	page := searchPage{search: search, distances: make([]*float32, len(selected))}
	for i, fused := range selected {
		page.hits, page.scores = append(page.hits, fused.hit), append(page.scores, fused.score)
		if fused.isRanked[vectorIndex] {
			page.distances[i] = new(fused.vectorDistance)
		}
	}
	return page
}
