package textindex

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/memory"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
	"github.com/lagbound/lagbound/internal/index/textindex/termstats"
)

// maxSkippedCompletions bounds the work of ListCompletions.
const maxSkippedCompletions = 4096

// ListCompletions returns the first limit terms that begin with prefix and that a live document has. After
// maxSkippedCompletions terms of deleted documents, it returns those too. It takes the lock through runSlice.
func (x *Index) ListCompletions(runSlice func(step func()) error, prefix string, limit int) ([]string, error) {
	var candidates []string
	x.dictionary.VisitTerms(prefix, func(term termdict.Term) bool {
		candidates = append(candidates, string(term.Text))
		return len(candidates) < limit+maxSkippedCompletions
	})
	completions := candidates[:0]
	var checker liveTermChecker
	for next := 0; next < len(candidates) && len(completions) < limit; {
		err := runSlice(func() {
			checker.assignSegments(x.segments)
			for work := 0; work < x.limits.sliceWork && next < len(candidates) && len(completions) < limit; next++ {
				id, isPresent := x.dictionary.FindID(candidates[next])
				if next-len(completions) == maxSkippedCompletions || isPresent && checker.hasLiveDocument(id) {
					completions = append(completions, candidates[next])
				}
				work += workPerLookup * len(x.segments)
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return completions, nil
}

type liveTermChecker struct {
	segments []*postings.Segment
	entries  []*postings.Entry
	buffer   []uint16
}

func (c *liveTermChecker) assignSegments(segments []*segment) {
	c.segments, c.entries = c.segments[:0], resizeSlice(c.entries, len(segments))
	for _, current := range segments {
		c.segments = append(c.segments, current.Segment)
	}
}

func (c *liveTermChecker) hasLiveDocument(termID uint32) bool {
	postings.FindEntries(c.segments, termID, c.entries, 1)
	for i, entry := range c.entries {
		if entry != nil && c.segments[i].CountPostings(entry, c.segments[i].GetLiveBitmap(), &c.buffer) > 0 {
			return true
		}
	}
	return false
}

// BuildStatistics counts the live documents of each term, with 4 bytes of scratchBudget per term. words is passed to
// termstats.Build. It takes the lock briefly for each segment.
//
// If isExact, the result depends only on the documents at one moment of the call, and not on the segments that hold
// them. Otherwise documents were changed or merged meanwhile, and some may be missed or counted twice.
func (x *Index) BuildStatistics(ctx context.Context, scratchBudget *memory.Budget, words termstats.Frequencies,
) (statistics *termstats.Statistics, isExact bool, err error) {
	defer x.dictionary.SuspendRemovals()()
	frequencies, err := memory.NewArray[uint32](scratchBudget, x.dictionary.GetIDLimit())
	if err != nil {
		return nil, false, err
	}
	defer frequencies.Close()
	if err := frequencies.Grow(len(frequencies.Items)); err != nil {
		return nil, false, err
	}
	documentCount, isExact, err := x.countFrequencies(ctx, frequencies.Items)
	if err != nil {
		return nil, false, err
	}
	statistics, err = termstats.Build(documentCount, func(yield func([]byte, int) bool) {
		x.dictionary.VisitTerms("", func(term termdict.Term) bool {
			isCounted := int(term.ID) < len(frequencies.Items) && frequencies.Items[term.ID] > 0
			return !isCounted || yield(term.Text, int(frequencies.Items[term.ID]))
		})
	}, words)
	return statistics, isExact, err
}

func (x *Index) countFrequencies(ctx context.Context, frequencies []uint32) (documentCount int, isExact bool, err error) {
	var live postings.Bitmap
	var buffer []uint16
	// Each change raises the sum of the version and the change count.
	states, hasAllTerms := map[uint64]bool{}, true
	err = x.walkSegments(func(current *segment) {
		live = append(live[:0], current.GetLiveBitmap()...)
		documentCount += current.GetLiveCount()
		states[x.version+x.changeCount.Load()] = true
	}, func(current *segment) error {
		for entry := range current.IterateEntries() {
			if id := entry.GetTermID(); int(id) < len(frequencies) {
				frequencies[id] += uint32(current.CountPostings(entry, live, &buffer))
			} else {
				hasAllTerms = false
			}
		}
		return ctx.Err()
	})
	return documentCount, hasAllTerms && len(states) <= 1, err
}
