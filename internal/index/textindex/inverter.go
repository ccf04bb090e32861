package textindex

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/bm25"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// An inverter is full at this many postings or documents. That keeps its buffers near 1 MiB, and in the CPU cache.
const maxInverterPostings, maxInverterDocuments = 1 << 14, 1 << 12

// inverter turns the postings of some documents into the lists of one segment.
type inverter struct {
	batch *bm25.Batch
	// postingCounts is indexed by document, and termIDs and listEnds by the batch's term index.
	postingCounts     []int
	termIDs, listEnds []uint32
	// sortedTerms has a term's key in the high half of each element, and its index in the low half.
	sortedTerms []uint64
	bucketEnds  []uint32
	documents   []uint16
	impacts     []uint8
}

func resizeSlice[T any](values []T, length int) []T { return slices.Grow(values[:0], length)[:length] }

func (v *inverter) addDocument(document Document) (number, postingCount int) {
	postingCount = v.batch.AddDocument(document)
	v.postingCounts = append(v.postingCounts, postingCount)
	return len(v.postingCounts) - 1, postingCount
}

func (v *inverter) isFull() bool {
	return len(v.batch.GetPostings()) >= maxInverterPostings || len(v.postingCounts) == maxInverterDocuments
}

// buildSegment empties the inverter, also if it fails.
func (v *inverter) buildSegment(x *Index) (*segment, error) {
	defer func() {
		v.batch.Reset()
		v.postingCounts = v.postingCounts[:0]
	}()
	if segmentCount := x.openSegmentCount.Load(); segmentCount >= maxSegments {
		return nil, fmt.Errorf("%w: the text index has %d segments, and must merge them", memory.ErrExhausted, segmentCount)
	}
	shape := postings.Shape{
		DocumentCount: len(v.postingCounts), ListCount: v.batch.GetTermCount(), PostingCount: len(v.batch.GetPostings()),
	}
	v.termIDs = resizeSlice(v.termIDs, shape.ListCount)
	v.countPostings()
	if err := x.dictionary.AcquireCountedTerms(v.batch.GetTerm, v.termIDs, v.listEnds); err != nil {
		return nil, err
	}
	builder, err := postings.NewBuilder(x.pool, shape)
	if err != nil {
		x.dictionary.ReleaseIDs(v.termIDs, v.listEnds)
		return nil, err
	}
	v.sortTerms()
	v.distributePostings()
	var start uint32
	for _, term := range v.sortedTerms {
		end := v.listEnds[uint32(term)]
		builder.AppendList(v.termIDs[uint32(term)], v.documents[start:end], v.impacts[start:end])
		start = end
	}
	return x.wrapSegment(builder.Finish(), shape.PostingCount), nil
}

// sortTerms distributes the terms by the high bits of their keys, which are nearly uniform, and sorts each bucket.
func (v *inverter) sortTerms() {
	bucketBits := bits.Len(uint(len(v.termIDs)))
	sorted, ends := resizeSlice(v.sortedTerms, len(v.termIDs)), resizeSlice(v.bucketEnds, 1<<bucketBits)
	getBucket := func(key uint32) *uint32 { return &ends[uint64(key)>>(32-bucketBits)] }
	clear(ends)
	for _, id := range v.termIDs {
		*getBucket(postings.ComputeTermKey(id))++
	}
	var start uint32
	for i, count := range ends {
		ends[i], start = start, start+count
	}
	for i, id := range v.termIDs {
		key := postings.ComputeTermKey(id)
		end := getBucket(key)
		sorted[*end], *end = uint64(key)<<32|uint64(i), *end+1
	}
	start = 0
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(sorted[start:end])
		}
		start = end
	}
	v.sortedTerms, v.bucketEnds = sorted, ends
}

// countPostings stores the length of each list in listEnds.
func (v *inverter) countPostings() {
	counts := resizeSlice(v.listEnds, len(v.termIDs))
	clear(counts)
	for _, posting := range v.batch.GetPostings() {
		counts[posting.TermIndex]++
	}
	v.listEnds = counts
}

// distributePostings follows countPostings. It is a counting sort of the postings into the order of sortedTerms.
func (v *inverter) distributePostings() {
	remaining, cursors := v.batch.GetPostings(), v.listEnds
	var start uint32
	for _, term := range v.sortedTerms {
		cursors[uint32(term)], start = start, start+cursors[uint32(term)]
	}
	documents, impacts := resizeSlice(v.documents, len(remaining)), resizeSlice(v.impacts, len(remaining))
	for document, postingCount := range v.postingCounts {
		for _, posting := range remaining[:postingCount] {
			index := cursors[posting.TermIndex]
			documents[index], impacts[index], cursors[posting.TermIndex] = uint16(document), posting.Impact, index+1
		}
		remaining = remaining[postingCount:]
	}
	v.listEnds, v.documents, v.impacts = cursors, documents, impacts
}
