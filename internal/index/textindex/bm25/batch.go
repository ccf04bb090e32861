package bm25

import (
	"bytes"
	"hash/maphash"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
)

// MaxDocumentTerms bounds the distinct terms of a document. Further ones are ignored. It is above what the 16 KiB of
// a record's text can hold.
const MaxDocumentTerms = 1 << 15

const minTableSlots = 256

// Posting is a distinct term of a document.
type Posting struct {
	// TermIndex is an argument for Batch.GetTerm.
	TermIndex uint32
	Impact    uint8
}

type batchTerm struct {
	start, end, hash uint32
	// postingEnd is one more than the index of the term's latest posting.
	postingEnd uint32
}

// listElement is a token with an analyzer.Token.ListLength. A list counts as one term toward the length of its field,
// so its elements share one occurrence.
type listElement struct{ frequencyIndex, listLength uint32 }

// Batch analyzes documents into postings, and numbers their distinct terms from 0. The index builds a segment from
// it, and a coordinator scores a record with it. It is not safe for concurrent use.
type Batch struct {
	analyzer *analyzer.Analyzer
	// tokenizer does not stem.
	tokenizer *analyzer.Tokenizer
	fields    []Field
	// hasWordTerms adds postings for the terms of analyzer.AppendWordTerm.
	hasWordTerms bool
	// visitToken is addToken, bound once to avoid an allocation per text.
	visitToken func(analyzer.Token)

	prefix []byte

	seed maphash.Seed
	// slots is a hash table with linear probing. A slot is 0, or one more than an index of terms.
	slots     []uint32
	terms     []batchTerm
	termBytes []byte
	postings  []Posting
	// words is nil until a batch has minCachedPostings.
	words *wordCache
	stem  [analyzer.MaxTermBytes]byte

	// The remaining fields describe the last document. Its postings begin at documentStart.
	documentStart int
	frequencies   []uint64
	// occurrences has an index of frequencies for each token of the current field, other than its listElements.
	occurrences  []uint32
	listElements []listElement
	fieldLength  int
	// completions has an index of frequencies for each token that begins with prefix.
	completions []uint32
	// inflections has the tokens that differ from their terms, if hasWordTerms. stemStates is indexed like frequencies.
	inflections    []inflection
	inflectedBytes []byte
	stemStates     []stemState
}

// NewBatch returns an empty batch for documents that have the given fields.
func NewBatch(textAnalyzer *analyzer.Analyzer, fields []Field) *Batch {
	batch := &Batch{
		analyzer: textAnalyzer, tokenizer: textAnalyzer.RemoveStemming().NewTokenizer(), fields: fields,
		seed: maphash.MakeSeed(), slots: make([]uint32, minTableSlots), hasWordTerms: textAnalyzer.HasWordTerms(),
	}
	batch.visitToken = batch.addToken
	return batch
}

// Reset removes all documents and terms, and keeps the buffers.
func (b *Batch) Reset() {
	// A table that fitted the last batch probably fits the next, and a larger one takes longer to clear.
	if len(b.slots) > minTableSlots && len(b.slots) > 16*len(b.terms) {
		b.slots = b.slots[:len(b.slots)/2]
	}
	if clear(b.slots); b.words != nil {
		b.words.reset()
	}
	b.terms, b.termBytes, b.postings, b.documentStart = b.terms[:0], b.termBytes[:0], b.postings[:0], 0
}

// SelectInitials makes AddDocument skip the word terms and the terms with other first bytes, and leaves the impacts of
// the rest as they are. A nil initials selects all terms.
func (b *Batch) SelectInitials(initials *analyzer.Initials) {
	b.tokenizer.SelectInitials(initials)
	b.hasWordTerms = initials == nil && b.analyzer.HasWordTerms()
}

// AddDocument analyzes one text per field, and returns the number of postings that it appended.
func (b *Batch) AddDocument(texts [][]byte) (postingCount int) {
	b.documentStart, b.frequencies, b.completions = len(b.postings), b.frequencies[:0], b.completions[:0]
	if b.words == nil && len(b.postings) >= minCachedPostings {
		b.words = new(wordCache)
	}
	for i, text := range texts {
		b.occurrences, b.listElements, b.fieldLength = b.occurrences[:0], b.listElements[:0], 0
		b.tokenizer.VisitTokens(text, b.visitToken)
		unitFrequency := b.fields[i].computeUnitFrequency(b.fieldLength + b.tokenizer.GetSkippedCount())
		for _, index := range b.occurrences {
			b.frequencies[index] += unitFrequency
		}
		for _, element := range b.listElements {
			b.frequencies[element.frequencyIndex] += unitFrequency / uint64(element.listLength)
		}
	}
	for i, frequency := range b.frequencies {
		b.postings[b.documentStart+i].Impact = computeImpact(frequency)
	}
	b.addWordTerms()
	return len(b.postings) - b.documentStart
}

// GetPostings returns the postings of all documents, in the order of the documents.
func (b *Batch) GetPostings() []Posting { return b.postings }

// GetTermCount returns the number of distinct terms in all documents.
func (b *Batch) GetTermCount() int { return len(b.terms) }

// GetTerm returns the term at termIndex, which is valid until Reset.
func (b *Batch) GetTerm(termIndex int) []byte {
	return b.termBytes[b.terms[termIndex].start:b.terms[termIndex].end]
}

// GetImpact returns the impact of term in the last document, or 0 if that lacks it.
func (b *Batch) GetImpact(term string) uint8 {
	number := *b.findSlot([]byte(term), uint32(maphash.String(b.seed, term)))
	if number == 0 || int(b.terms[number-1].postingEnd) <= b.documentStart {
		return 0
	}
	return b.postings[b.terms[number-1].postingEnd-1].Impact
}

func (b *Batch) addToken(token analyzer.Token) {
	if len(b.frequencies) == MaxDocumentTerms {
		return
	}
	if token.Kind == analyzer.Primary {
		b.fieldLength++
	}
	termIndex := b.internWord(token.Word)
	term := &b.terms[termIndex]
	if int(term.postingEnd) <= b.documentStart {
		b.postings, b.frequencies = append(b.postings, Posting{TermIndex: termIndex}), append(b.frequencies, 0)
		term.postingEnd = uint32(len(b.postings))
	}
	stemIndex := term.postingEnd - 1 - uint32(b.documentStart)
	if token.ListLength == 0 {
		b.occurrences = append(b.occurrences, stemIndex)
	} else {
		b.listElements = append(b.listElements, listElement{stemIndex, uint32(token.ListLength)})
	}
	if b.hasWordTerms {
		b.recordWord(token.Word, b.termBytes[term.start:term.end], stemIndex)
	}
	if len(b.prefix) > 0 {
		b.recordCompletion(token.Word, b.termBytes[term.start:term.end], stemIndex)
	}
}

// internWord stems a word and looks up its term only once for most batches.
func (b *Batch) internWord(word []byte) (termIndex uint32) {
	entry, isFound := b.words.findEntry(word)
	if isFound {
		return entry.termIndex
	}
	termIndex = b.internTerm(b.analyzer.StemWordInto(word, b.stem[:]))
	if entry != nil {
		entry.termIndex = termIndex
	}
	return termIndex
}

func (b *Batch) internTerm(term []byte) (termIndex uint32) {
	if 2*len(b.terms) >= len(b.slots) {
		b.growTable()
	}
	hash := uint32(maphash.Bytes(b.seed, term))
	slot := b.findSlot(term, hash)
	if *slot == 0 {
		start := len(b.termBytes)
		b.termBytes = append(b.termBytes, term...)
		b.terms = append(b.terms, batchTerm{start: uint32(start), end: uint32(len(b.termBytes)), hash: hash})
		*slot = uint32(len(b.terms))
	}
	return *slot - 1
}

// findSlot returns the slot that has term, or the empty one where it belongs.
func (b *Batch) findSlot(term []byte, hash uint32) *uint32 {
	for index := hash; ; index++ {
		slot := &b.slots[index&uint32(len(b.slots)-1)]
		if *slot == 0 || b.terms[*slot-1].hash == hash && bytes.Equal(b.GetTerm(int(*slot-1)), term) {
			return slot
		}
	}
}

func (b *Batch) growTable() {
	b.slots = append(b.slots[:0], make([]uint32, 2*len(b.slots))...)
	for i, term := range b.terms {
		*b.findSlot(b.GetTerm(i), term.hash) = uint32(i + 1)
	}
}
