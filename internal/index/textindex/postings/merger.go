package postings

import (
	"math/bits"
	"slices"
)

// MaxMergeSources is the most segments that one Merger combines.
const MaxMergeSources = 64

// listWork is the cost of reading a list besides its postings, in postings.
const listWork = 16

// maxDroppedTerms bounds DroppedPostings to 512 KiB of the Go heap.
const maxDroppedTerms = 1 << 16

type mergeSource struct {
	segment    *Segment
	entryIndex int
	// newDocuments has each document's number in the result, or noDocument.
	newDocuments []uint16
}

// Merger copies the live documents of several segments into a new one, in their order. It works in steps, between and
// during which the sources' rows may change.
type Merger struct {
	builder *Builder
	sources []mergeSource
	// keys has the key of each source's next entry.
	keys                []uint32
	documents, expanded []uint16
	impacts             []uint8
	dropped             DroppedPostings
}

// DroppedPostings counts, for each term that has any, the postings of the sources that a merge has omitted.
type DroppedPostings struct {
	TermIDs, Counts []uint32
	// IsTruncated says that there were over maxDroppedTerms.
	IsTruncated bool
}

func (d *DroppedPostings) addTerm(termID uint32, count int) {
	if d.IsTruncated = len(d.TermIDs) == maxDroppedTerms; !d.IsTruncated {
		d.TermIDs, d.Counts = append(d.TermIDs, termID), append(d.Counts, uint32(count))
	}
}

// NewMerger selects the documents that are live now, so it must exclude SetRow. shape must cover them.
// It cannot return memory.ErrExhausted if shape fits the pool's spare bytes and no other merge holds them.
func NewMerger(pool *Pool, segments []*Segment, shape Shape) (*Merger, error) {
	builder, err := newBuilder(pool, shape, true)
	if err != nil {
		return nil, err
	}
	merger := &Merger{builder: builder}
	documentCount := 0
	for _, segment := range segments {
		newDocuments := make([]uint16, len(segment.rows))
		for document, row := range segment.rows {
			newDocuments[document] = noDocument
			if row != NoRow {
				newDocuments[document] = uint16(documentCount)
				documentCount++
			}
		}
		merger.sources = append(merger.sources, mergeSource{segment: segment, newDocuments: newDocuments})
		merger.keys = append(merger.keys, segment.entries[0].key)
	}
	merger.documents, merger.impacts = make([]uint16, documentCount+1), make([]uint8, documentCount+1)
	return merger, nil
}

// MergeLists reads about postingCount postings, and reports whether all lists are merged.
func (m *Merger) MergeLists(postingCount int) (isDone bool) {
	for postingCount > 0 {
		key := slices.Min(m.keys)
		if key == endKey {
			return true
		}
		postingCount -= m.mergeTerm(key)
	}
	return false
}

func (m *Merger) mergeTerm(key uint32) (work int) {
	var sourceMask uint64
	for i, sourceKey := range m.keys {
		sourceMask |= uint64(toInt(sourceKey == key)) << (i % MaxMergeSources)
	}
	var entry *Entry
	count, sourceCount := 0, 0
	for ; sourceMask != 0; sourceMask &= sourceMask - 1 {
		i := bits.TrailingZeros64(sourceMask)
		source := &m.sources[i]
		entry = &source.segment.entries[source.entryIndex]
		documents, impacts := source.segment.ReadPostings(entry, &m.expanded)
		count += renumberPostings(m.documents[count:], m.impacts[count:], documents, impacts, source.newDocuments)
		work, sourceCount = work+listWork+len(documents), sourceCount+len(documents)
		source.entryIndex++
		m.keys[i] = source.segment.entries[source.entryIndex].key
	}
	if count > 0 {
		m.builder.AppendList(entry.GetTermID(), m.documents[:count], m.impacts[:count])
	}
	if count < sourceCount {
		m.dropped.addTerm(entry.GetTermID(), sourceCount-count)
	}
	return work
}

// GetDroppedPostings follows the last MergeLists.
func (m *Merger) GetDroppedPostings() DroppedPostings { return m.dropped }

// renumberPostings stores each posting unconditionally, to avoid a branch, so the outputs need one spare element.
func renumberPostings(outputDocuments []uint16, outputImpacts []uint8,
	documents []uint16, impacts []uint8, newDocuments []uint16,
) (count int) {
	impacts, outputImpacts = impacts[:len(documents)], outputImpacts[:len(outputDocuments)]
	for i, document := range documents {
		newDocument := newDocuments[document]
		outputDocuments[count], outputImpacts[count] = newDocument, impacts[i]
		count += toInt(newDocument != noDocument)
	}
	return count
}

// Finish follows the last MergeLists, and returns a segment in which no document is live until CopyRows.
func (m *Merger) Finish() *Segment { return m.builder.Finish() }

// CopyRows gives the documents of merged their present rows, which applies the deletes and moves since NewMerger.
// It must exclude SetRow.
func (m *Merger) CopyRows(merged *Segment) {
	for _, source := range m.sources {
		for document, newDocument := range source.newDocuments {
			if newDocument != noDocument {
				merged.SetRow(int(newDocument), source.segment.rows[document])
			}
		}
	}
}

// Abort releases the memory of an unfinished merge.
func (m *Merger) Abort() { m.builder.region.close() }
