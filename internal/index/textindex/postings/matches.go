package postings

// FindMatches adds the matching documents, live or not, to the empty set matches.
func (e *Evaluator) FindMatches(segment *Segment, entries []*Entry, matches Bitmap) {
	if e.bindSegment(segment, entries) == 0 {
		return
	}
	switch matches = matches[:len(segment.live)]; {
	case !e.requiresAll || len(e.active) == 1:
		for _, current := range e.active {
			e.addClauseMatches(current, matches)
		}
	case !usesBitmap(e.active[0].cost, len(matches)):
		e.evaluateFromLead(0, rejectedScore, nil)
		addDocuments(matches, e.candidates.documents)
	default:
		e.addClauseMatches(e.active[0], matches)
		for _, current := range e.active[1:] {
			e.addClauseMatches(current, e.clearBitmap(&e.clauseBitmap))
			kernels.intersectBitmaps(matches, e.clauseBitmap)
		}
	}
}

func (e *Evaluator) addClauseMatches(current *clause, matches Bitmap) {
	for _, terms := range current.alternatives {
		switch {
		case e.computeAlternativeBound(e.entries, terms) == 0:
		case terms.end == terms.start+1:
			source := e.decodeList(terms.start)
			source.addTo(matches, &e.candidates.buffer)
		default:
			e.selectAlternative(terms, 0)
			addDocuments(matches, e.alternativeCandidates.documents)
		}
	}
}

// SampleMatches returns some of the matching documents, live or not, until the next call. selectIndex returns ascending
// indexes for the strata from 0 on, and a match is as likely to be returned as an index is to be selected.
func (e *Evaluator) SampleMatches(segment *Segment, entries []*Entry, selectIndex func(stratum int) int) []int32 {
	if e.bindSegment(segment, entries) == 0 {
		return nil
	}
	if lead := e.active[0]; lead.onlyTerm >= 0 && (e.requiresAll || len(e.active) == 1) {
		source := e.decodeList(lead.onlyTerm)
		e.candidates.selectIndexes(selectIndex, len(source.impacts))
		e.candidates.resolveIndexes(&source)
		for _, later := range e.active[1:] {
			e.addClause(later, 0)
		}
		return e.candidates.documents
	}
	matches := e.clearBitmap(&e.passedBitmap)
	e.FindMatches(segment, entries, matches)
	e.candidates.selectIndexes(selectIndex, len(segment.rows))
	e.candidates.retainDocuments(matches, true)
	return e.candidates.documents
}

// CountLeadPostings returns the number of postings from which CollectCandidates may start.
func (e *Evaluator) CountLeadPostings(segment *Segment, entries []*Entry) (count int) {
	e.bindSegment(segment, entries)
	for _, current := range e.active {
		if count += current.cost; e.requiresAll {
			break
		}
	}
	return count
}

// ListMatches returns the matching documents, live or not, until the next call. It returns false if they may exceed
// maxCount, or if FindMatches is faster.
func (e *Evaluator) ListMatches(segment *Segment, entries []*Entry, maxCount int) (documents []int32, isListed bool) {
	if e.bindSegment(segment, entries) == 0 {
		return nil, true
	}
	if cost := e.active[0].cost; !e.requiresAll && len(e.active) > 1 || cost > maxCount || usesBitmap(cost, len(segment.live)) {
		return nil, false
	}
	e.evaluateFromLead(0, rejectedScore, nil)
	return e.candidates.documents, true
}
