package postings

// This file evaluates a clause that has several terms in the current segment. Each alternative raises the elements of
// bestScores for its matches, so the cost is the sum of the lists' lengths, however many alternatives there are.

// selectAlternatives is selectClause for such a clause.
func (e *Evaluator) selectAlternatives(current *clause, minScore int) {
	matches := e.clearBitmap(&e.clauseBitmap)
	for _, terms := range current.alternatives {
		if e.computeAlternativeBound(e.entries, terms) >= max(1, minScore) {
			e.selectAlternative(terms, minScore)
			e.raiseBestScores()
			addDocuments(matches, e.alternativeCandidates.documents)
		}
	}
	documents := e.expandBitmap(matches)
	e.candidates.resizeTo(len(documents))
	for i, document := range documents {
		e.candidates.documents[i], e.candidates.scores[i] = int32(document), e.bestScores[document]
		e.bestScores[document] = 0
	}
}

// addAlternatives adds the clause's score to each candidate that matches it, and absentScore to each other one.
// It keeps those that then have at least minScore.
func (e *Evaluator) addAlternatives(current *clause, minScore, absentScore int) {
	documents, scores := e.candidates.documents, e.candidates.scores
	candidateBitmap := e.clearBitmap(&e.clauseBitmap)
	addDocuments(candidateBitmap, documents)
	for _, terms := range current.alternatives {
		if e.computeAlternativeBound(e.entries, terms) == 0 {
			continue
		}
		if len(documents) < e.segment.getListLength(e.entries[terms.start]) {
			e.alternativeCandidates.assignDocuments(documents)
			e.requireTerms(terms, 0)
		} else {
			e.selectAlternative(terms, 0)
			e.alternativeCandidates.retainDocuments(candidateBitmap, true)
		}
		e.raiseBestScores()
	}
	count := 0
	for i, document := range documents {
		score := int(scores[i]) + absentScore
		if bestScore := e.bestScores[document]; bestScore > 0 {
			score, e.bestScores[document] = int(scores[i]+bestScore), 0
		}
		documents[count], scores[count] = document, int32(score)
		count += toInt(score >= minScore)
	}
	e.candidates.truncateTo(count)
}

// selectAlternative stores the alternative's matches from minScore in alternativeCandidates.
func (e *Evaluator) selectAlternative(terms termRange, minScore int) {
	rest := termRange{terms.start + 1, terms.end}
	e.selectTerm(&e.alternativeCandidates, terms.start, max(0, minScore-e.computeAlternativeBound(e.entries, rest)))
	e.requireTerms(rest, minScore)
}

// requireTerms adds the scores of terms to alternativeCandidates, and keeps those that have all terms and minScore.
func (e *Evaluator) requireTerms(terms termRange, minScore int) {
	for term := terms.start; term < terms.end; term++ {
		source := e.decodeList(term)
		e.alternativeCandidates.addImpacts(&source, e.weights[term], minScore*toInt(term == terms.end-1), rejectedScore)
	}
}

func (e *Evaluator) raiseBestScores() {
	if len(e.bestScores) < len(e.segment.rows) {
		clear(resizeBuffer(&e.bestScores, len(e.segment.rows)))
	}
	for i, document := range e.alternativeCandidates.documents {
		e.bestScores[document] = max(e.bestScores[document], e.alternativeCandidates.scores[i])
	}
}

func (e *Evaluator) expandBitmap(bitmap Bitmap) []uint16 {
	documents := resizeBuffer(&e.candidates.buffer, bitmap.CountIntersection(bitmap))
	if len(documents) > 0 {
		kernels.expandBitmap(documents, bitmap)
	}
	return documents
}

// clearBitmap makes buffer an empty set for the current segment.
func (e *Evaluator) clearBitmap(buffer *Bitmap) Bitmap {
	clear(resizeBuffer(buffer, len(e.segment.live)))
	return *buffer
}
