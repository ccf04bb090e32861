package bm25

import (
	"bytes"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// inflection is a token that differs from its stem.
type inflection struct {
	// end is the offset behind its word in Batch.inflectedBytes, and stemIndex an index of Batch.stemStates.
	end, stemIndex uint32
}

// stemState describes one stem of a document.
type stemState struct {
	hasBaseWord bool
	// replacingWord is nil until the stem has a replacing word term.
	replacingWord []byte
}

// recordWord collects what addWordTerms needs to know about a token.
func (b *Batch) recordWord(word, stem []byte, stemIndex uint32) {
	if int(stemIndex) == len(b.stemStates) {
		b.stemStates = append(b.stemStates, stemState{})
	}
	if bytes.Equal(word, stem) {
		b.stemStates[stemIndex].hasBaseWord = true
		return
	}
	b.inflectedBytes = append(b.inflectedBytes, word...)
	b.inflections = append(b.inflections, inflection{uint32(len(b.inflectedBytes)), stemIndex})
}

// addWordTerms appends the postings of the last document's word terms, as analyzer.WordMarker defines them.
func (b *Batch) addWordTerms() {
	var start uint32
	for _, token := range b.inflections {
		word, state := b.inflectedBytes[start:token.end], &b.stemStates[token.stemIndex]
		if start = token.end; bytes.Equal(word, state.replacingWord) || len(b.postings)-b.documentStart == MaxDocumentTerms {
			continue
		}
		isReplacing := !state.hasBaseWord && state.replacingWord == nil
		if isReplacing {
			state.replacingWord = word
		}
		termIndex := b.internTerm(analyzer.AppendWordTerm(b.stem[:0], word, isReplacing))
		if term := &b.terms[termIndex]; int(term.postingEnd) <= b.documentStart {
			b.postings = append(b.postings, Posting{TermIndex: termIndex, Impact: 1})
			term.postingEnd = uint32(len(b.postings))
		}
	}
	b.inflections, b.inflectedBytes, b.stemStates = b.inflections[:0], b.inflectedBytes[:0], b.stemStates[:0]
}
