package textindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

// prefixState is the part of a Reader that follows textquery.Query.Prefix.
type prefixState struct {
	prefix string
	weight int
	// listedTerms are alternatives of the last clause by themselves.
	listedTerms map[string]bool
}

func newPrefixState(query textquery.Query) (state prefixState) {
	if query.Prefix == "" || len(query.Clauses) == 0 {
		return state
	}
	state = prefixState{prefix: query.Prefix, weight: query.GetCompletionWeight(), listedTerms: map[string]bool{}}
	for _, alternative := range query.Clauses[len(query.Clauses)-1] {
		if len(alternative) == 1 {
			state.listedTerms[alternative[0].Text] = true
		}
	}
	return state
}

// addNewCompletions extends the query by the completions that the segments after resolvedVersion have, and that it
// lacks. An edit may have replaced a listed one by such a word at any time since the coordinator listed them.
func (r *Reader) addNewCompletions() {
	state := &r.prefix
	if state.prefix == "" {
		return
	}
	isUnchanged := func(current *segment) bool { return current.version <= r.resolvedVersion }
	changed, termCount := slices.DeleteFunc(slices.Clone(r.index.segments), isUnchanged), len(r.terms)
	var checker liveTermChecker
	checker.assignSegments(changed)
	for _, candidate := range r.index.listCandidates(state.prefix, textquery.MaxTerms+maxSkippedCompletions) {
		term := candidate
		if analyzer.IsWordTerm(candidate) {
			word, _ := analyzer.ParseWordTerm(candidate)
			term = r.index.config.Analyzer.StemString(word)
		}
		if state.listedTerms[term] || len(r.terms) == textquery.MaxTerms {
			continue
		}
		r.sliceWork += workPerLookup * len(checker.segments)
		if id, isPresent := r.index.dictionary.FindID(candidate); isPresent && checker.hasLiveDocument(id) {
			r.terms, state.listedTerms[term] = append(r.terms, term), true
			r.evaluator.AddAlternative(state.weight)
		}
	}
	if len(r.terms) == termCount {
		return
	}
	// The changed segments are planned and evaluated again. The others had no such word.
	for i := range r.queued {
		r.queued[i].entries = slices.Concat(r.queued[i].entries, make([]*postings.Entry, len(r.terms)-termCount))
	}
	r.growMatchSets()
	for _, current := range changed {
		r.matchSets[current.slot].release()
	}
}
