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
