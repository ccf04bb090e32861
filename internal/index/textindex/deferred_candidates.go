package textindex

import "math/bits"

// wordsPerRescoring of deferredCandidates are scored together, which bounds the memory of their scores.
const wordsPerRescoring = 64

// deferredCandidates holds the documents of the current segment that a search offers in later slices.
type deferredCandidates struct {
	// words is nil if there are none. Those before nextWord have been moved to documents.
	words    *bitmapWords
	nextWord int
	// documents and scores are buffers of the evaluator, which nothing else uses until they are empty.
	documents, scores []int32
}

func (d *deferredCandidates) addDocuments(documents []int32) {
	if d.words == nil {
		d.words = bitmaps.Get().(*bitmapWords)
		clear(d.words[:])
	}
	for _, document := range documents {
		d.words[document/64] |= 1 << (document % 64)
	}
}

// appendNextDocuments appends the documents of the next wordsPerRescoring words.
func (d *deferredCandidates) appendNextDocuments(documents []int32) []int32 {
	for end := min(d.nextWord+wordsPerRescoring, len(d.words)); d.nextWord < end; d.nextWord++ {
		for word := d.words[d.nextWord]; word != 0; word &= word - 1 {
			documents = append(documents, int32(64*d.nextWord+bits.TrailingZeros64(word)))
		}
	}
	return documents
}

func (d *deferredCandidates) release() {
	if d.words != nil {
		bitmaps.Put(d.words)
		*d = deferredCandidates{}
	}
}

// offerDeferred is a segmentVisitor.resume.
func (s *search) offerDeferred() (isDone bool) {
	d := &s.deferred
	switch {
	case len(d.documents) > 0:
		d.documents, d.scores = s.offerCandidates(d.documents, d.scores)
	case d.words == nil || d.nextWord == len(d.words):
		return true
	default:
		if s.leadDocuments = d.appendNextDocuments(s.leadDocuments[:0]); len(s.leadDocuments) > 0 {
			// The query may have gained a completion since the visit.
			for _, current := range s.reader.planSegments(s.current) {
				d.documents, d.scores = s.reader.evaluator.ScoreDocuments(current.Segment, current.entries, s.leadDocuments)
			}
		}
	}
	return false
}
