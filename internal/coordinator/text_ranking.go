package coordinator

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// textRanking ranks records by the score of a resolved text query. The distance of a rank is the negated score.
type textRanking struct {
	*request.Search
	// text is used only by rankRecord, which no call runs.
	text *textSession
}

func (r textRanking) newScanCall(ranges []record.Range, plan scan) routing.Call[scanReply] {
	message := &peerpb.SearchTextRequest{
		Scope: newScope(&r.Selection, ranges), Text: r.Text.Resolution.Message,
		Limit: uint32(plan.limit), Grouping: newGrouping(r.Search, false, plan),
	}
	message.Scope.Boosts, message.Scope.Attachment = r.EncodedBoosts, plan.attachment
	return routing.NewCall(routing.SearchTextMethod, message, func(response *peerpb.SearchTextResponse) (scanReply, error) {
		if len(response.Keys) != record.KeySize*len(response.Scores) {
			return scanReply{}, newMalformedResponseError("text candidates")
		}
		scores := response.Scores[:min(len(response.Scores), plan.maxLength)]
		reply := scanReply{
			scan: plan, startToken: response.StartToken, profile: response.Profile, candidates: make([]rank, len(scores)),
			start: response.Start, records: response.Records,
		}
		for i, score := range scores {
			reply.candidates[i].Key, reply.candidates[i].distance = record.Key(response.Keys[i*record.KeySize:]), -score
		}
		err := reply.assignGroups(message.Grouping, response.Groups[:min(len(response.Groups), plan.maxLength)])
		return reply, err
	})
}

func (r textRanking) compareRanks(a, b rank) int { return compareDistances(a, b) }

func (r textRanking) rankRecord(key record.Key, base record.Record, _ *peerpb.StoredRecord) (rank, bool) {
	if r.IsExample(key) || !r.Filter.Matches(key, &base) {
		return rank{}, false
	}
	score := float64(r.text.scoreRecord(r.Text, &base)) * r.Boosts.ComputeFactor(key, &base)
	current := rank{Position: record.Position{Key: key}, distance: -score, group: r.Grouping.FindGroup(base.Fields)}
	return current, score > 0
}

// isResultFinal needs no margin, because a candidate's score is exact for the text that its index has.
func (r textRanking) isResultFinal(last, frontier rank, _ readProgress) (bool, error) {
	return compareDistances(last, frontier) <= 0, nil
}

// mayMisorder implements groupRanking.
func (r textRanking) mayMisorder(_, _ rank, _ *distanceErrors) bool { return false }

// newTextCollector returns the collector for the resolved text of search.
func (r searchRun) newTextCollector(search *request.Search) *collector {
	ranking := textRanking{search, r.text}
	collector := r.newCollector(search, ranking)
	collector.firstBatchSize, collector.firstScanLimit = search.K, search.K+max(4, search.K/8)
	collector.groups = newGroupLimiter(search, ranking, true)
	return collector
}

func (r searchRun) collectTextHits(ctx context.Context, search *request.Search) ([]hit, error) {
	collector := r.newTextCollector(search)
	err := collector.collect(ctx, r.assignments)
	return collector.hits, err
}

// textScanSummary is what the vector scans of a hybrid search need to know of its text scans. It is immutable.
type textScanSummary struct {
	text     *peerpb.TextQuery
	limit    int
	minScore float64
	// The scan of ranges[i] began at starts[i].
	ranges [][]record.Range
	starts []*peerpb.EditPosition
}

// summarizeTextScans takes a collector that has finished search.
func summarizeTextScans(search *request.Search, finished *collector) *textScanSummary {
	summary := &textScanSummary{text: search.Text.Resolution.Message, limit: search.Cursor.GetDepth() + search.K}
	if len(finished.hits) == search.K {
		summary.minScore = -finished.hits[search.K-1].distance
	}
	for i := range finished.sources {
		summary.ranges = append(summary.ranges, finished.sources[i].Ranges)
		summary.starts = append(summary.starts, finished.sources[i].start)
	}
	return summary
}

// newMessage describes the text ranking to a vector scan of ranges. It returns nil if s is nil.
func (s *textScanSummary) newMessage(ranges []record.Range) *peerpb.TextRanking {
	if s == nil {
		return nil
	}
	message := &peerpb.TextRanking{Text: s.text, Limit: uint32(s.limit), MinScore: s.minScore}
	for i, scanned := range s.ranges {
		isOutside := func(keyRange record.Range) bool {
			return !slices.ContainsFunc(scanned, func(other record.Range) bool { return other.Covers(keyRange) })
		}
		if !slices.ContainsFunc(ranges, isOutside) {
			message.Start = s.starts[i]
		}
	}
	return message
}
