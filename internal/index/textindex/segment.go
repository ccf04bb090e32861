package textindex

import (
	"math"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// maxSegments is half the slots that a rowEntry can name, so that concurrent batches and a merge cannot exceed them.
const maxSegments = math.MaxUint16 / 2

// segment adds the index's bookkeeping to a postings.Segment. Each posting holds a reference to its term.
type segment struct {
	*postings.Segment
	// referenceCount counts the segment's builder, Index.segments, and each reader of its lists without the lock.
	referenceCount atomic.Int32
	// isPublishing means that more of its documents may become live, which excludes it from merges.
	isPublishing atomic.Bool
	postingCount int
	// The segment holds the batches that began at the versions from firstBatch to lastBatch. Only adjacent segments
	// merge, so these ranges ascend, and a merged range contains those of its sources.
	firstBatch, lastBatch uint64
	// file belongs to the checkpoint.
	file   segmentFile
	levels levelCache

	// The lock guards the remaining fields. slot is 0 unless the segment is in Index.segments.
	slot             uint16
	version          uint64
	livePostingCount int
}

// wrapSegment takes over the references of the postings of lists.
func (x *Index) wrapSegment(lists *postings.Segment, postingCount int) *segment {
	wrapped := &segment{Segment: lists, postingCount: postingCount}
	wrapped.referenceCount.Store(1)
	x.openSegmentCount.Add(1)
	return wrapped
}

// releaseSegment drops a reference. The last one frees the segment and its terms, which is too slow for the lock.
func (x *Index) releaseSegment(released *segment) {
	if released.referenceCount.Add(-1) == 0 {
		visitTermIDs(released.Segment, x.dictionary.ReleaseIDs)
		x.closeSegment(released)
	}
}

// closeSegment frees a segment whose postings no longer hold references to their terms.
func (x *Index) closeSegment(closed *segment) {
	closed.Close()
	x.openSegmentCount.Add(-1)
}

// visitTermIDs passes the terms of lists and their numbers of postings, in chunks.
func visitTermIDs(lists *postings.Segment, visit func(ids, counts []uint32)) {
	const chunkLength = 256
	ids, counts := make([]uint32, 0, chunkLength), make([]uint32, 0, chunkLength)
	for entry := range lists.IterateEntries() {
		ids, counts = append(ids, entry.GetTermID()), append(counts, uint32(lists.GetPostingCount(entry)))
		if len(ids) == chunkLength {
			visit(ids, counts)
			ids, counts = ids[:0], counts[:0]
		}
	}
	visit(ids, counts)
}

// appendSegment makes added the newest segment.
func (x *Index) appendSegment(added *segment) {
	x.assignSlot(added)
	added.firstBatch, added.lastBatch = added.version, added.version
	x.segments = append(x.segments, added)
}

func (x *Index) assignSlot(added *segment) {
	slot := 1 + slices.Index(x.slots[1:], nil)
	if slot == 0 {
		slot, x.slots = len(x.slots), append(x.slots, nil)
	}
	added.slot, x.slots[slot] = uint16(slot), added
	x.stored.addCounts(len(added.GetRows()), added.postingCount)
	x.maxSegmentDocuments.Store(max(x.maxSegmentDocuments.Load(), int32(len(added.GetRows()))))
	x.raiseVersion(added)
}

// raiseVersion makes the running readers visit changed, even if they already have.
func (x *Index) raiseVersion(changed *segment) {
	x.version++
	changed.version = x.version
}

// walkSegments visits every document that stays live during the call, while the index changes. For each segment,
// oldest first, it calls inspect through runShared, and then process without it. A segment's batches may contain
// those of earlier ones, if they were merged meanwhile.
func (x *Index) walkSegments(
	runShared func(read func() error) error, inspect func(*segment), process func(*segment) error,
) error {
	var nextBatch, lastBatch uint64
	for {
		var current *segment
		err := runShared(func() error {
			if nextBatch == 0 {
				lastBatch = x.version
			}
			index := sort.Search(len(x.segments), func(i int) bool { return x.segments[i].lastBatch >= nextBatch })
			if index < len(x.segments) && x.segments[index].firstBatch <= lastBatch {
				current = x.segments[index]
				current.referenceCount.Add(1)
				inspect(current)
			}
			return nil
		})
		if current == nil {
			return err
		}
		nextBatch, err = current.lastBatch+1, process(current)
		x.releaseSegment(current)
		if err != nil {
			return err
		}
	}
}
