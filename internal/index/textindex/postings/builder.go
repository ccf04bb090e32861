package postings

import (
	"github.com/lagbound/lagbound/internal/base/invariant"
)

// Shape holds upper bounds of a segment's lists and postings, and the exact number of its documents.
type Shape struct{ DocumentCount, ListCount, PostingCount int }

// Add returns the shape of a merge of both segments.
func (s Shape) Add(other Shape) Shape {
	return Shape{s.DocumentCount + other.DocumentCount, s.ListCount + other.ListCount, s.PostingCount + other.PostingCount}
}

// EstimateBytes returns the memory that building the segment needs, which is at least its final size.
func (s Shape) EstimateBytes() int { return s.getMaxLayout().getEndOffset() + paddingBytes }

// getMaxLayout allows each posting 3 bytes, and each list its header and a byte of padding.
func (s Shape) getMaxLayout() layout {
	listCount := min(s.ListCount, s.PostingCount)
	return layout{s.DocumentCount, 3*s.PostingCount + (listHeaderBytes+1)*listCount, listCount}
}

// Builder writes a segment directly into its final mapping.
type Builder struct {
	region *region
	layout layout
	// lists is behind the largest possible directory, until Finish moves it behind the actual one.
	lists   []byte
	entries []Entry
}

// NewBuilder reserves the memory for shape, or returns memory.ErrExhausted. Finish must follow.
func NewBuilder(pool *Pool, shape Shape) (*Builder, error) { return newBuilder(pool, shape, false) }

func newBuilder(pool *Pool, shape Shape, mayUseSpare bool) (*Builder, error) {
	if shape.DocumentCount > MaxDocuments || shape.EstimateBytes() > MaxSegmentBytes {
		invariant.Failf("segment shape %+v exceeds %d documents or %d bytes", shape, MaxDocuments, MaxSegmentBytes)
	}
	region, err := pool.mapRegion(shape.EstimateBytes(), mayUseSpare)
	if err != nil {
		return nil, err
	}
	data, maxLayout := region.array.Items, shape.getMaxLayout()
	return &Builder{
		region:  region,
		layout:  layout{documentCount: shape.DocumentCount},
		lists:   data[maxLayout.getListsOffset():maxLayout.getEndOffset()],
		entries: viewAs[Entry](data, maxLayout.getEntriesOffset(), maxLayout.listCount),
	}, nil
}

// AppendList adds a term's ascending documents and their positive impacts. Calls must ascend by ComputeTermKey.
func (b *Builder) AppendList(termID uint32, documents []uint16, impacts []uint8) {
	entry := Entry{key: ComputeTermKey(termID), low: documents[0], high: singletonFlag, maxImpact: findMaxImpact(impacts)}
	if offset := b.layout.listBytes; len(documents) > 1 {
		entry.low, entry.high = uint16(offset/2), uint8(offset/2>>16)
		b.layout.listBytes += encodeList(b.lists[offset:], documents, impacts, countBitmapWords(b.layout.documentCount))
		if b.layout.listBytes > len(b.lists) {
			invariant.Failf("lists take %d bytes, but their shape allows %d", b.layout.listBytes, len(b.lists))
		}
	}
	b.entries[b.layout.listCount] = entry
	b.layout.listCount++
}

// findMaxImpact is faster than slices.Max, because its branch is rarely taken and leaves no chain of dependencies.
func findMaxImpact(impacts []uint8) (maxImpact uint8) {
	for i := 0; i < len(impacts); {
		maxImpact = impacts[i]
		for i < len(impacts) && impacts[i] <= maxImpact {
			i++
		}
	}
	return maxImpact
}

// Finish releases the unused memory, and returns a segment in which no document is live.
func (b *Builder) Finish() *Segment {
	segment := newSegment(b.region, b.layout)
	copy(segment.lists, b.lists)
	segment.entries[b.layout.listCount] = Entry{key: endKey}
	// A bucket holds the index of its first entry, which is the sum of the sizes of the buckets before it.
	clear(segment.buckets)
	for _, entry := range segment.entries {
		*segment.getBucket(entry.key)++
	}
	var entryIndex uint32
	for i, entryCount := range segment.buckets {
		segment.buckets[i] = entryIndex
		entryIndex += entryCount
	}
	b.region.shrinkTo(b.layout.getEndOffset() + paddingBytes)
	return segment
}
