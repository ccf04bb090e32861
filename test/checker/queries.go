package checker

import (
	"fmt"
	"iter"
	"math"
	"time"
)

// distanceTolerance covers the rounding of a float32 distance.
const distanceTolerance = 1e-4

// queryCheck checks the successful pages of one query. checkKey has already checked
// that each returned record was current.
type queryCheck struct {
	*analysis
	query *Query
	pages []Page
	// Changes acknowledged before coveredUntil must be reflected.
	coveredUntil, start, end time.Duration
	// coverage is the promise that an omitted record breaks.
	coverage Promise
	missing  missingShards
	// search is set for a page of a search.
	search *searchProgress
}

func (a *analysis) checkQuery(query *Query) {
	pages := query.Pages
	if query.GetLastPage().Code != "" {
		pages = pages[:len(pages)-1]
	}
	if len(pages) == 0 {
		return
	}
	if query.Kind == Count || query.HasSummary {
		a.checkSummaries(query, pages)
	}
	switch query.Kind {
	case Search:
		a.checkSearch(query, pages)
	case FieldQuery:
		c := a.newQueryCheck(query, pages)
		c.checkCoverage(c.checkRecords())
	}
}

// newQueryCheck also checks missing_shards.
func (a *analysis) newQueryCheck(query *Query, pages []Page) *queryCheck {
	c := &queryCheck{analysis: a, query: query, pages: pages, start: pages[0].Start, end: pages[len(pages)-1].End, coverage: P2}
	if c.coveredUntil = c.start; !query.IsStrong {
		c.coveredUntil -= a.history.LagBound
	}
	if state := a.history.Convergence; state != nil && c.start >= state.Start {
		c.coverage = P5
	}
	for i := range pages {
		c.addMissingShards(&pages[i])
		if len(pages[i].MissingShards)+len(pages[i].MissingRanges) > 0 && !query.AllowsPartial {
			c.reportQuery(P2, "missing_shards or missing_ranges is not empty without allow_partial")
		}
	}
	return c
}

func (c *queryCheck) reportQuery(promise Promise, format string, arguments ...any) {
	c.report(promise, "%s at node %s in [%s, %s]: %s",
		formatJSON(c.query.QueryRequest), c.pages[0].Node, c.start, c.end, fmt.Sprintf(format, arguments...))
}

func (c *queryCheck) matches(id string, content *Content) bool {
	return c.query.Filter.Matches(id, content) && c.query.Text.matches(content) &&
		(!c.query.isVectorSearch() || content.Embedding != 0 && id != c.query.LikeID)
}

// computeRank returns a number that rises along the result, for content that matches.
func (c *queryCheck) computeRank(id string, content *Content) float64 {
	factor, maxFactor := c.query.computeFactors(id, content)
	switch {
	case c.query.Text != nil:
		return c.query.Text.computeRank(content) * factor / maxFactor
	case c.query.Boosts != nil:
		return (c.distances.Compute(c.query.Embedding, content.Embedding)/2 - 1) * factor / maxFactor
	case c.query.Order != nil:
		return computeOrderRank(c.query.Order, content)
	case c.query.Kind == Search:
		return c.distances.Compute(c.query.Embedding, content.Embedding)
	case !c.query.OrderByPrice:
		return 0
	case content.Price == 0:
		return math.MaxFloat64
	case c.query.IsDescending:
		return -float64(content.Price)
	default:
		return float64(content.Price)
	}
}

func (c *queryCheck) checkCount() {
	required, maximum := requiredCounts{}, 0
	for _, cohort := range c.cohorts {
		matches := func(content *Content) bool { return c.matches(cohort.id, content) }
		if cohort.mayHold(c.start, c.end, matches) {
			maximum += len(cohort.members)
			if cohort.alwaysHolds(c.coveredUntil, c.end, matches) {
				c.addRequired(required, cohort.members)
			}
		}
	}
	minimum := c.sumRequired(required)
	if count := c.pages[0].Count; count < minimum {
		c.reportQuery(c.coverage, "the count is %d, but %d records matched throughout", count, minimum)
	} else if count > maximum {
		c.reportQuery(P3, "the count is %d, but at most %d current records matched", count, maximum)
	}
}

// checkRecords checks the filter, order and paging. It returns the ids in the
// result, and the rank of the last record.
func (c *queryCheck) checkRecords() (pageIndexes map[string]int, lastRank float64) {
	pageIndexes, lastRank = map[string]int{}, math.Inf(-1)
	for pageIndex, page := range c.pages {
		if len(page.Records) > c.query.Limit || page.HasCursor && len(page.Records) < c.query.Limit {
			c.reportQuery(P3, "page %d has %d records, and next_cursor present is %t", pageIndex, len(page.Records), page.HasCursor)
		}
		for _, record := range page.Records {
			if previous, isRepeated := pageIndexes[record.ID]; isRepeated &&
				(previous == pageIndex || c.keys[record.ID].isUnchanged(c.start, c.end)) {
				c.reportQuery(P3, "id %q is on page %d and again on page %d", record.ID, previous, pageIndex)
			}
			pageIndexes[record.ID] = pageIndex
			if !c.matches(record.ID, &record.Content) {
				c.reportQuery(P3, "record %s does not match", formatJSON(record))
				continue
			}
			rank := c.computeRank(record.ID, &record.Content)
			if c.query.isVectorSearch() {
				c.checkVectorRecord(&record)
			}
			if rank < lastRank-distanceTolerance {
				c.reportQuery(P3, "record %s with rank %g follows rank %g", formatJSON(record), rank, lastRank)
			}
			lastRank = rank
		}
	}
	return pageIndexes, lastRank
}

// selectCandidates returns at least the ids that checkCoverage requires.
func (c *queryCheck) selectCandidates(isTruncated bool, lastRank float64) iter.Seq[*keyHistory] {
	unitVector, isSearch := c.query.Embedding.generateUnitVector(), c.query.isVectorSearch()
	return func(yield func(*keyHistory) bool) {
		for _, cohort := range c.cohorts {
			members := cohort.members
			if len(members) > 1 && !cohort.alwaysHolds(c.coveredUntil, c.end, func(content *Content) bool {
				return c.matches(cohort.id, content) && (isSearch || !isTruncated || c.computeRank(cohort.id, content) < lastRank)
			}) {
				continue
			}
			if isSearch && isTruncated && c.query.Boosts == nil {
				members = cohort.selectNearMembers(unitVector, lastRank)
			}
			for _, member := range members {
				if !yield(member) {
					return
				}
			}
		}
	}
}

// checkCoverage requires each record that matched in all its possible states, and
// ranked before the end of the result in all of them.
func (c *queryCheck) checkCoverage(returned map[string]int, lastRank float64) {
	last := c.pages[len(c.pages)-1]
	isTruncated := last.HasCursor || c.query.Kind == Search && len(last.Records) >= c.query.Limit
	if isTruncated && !c.query.hasExactOrder() {
		return
	}
	incompleteRanges := map[uint64]bool{}
	for key := range c.selectCandidates(isTruncated, lastRank) {
		isRequired := func(content *Content) bool {
			return c.matches(key.id, content) && (!isTruncated || c.computeRank(key.id, content) < lastRank-distanceTolerance) &&
				c.hasRoomFor(key.id, content)
		}
		if c.missing.contains(key) || !key.alwaysHolds(c.coveredUntil, c.end, isRequired) {
			continue
		}
		// A record that changes between pages may move behind the cursor.
		if _, isReturned := returned[key.id]; !isReturned && (len(c.pages) == 1 || key.isUnchanged(c.start, c.end)) {
			incompleteRanges[c.getRangeIndex(key)] = true
			if !incompleteRanges[0] && len(incompleteRanges) <= len(c.missing.unknownIDs) {
				continue
			}
			var states []Content
			key.visitStates(c.coveredUntil, c.end, func(state *possibleState) bool {
				states = append(states, state.content)
				return true
			})
			c.reportQuery(c.coverage, "%d records on %d pages, ending at rank %g, omit id %q, which was one of %s since %s",
				len(returned), len(c.pages), lastRank, key.id, formatJSON(states), c.coveredUntil)
			return
		}
	}
}
