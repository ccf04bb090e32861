package coordinator

import (
	"context"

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
	message.Scope.Boosts = r.EncodedBoosts
	return routing.NewCall(routing.SearchTextMethod, message, func(response *peerpb.SearchTextResponse) (scanReply, error) {
		if len(response.Keys) != record.KeySize*len(response.Scores) {
			return scanReply{}, newMalformedResponseError("text candidates")
		}
		scores := response.Scores[:min(len(response.Scores), plan.maxLength)]
		reply := scanReply{
			scan: plan, startToken: response.StartToken, profile: response.Profile, candidates: make([]rank, len(scores)),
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

// textSource is the rankedSource of a search's text.
type textSource struct{}

func (textSource) newRanking(run searchRun, search *request.Search) ranking {
	return textRanking{search, run.text}
}

func (textSource) collectHits(ctx context.Context, run searchRun, search *request.Search) ([]hit, error) {
	ranking := textRanking{search, run.text}
	collector := run.newCollector(search, ranking)
	collector.firstBatchSize, collector.firstScanLimit = search.K, search.K+max(4, search.K/8)
	collector.groups = newGroupLimiter(search, ranking, true)
	err := collector.collect(ctx, run.assignments)
	return collector.hits, err
}
