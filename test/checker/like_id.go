package checker

import (
	"slices"
	"strings"
)

// listExampleEmbeddings returns the embeddings that the record id can have had during call.
func (a *analysis) listExampleEmbeddings(id string, call Call) (embeddings []Embedding) {
	a.keys[id].visitStates(call.Start, call.End, func(state *possibleState) bool {
		if state.exists && !slices.Contains(embeddings, state.content.Embedding) {
			embeddings = append(embeddings, state.content.Embedding)
		}
		return true
	})
	return embeddings
}

// checkExampleRefusal reports whether query was refused for the state of its like_id, and checks that state.
func (a *analysis) checkExampleRefusal(query *Query) (isRefusal bool) {
	if query.LikeID == "" || query.KeepsExample && len(query.Pages) > 1 {
		return false
	}
	var isPossible bool
	call := query.GetLastPage().Call
	switch {
	case call.Code == NotFound:
		isPossible = !a.keys[query.LikeID].alwaysHolds(call.Start, call.End, func(*Content) bool { return true })
	case call.Code == InvalidArgument && strings.Contains(call.Message, "without an embedding"):
		isPossible = slices.Contains(a.listExampleEmbeddings(query.LikeID, call), 0)
	default:
		return false
	}
	if !isPossible {
		a.report(P3, "like_id %q was refused for a state that it did not have: %+v", query.LikeID, call)
	}
	return true
}

// checkExamplePage requires that a page is right for one embedding that its like_id had during the call of the first
// page. Without KeepsExample, it may also be one during the page's own call.
func (c *queryCheck) checkExamplePage() {
	var fewest []Violation
	embeddings := c.listExampleEmbeddings(c.query.LikeID, c.query.Pages[0].Call)
	if !c.query.KeepsExample {
		embeddings = append(embeddings, c.listExampleEmbeddings(c.query.LikeID, c.pages[0].Call)...)
	}
	for _, embedding := range slices.Compact(embeddings) {
		if embedding == 0 {
			continue
		}
		trial, query := *c, *c.query
		trial.analysis, trial.query, query.Embedding = c.copyWithoutViolations(), &query, embedding
		// A wrong embedding nearly always fails checkRecords, which costs far less than checkCoverage.
		if returned, lastRank := trial.checkRecords(); len(trial.violations) == 0 {
			trial.checkCoverage(returned, lastRank)
		}
		if len(trial.violations) == 0 {
			return
		}
		if fewest == nil || len(trial.violations) < len(fewest) {
			fewest = trial.violations
		}
	}
	if fewest == nil {
		c.reportQuery(P3, "the search succeeded, although like_id was absent or had no embedding")
	}
	c.addViolations(fewest)
}
