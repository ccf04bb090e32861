package postings

import (
	"sync"
	"unsafe"

	"github.com/lagbound/lagbound/internal/index/textindex/textquery"
)

const (
	// PrefetchLists reads the start of a few lists. The processor's own prefetcher continues from there.
	prefetchedListCount = 4
	prefetchedListBytes = 512
	// MAXSCORE's work grows with the square of the number of optional clauses. Beyond maxLeadCount, all lists are added up.
	maxLeadCount = 32
)

// EstimateEvaluatorBytes bounds the buffers of query for segments of up to documentCount documents, of which one step
// evaluates at most candidateCount.
func EstimateEvaluatorBytes(query textquery.Query, documentCount, candidateCount int) int {
	// candidateBytes includes one for the bitmaps and the allocator's rounding.
	const candidateBytes, alternativeBytes, scoreBytes = 13, 8, 4
	capacity := computeCapacity(min(documentCount, candidateCount))
	size := candidateBytes * capacity
	if query.CountTerms() > len(query.Clauses) || query.Prefix != "" {
		size += alternativeBytes*capacity + scoreBytes*computeCapacity(documentCount)
	}
	if !query.RequiresAll && len(query.Clauses) > maxLeadCount {
		size += scoreBytes * computeCapacity(documentCount)
	}
	return size
}

// termRange locates the terms of an alternative among all terms of the query.
type termRange struct{ start, end int }

// clause is a textquery.Clause.
type clause struct {
	alternatives []termRange
	// bound is the highest possible score in the current segment, and cost estimates the number of matches there.
	bound, cost int
	// onlyTerm is the index of the one term that decides the clause in the current segment, or -1.
	onlyTerm int
}

// Evaluator runs one query on one segment at a time. Its methods take entries, which holds the segment's entry, or
// nil, for each term of the query in order. It is not safe for concurrent use.
type Evaluator struct {
	requiresAll bool
	clauses     []clause
	weights     []int
	termRanges  []termRange

	segment *Segment
	entries []*Entry
	// active has the clauses that can match in segment, cheapest first.
	active       []*clause
	candidates   candidateSet
	passedBitmap Bitmap
	work         int
	// totalScores is the buffer of addAllClauses.
	totalScores []int32

	// The remaining fields serve clauses with several terms. bestScores is zero between two clauses.
	alternativeCandidates candidateSet
	bestScores            []int32
	clauseBitmap          Bitmap
}

var evaluators = sync.Pool{New: func() any { return allocateEvaluator() }}

func allocateEvaluator() *Evaluator {
	empty := candidateSet{listBuffers: new(listBuffers)}
	return &Evaluator{candidates: empty, alternativeCandidates: empty}
}

// NewEvaluator takes a valid query. Close recycles the result.
func NewEvaluator(query textquery.Query) *Evaluator {
	e := evaluators.Get().(*Evaluator)
	e.requiresAll, e.clauses, e.weights, e.termRanges = query.RequiresAll, e.clauses[:0], e.weights[:0], e.termRanges[:0]
	for _, alternatives := range query.Clauses {
		for _, terms := range alternatives {
			e.termRanges = append(e.termRanges, termRange{len(e.weights), len(e.weights) + len(terms)})
			for _, term := range terms {
				e.weights = append(e.weights, term.Weight)
			}
		}
		e.clauses = append(e.clauses, clause{alternatives: e.termRanges[len(e.termRanges)-len(alternatives):]})
	}
	return e
}

// AddAlternative adds one of a single term to the last clause. Its entry follows all others.
func (e *Evaluator) AddAlternative(weight int) {
	e.termRanges, e.weights = append(e.termRanges, termRange{len(e.weights), len(e.weights) + 1}), append(e.weights, weight)
	last := &e.clauses[len(e.clauses)-1]
	last.alternatives = e.termRanges[len(e.termRanges)-len(last.alternatives)-1:]
}

// Close ends the use of the evaluator.
func (e *Evaluator) Close() {
	e.segment, e.entries = nil, nil
	evaluators.Put(e)
}

// TakeWork returns about how many postings the lists had that were evaluated since the last call.
func (e *Evaluator) TakeWork() (postingCount int) {
	postingCount, e.work = e.work, 0
	return postingCount
}

// ComputeBound returns an upper bound of the scores in a segment. It is 0 only if nothing can match.
func (e *Evaluator) ComputeBound(entries []*Entry) (bound int) {
	for i := range e.clauses {
		clauseBound := 0
		for _, terms := range e.clauses[i].alternatives {
			clauseBound = max(clauseBound, e.computeAlternativeBound(entries, terms))
		}
		if clauseBound == 0 && e.requiresAll {
			return 0
		}
		bound += clauseBound
	}
	return bound
}

func (e *Evaluator) computeAlternativeBound(entries []*Entry, terms termRange) (bound int) {
	for term := terms.start; term < terms.end; term++ {
		if entries[term] == nil {
			return 0
		}
		bound += e.weights[term] * int(entries[term].maxImpact)
	}
	return bound
}

// PrefetchLists starts to load lists that an evaluation will soon read.
func (s *Segment) PrefetchLists(entries []*Entry) {
	for _, entry := range entries[:min(len(entries), prefetchedListCount)] {
		if entry != nil && entry.high != singletonFlag {
			prefetchRange(unsafe.Pointer(&s.lists[entry.getOffset()]), prefetchedListBytes)
		}
	}
}

// PrefetchHeaders starts to load the lengths of lists.
func (s *Segment) PrefetchHeaders(entries []*Entry) {
	for _, entry := range entries[:min(len(entries), prefetchedListCount)] {
		if entry != nil && entry.high != singletonFlag {
			prefetchRange(unsafe.Pointer(&s.lists[entry.getOffset()]), 1)
		}
	}
}

// bindSegment makes segment the current one, and returns the sum of the active clauses' bounds.
func (e *Evaluator) bindSegment(segment *Segment, entries []*Entry) (bound int) {
	e.segment, e.entries, e.active = segment, entries, e.active[:0]
	for i := range e.clauses {
		current := &e.clauses[i]
		if e.bindClause(current); current.bound == 0 {
			continue
		}
		bound, e.work = bound+current.bound, e.work+listWork*len(current.alternatives)+current.cost
		e.active = append(e.active, current)
		for j := len(e.active) - 1; j > 0 && e.active[j-1].cost > current.cost; j-- {
			e.active[j-1], e.active[j] = current, e.active[j-1]
		}
	}
	if e.requiresAll && len(e.active) < len(e.clauses) {
		e.active = e.active[:0]
		return 0
	}
	return bound
}

func (e *Evaluator) bindClause(current *clause) {
	current.bound, current.cost = 0, 0
	for _, terms := range current.alternatives {
		bound := e.computeAlternativeBound(e.entries, terms)
		if bound == 0 {
			continue
		}
		current.onlyTerm = -1
		if current.bound == 0 && terms.end == terms.start+1 {
			current.onlyTerm = terms.start
		}
		current.bound = max(current.bound, bound)
		current.cost += e.segment.getListLength(e.entries[terms.start])
	}
}

func (e *Evaluator) decodeList(term int) list { return e.segment.decodeList(e.entries[term]) }

// CandidateSink receives the matches of a segment.
type CandidateSink interface {
	// GetMinScore returns the lowest score that is still of use. It never decreases.
	GetMinScore() int
	// AddCandidates may overwrite its arguments. The documents need not be live.
	AddCandidates(documents, scores []int32)
}

// CollectCandidates passes each match that reaches the sink's minimum score to the sink, once and with its exact score.
//
// It is term-at-a-time MAXSCORE. Each clause in turn leads: it proposes documents, and the later clauses add their
// scores. That ends when the remaining clauses together cannot reach the minimum. A document that also matches an
// earlier lead was either passed on then, or missed the minimum with its whole score and so misses it with a part.
func (e *Evaluator) CollectCandidates(segment *Segment, entries []*Entry, sink CandidateSink) {
	bound := e.bindSegment(segment, entries)
	if !e.requiresAll && len(e.active) > maxLeadCount && bound >= sink.GetMinScore() {
		e.addAllClauses(sink)
		return
	}
	var passed Bitmap
	for leadIndex, lead := range e.active {
		minScore := sink.GetMinScore()
		if bound < minScore {
			return
		}
		bound -= lead.bound
		e.evaluateFromLead(leadIndex, minScore-bound, passed)
		isLastLead := e.requiresAll || bound < max(1, minScore)
		if documents := e.candidates.documents; len(documents) > 0 {
			if !isLastLead {
				if passed == nil {
					passed = e.clearBitmap(&e.passedBitmap)
				}
				addDocuments(passed, documents)
			}
			sink.AddCandidates(documents, e.candidates.scores)
		}
		if isLastLead {
			return
		}
	}
}

// addAllClauses is CollectCandidates without pruning. It reads each list once.
func (e *Evaluator) addAllClauses(sink CandidateSink) {
	totalScores := resizeBuffer(&e.totalScores, len(e.segment.rows))
	clear(totalScores)
	for _, current := range e.active {
		e.selectClause(current, 0)
		for i, document := range e.candidates.documents {
			totalScores[document] += e.candidates.scores[i]
		}
	}
	minScore, count := int32(max(1, sink.GetMinScore())), 0
	for _, score := range totalScores {
		count += toInt(score >= minScore)
	}
	if count == 0 {
		return
	}
	e.candidates.resizeTo(count)
	documents, scores := e.candidates.documents[:0], e.candidates.scores[:0]
	for document, score := range totalScores {
		if score >= minScore {
			documents, scores = append(documents, int32(document)), append(scores, score)
		}
	}
	sink.AddCandidates(documents, scores)
}

// evaluateFromLead takes the minScore that a candidate needs from the lead alone. excluded may be nil.
func (e *Evaluator) evaluateFromLead(leadIndex, minScore int, excluded Bitmap) {
	e.selectClause(e.active[leadIndex], max(0, minScore))
	if excluded != nil {
		e.candidates.retainDocuments(excluded, false)
	}
	for _, later := range e.active[leadIndex+1:] {
		minScore += later.bound
		e.addClause(later, max(0, minScore))
	}
}

// ScoreDocuments returns the matches among the ascending documents, and their scores. The next call overwrites both.
func (e *Evaluator) ScoreDocuments(segment *Segment, entries []*Entry, documents []int32) (matches, scores []int32) {
	if e.bindSegment(segment, entries) == 0 {
		return nil, nil
	}
	e.candidates.assignDocuments(documents)
	for i, current := range e.active {
		e.addClause(current, toInt(i == len(e.active)-1))
	}
	return e.candidates.documents, e.candidates.scores
}

// selectClause replaces the candidates by the clause's matches from minScore, which is at most the clause's bound.
func (e *Evaluator) selectClause(current *clause, minScore int) {
	if current.onlyTerm < 0 {
		e.selectAlternatives(current, minScore)
	} else {
		e.selectTerm(&e.candidates, current.onlyTerm, minScore)
	}
}

func (e *Evaluator) selectTerm(candidates *candidateSet, term, minScore int) {
	source, weight := e.decodeList(term), e.weights[term]
	candidates.selectPostings(&source, (minScore+weight-1)/weight, weight)
}

// addClause adds the clause's score to each candidate, and keeps those that still match and have at least minScore.
func (e *Evaluator) addClause(current *clause, minScore int) {
	absentScore := rejectedScore * toInt(e.requiresAll)
	switch {
	case len(e.candidates.documents) == 0:
	case current.onlyTerm >= 0:
		source := e.decodeList(current.onlyTerm)
		e.candidates.addImpacts(&source, e.weights[current.onlyTerm], minScore, absentScore)
	default:
		e.addAlternatives(current, minScore, absentScore)
	}
}
