package textindex

import (
	"bytes"
	"strings"

	"github.com/lagbound/lagbound/internal/index/textindex/analyzer"
	"github.com/lagbound/lagbound/internal/index/textindex/postings"
	"github.com/lagbound/lagbound/internal/index/textindex/termdict"
)

// maxSkippedCompletions bounds the work of ListCompletions.
const maxSkippedCompletions = 4096

// EstimateCompletionBytes returns the most memory that ListCompletions allocates for limit terms.
func (x *Index) EstimateCompletionBytes(limit int) int {
	const headerBytes = 32
	return (limit+maxSkippedCompletions)*(headerBytes+analyzer.MaxTermBytes) + headerBytes*int(x.openSegmentCount.Load())
}

// ListCompletions returns up to limit terms that a live document has: those that begin with prefix, and then a word
// term for each word that begins with prefix although its stem does not. After maxSkippedCompletions terms of deleted
// documents, it returns those too. It takes the lock through runSlice.
func (x *Index) ListCompletions(runSlice func(step func()) error, prefix string, limit int) ([]string, error) {
	candidates := x.listCandidates(prefix, limit+maxSkippedCompletions)
	completions := candidates[:0]
	var checker liveTermChecker
	for next := 0; next < len(candidates) && len(completions) < limit; {
		err := runSlice(func() {
			checker.assignSegments(x.segments)
			for work := 0; work < x.limits.sliceWork && next < len(candidates) && len(completions) < limit; next++ {
				id, isPresent := x.dictionary.FindID(candidates[next])
				// The additional word term of a word follows its replacing one.
				isListed := len(completions) > 0 &&
					completions[len(completions)-1] == strings.TrimSuffix(candidates[next], analyzer.WordMarker)
				if next-len(completions) == maxSkippedCompletions || !isListed && isPresent && checker.hasLiveDocument(id) {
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

func (x *Index) listCandidates(prefix string, limit int) (candidates []string) {
	x.dictionary.VisitTerms(prefix, func(term termdict.Term) bool {
		if !analyzer.IsWordTerm(term.Text) {
			candidates = append(candidates, string(term.Text))
		}
		return len(candidates) < limit
	})
	if len(candidates) >= limit {
		return candidates
	}
	var buffer [analyzer.MaxTermBytes]byte
	x.dictionary.VisitTerms(analyzer.WordMarker+prefix, func(term termdict.Term) bool {
		word, _ := analyzer.ParseWordTerm(term.Text)
		if !bytes.HasPrefix(x.config.Analyzer.StemWordInto(word, buffer[:]), []byte(prefix)) {
			candidates = append(candidates, string(term.Text))
		}
		return len(candidates) < limit
	})
	return candidates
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
