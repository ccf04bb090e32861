// Package postings stores inverted lists in off-heap segments, and evaluates a text query on one segment.
//
// A segment numbers up to 65,535 documents from 0, and is one mapping with these parts:
//
//	live bitmap | row of each document | directory entries | directory buckets | lists | padding
//
// Every search reads the directory, so it is at the start. The end of a mapping is too short for a huge page.
//
// Only the first two change after it is built. The directory is sorted by a hash of the term ID.
package postings

import (
	"iter"
	"math"
	"math/bits"
	"unsafe"
)

const (
	// MaxDocuments is the capacity of a segment. The remaining 16-bit value is noDocument.
	MaxDocuments = math.MaxUint16
	// MaxSegmentBytes is the size up to which an Entry can address a list.
	MaxSegmentBytes = 16 << 20
	// MaxTermID keeps a term's key below endKey.
	MaxTermID = math.MaxInt32
	// NoRow is the row of a document that is not live.
	NoRow = math.MaxUint32

	noDocument = math.MaxUint16
	// endKey is the key of the entry that ends each directory.
	endKey = math.MaxUint32
	// paddingBytes lets a kernel read whole registers at the end of a list.
	paddingBytes  = 256
	entryBytes    = int(unsafe.Sizeof(Entry{}))
	singletonFlag = 0x80
)

// ComputeTermKey returns the key that orders the lists of a segment. It is a bijection.
func ComputeTermKey(termID uint32) uint32 { return termID * 0x9e3779b1 }

// Entry locates the list of one term. It is in its segment's memory.
type Entry struct {
	key uint32
	// low and high are half the list's offset. If high is singletonFlag, low is the term's only document.
	low             uint16
	high, maxImpact uint8
}

// GetTermID inverts ComputeTermKey.
func (e *Entry) GetTermID() uint32 { return e.key * 0x0e8b2f51 }

func (e *Entry) getOffset() int { return 2 * (int(e.high)<<16 | int(e.low)) }

// layout determines the position of each part of a segment.
type layout struct{ documentCount, listBytes, listCount int }

// countBitmapWords rounds up to whole 512-bit registers.
func countBitmapWords(documentCount int) int { return (documentCount + 511) / 512 * 8 }

func (l layout) getRowsOffset() int    { return 8 * countBitmapWords(l.documentCount) }
func (l layout) getEntriesOffset() int { return (l.getRowsOffset() + 4*l.documentCount + 7) &^ 7 }
func (l layout) getBucketsOffset() int { return l.getEntriesOffset() + entryBytes*(l.listCount+1) }
func (l layout) getListsOffset() int   { return l.getBucketsOffset() + 4<<l.getBucketBits() }
func (l layout) getEndOffset() int     { return l.getListsOffset() + l.listBytes }

// getBucketBits gives a bucket 4 to 8 entries.
func (l layout) getBucketBits() int { return max(1, bits.Len(uint(l.listCount))-3) }

func viewAs[T any](data []byte, offset, count int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&data[offset])), count)
}

// Segment is a set of documents with immutable lists. A call of SetRow must exclude the readers of its rows and its
// live bitmap.
type Segment struct {
	buckets     []uint32
	bucketShift uint32
	entries     []Entry
	lists       []byte
	rows        []uint32
	live        Bitmap
	liveCount   int
	layout      layout
	region      *region
}

// newSegment returns a view of region in which no document is live.
func newSegment(region *region, layout layout) *Segment {
	data := region.array.Items
	segment := &Segment{
		buckets:     viewAs[uint32](data, layout.getBucketsOffset(), 1<<layout.getBucketBits()),
		bucketShift: uint32(32 - layout.getBucketBits()),
		entries:     viewAs[Entry](data, layout.getEntriesOffset(), layout.listCount+1),
		lists:       data[layout.getListsOffset():layout.getEndOffset()],
		rows:        viewAs[uint32](data, layout.getRowsOffset(), layout.documentCount),
		live:        viewAs[uint64](data, 0, countBitmapWords(layout.documentCount)),
		layout:      layout,
		region:      region,
	}
	for document := range segment.rows {
		segment.rows[document] = NoRow
	}
	return segment
}

// Close unmaps the segment.
func (s *Segment) Close() {
	s.region.close()
	*s = Segment{}
}

// GetListCount returns the number of distinct terms.
func (s *Segment) GetListCount() int { return s.layout.listCount }

// GetLiveCount returns the number of documents that have a row.
func (s *Segment) GetLiveCount() int { return s.liveCount }

// GetRows returns the row of each document, read-only.
func (s *Segment) GetRows() []uint32 { return s.rows }

// GetLiveBitmap returns the documents that have a row, read-only.
func (s *Segment) GetLiveBitmap() Bitmap { return s.live }

// SetRow publishes or moves a document, or deletes it if row is NoRow.
func (s *Segment) SetRow(document int, row uint32) {
	if change := toInt(row != NoRow) - toInt(s.rows[document] != NoRow); change != 0 {
		s.live[document/64] ^= 1 << (document % 64)
		s.liveCount += change
	}
	s.rows[document] = row
}

// IterateEntries yields the directory in the order of its keys.
func (s *Segment) IterateEntries() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for i := range s.layout.listCount {
			if !yield(&s.entries[i]) {
				return
			}
		}
	}
}

// FindEntry returns nil if no document of the segment has the term.
func (s *Segment) FindEntry(termID uint32) *Entry {
	key := ComputeTermKey(termID)
	return s.scanEntries(*s.getBucket(key), key)
}

func (s *Segment) getBucket(key uint32) *uint32 { return &s.buckets[key>>(s.bucketShift&31)] }

func (s *Segment) scanEntries(index, key uint32) *Entry {
	for s.entries[index].key < key {
		index++
	}
	if s.entries[index].key != key {
		return nil
	}
	return &s.entries[index]
}

// FindEntries stores the result of segments[i].FindEntry in entries[i*stride]. It works in stages, so that the cache
// misses of different segments overlap.
func FindEntries(segments []*Segment, termID uint32, entries []*Entry, stride int) {
	key := ComputeTermKey(termID)
	for _, segment := range segments {
		prefetchRange(unsafe.Pointer(segment.getBucket(key)), 1)
	}
	for _, segment := range segments {
		prefetchRange(unsafe.Pointer(&segment.entries[*segment.getBucket(key)]), 2*cacheLineBytes)
	}
	for i, segment := range segments {
		entries[i*stride] = segment.scanEntries(*segment.getBucket(key), key)
	}
}

func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
