package textindex

import (
	"slices"

	"github.com/lagbound/lagbound/internal/index/textindex/postings"
)

// PostingsPerMergeStep is the work of one RunMergeStep, which takes about 0.5 ms.
const PostingsPerMergeStep = 1 << 16

// merge is a replacement of adjacent segments that is in progress.
type merge struct {
	merger       *postings.Merger
	sources      []*segment
	postingCount int
}

// newMergePolicy covers the segments before the first that is still being published.
func (x *Index) newMergePolicy(maxGarbagePercent int) mergePolicy {
	x.segmentSizes = x.segmentSizes[:0]
	for _, current := range x.segments {
		if current.isPublishing.Load() {
			break
		}
		live := postings.Shape{
			DocumentCount: current.GetLiveCount(), ListCount: current.GetListCount(), PostingCount: current.livePostingCount,
		}
		x.segmentSizes = append(x.segmentSizes, segmentSize{live, len(current.GetRows()), current.postingCount})
	}
	return mergePolicy{x.segmentSizes, x.limits.segmentBytes, maxGarbagePercent}
}

// RunMergeStep advances a merge, and reports whether one was in progress or due. Segments are rewritten while more
// than maxGarbagePercent of them is deleted, which is MaxGarbagePercent unless memory is exhausted.
//
// One goroutine at a time may call it, without the lock. It needs no free memory, except that it may return
// memory.ErrExhausted while a checkpoint is writing a source of the previous merge.
func (x *Index) RunMergeStep(maxGarbagePercent int) (hasWorked bool, err error) {
	if x.merge == nil {
		if err := x.config.Table.RunShared(func() error { return x.beginMerge(maxGarbagePercent) }); x.merge == nil {
			return false, err
		}
	}
	if x.merge.merger.MergeLists(x.limits.mergeStepPostings) {
		err = x.finishMerge()
	}
	return true, err
}

func (x *Index) beginMerge(maxGarbagePercent int) error {
	policy := x.newMergePolicy(maxGarbagePercent)
	start, end := policy.chooseSources()
	if start == end {
		return nil
	}
	var shape postings.Shape
	var lists []*postings.Segment
	for i := start; i < end; i++ {
		shape, lists = shape.Add(policy.sizes[i].live), append(lists, x.segments[i].Segment)
	}
	merger, err := postings.NewMerger(x.pool, lists, shape)
	if err == nil {
		x.merge = &merge{merger, slices.Clone(x.segments[start:end]), shape.PostingCount}
	}
	return err
}

func (x *Index) finishMerge() error {
	finished := x.merge
	x.merge = nil
	defer x.pool.EndMerge()
	lists := finished.merger.Finish()
	merged := x.wrapSegment(lists, finished.postingCount)
	defer x.releaseSegment(merged)
	err := x.config.Table.RunExclusive(func() error {
		finished.merger.CopyRows(lists)
		x.replaceSegments(finished.sources, merged)
		return nil
	})
	// The result takes over the references of its sources, unless a checkpoint still needs the terms of one.
	isPinned := func(source *segment) bool { return source.referenceCount.Load() > 1 }
	dropped := finished.merger.GetDroppedPostings()
	if err == nil && !dropped.IsTruncated && !slices.ContainsFunc(finished.sources, isPinned) {
		x.dictionary.ReleaseIDs(dropped.TermIDs, dropped.Counts)
		for _, source := range finished.sources {
			x.closeSegment(source)
		}
		return nil
	}
	if visitTermIDs(lists, x.dictionary.RetainIDs); err == nil {
		for _, source := range finished.sources {
			x.releaseSegment(source)
		}
	}
	return err
}

// replaceSegments omits merged if all its documents are deleted.
func (x *Index) replaceSegments(sources []*segment, merged *segment) {
	start := slices.Index(x.segments, sources[0])
	x.segments = slices.Delete(x.segments, start, start+len(sources))
	for _, source := range sources {
		merged.livePostingCount += source.livePostingCount
		x.stored.addCounts(-len(source.GetRows()), -source.postingCount)
		x.slots[source.slot], source.slot = nil, 0
	}
	if merged.GetLiveCount() == 0 {
		return
	}
	merged.referenceCount.Add(1)
	merged.firstBatch, merged.lastBatch = sources[0].firstBatch, sources[len(sources)-1].lastBatch
	x.segments = slices.Insert(x.segments, start, merged)
	x.assignSlot(merged)
	for document, row := range merged.GetRows() {
		if row != NoRow {
			entry := &x.rows.Items[row]
			entry.slot, entry.document = merged.slot, uint16(document)
		}
	}
}
