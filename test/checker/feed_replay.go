package checker

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
)

// replayChanges requires rising versions. A feed that has the id's whole history must
// also list exactly the changes of one linearization of its writes, purges and reads.
func (c *feedCheck) replayChanges() error {
	var deliveries []*step
	var previousVersion uint64
	for i, change := range c.changes {
		if change.Version <= previousVersion {
			return fmt.Errorf("version %d follows version %d", change.Version, previousVersion)
		}
		previousVersion = change.Version
		// A page is one step, since the search would try every subset of simultaneous steps.
		if pageIndex := c.pageIndexes[change.Version]; i == 0 || pageIndex != c.pageIndexes[c.changes[i-1].Version] {
			page := c.feed.Pages[pageIndex]
			deliveries = append(deliveries, &step{start: page.End, end: page.End, node: page.Node})
		}
		last := deliveries[len(deliveries)-1]
		last.delivered = append(last.delivered, change)
	}
	if len(deliveries)+len(c.emptyPages) == 0 || !c.isFromStart() {
		return nil
	}
	steps := slices.Concat(rankUnknownDeletes(c.key.listMutations()), c.key.keyReads, c.key.indexReads, deliveries,
		c.listEmptyPageSteps())
	if failure := findLinearizationFailure(c.applyStep, steps); failure != "" {
		return fmt.Errorf("its changes, writes and reads %s", failure)
	}
	return nil
}

// rankUnknownDeletes sets deleteRank. These deletes are interchangeable, so the search tries one order of them.
func rankUnknownDeletes(steps []*step) []*step {
	deletes := slices.DeleteFunc(slices.Clone(steps), func(s *step) bool {
		return s.write == nil || s.result != nil || s.write.Kind != Delete || s.write.IfVersion != nil ||
			s.write.SourceVersion != 0
	})
	slices.SortFunc(deletes, func(a, b *step) int { return cmp.Compare(a.start, b.start) })
	for i, s := range deletes {
		s.deleteRank = i + 1
	}
	return steps
}

// listEmptyPageSteps returns a step for the last empty page before each change, and after the last change.
func (c *feedCheck) listEmptyPageSteps() (steps []*step) {
	for _, pageIndex := range slices.Backward(c.emptyPages) {
		var version uint64
		if count := sort.Search(len(c.changes), func(i int) bool {
			return c.pageIndexes[c.changes[i].Version] > pageIndex
		}); count > 0 {
			version = c.changes[count-1].Version
		}
		if page := c.feed.Pages[pageIndex]; len(steps) == 0 || *steps[len(steps)-1].drainedVersion != version {
			steps = append(steps, &step{start: page.Start, end: page.End, node: page.Node, drainedVersion: new(version)})
		}
	}
	return steps
}

// feedState is the state of the linearization of a feed.
type feedState struct {
	register
	unknownDeleteCount int
	// isExhausted is set after the feed's last change and last empty page.
	isExhausted bool
}

// applyStep is register.apply, except that a step may change the register only as the feed's next change does.
func (c *feedCheck) applyStep(state feedState, s *step) (bool, feedState) {
	index := sort.Search(len(c.changes), func(i int) bool { return c.changes[i].Version > state.version })
	if s.drainedVersion != nil {
		state.isExhausted = index == len(c.changes)
		return state.version == *s.drainedVersion, state
	}
	isPossible, next := state.apply(s)
	if state.isExhausted {
		return isPossible, feedState{register: next, isExhausted: true}
	}
	if !isPossible || next == state.register {
		// A step without an end or an effect can be ordered last instead, which shortens the search.
		return isPossible && s.end != never, state
	}
	if !state.exists && !next.exists {
		state.register = next // Only the source version has changed.
		return true, state
	}
	if s.deleteRank > 0 {
		state.unknownDeleteCount++
	}
	if index == len(c.changes) || s.deleteRank > state.unknownDeleteCount {
		return false, state
	}
	change, cause := c.changes[index], s.write
	if s.purge != nil {
		cause = &Write{Kind: Delete}
	}
	if change.SourceVersion != next.sourceVersion ||
		change.CommittedAt != "" && (change.IsCreated == state.exists || change.IsPurged != (s.purge != nil)) {
		return false, state
	}
	next.version, next.isVersionHidden = change.Version, false
	isExhausted := index == len(c.changes)-1 &&
		(len(c.emptyPages) == 0 || c.emptyPages[len(c.emptyPages)-1] < c.pageIndexes[change.Version])
	return canCause(cause, state.register, change) && s.result == c.key.acknowledgments[change.Version],
		feedState{next, state.unknownDeleteCount, isExhausted}
}

// canCause reports whether write, which has an effect on state, turns it into the record of change.
func canCause(write *Write, state register, change Change) bool {
	isEmbeddingChanged := write.Kind == Put || write.Parts&EmbeddingPart != 0
	if change.IsDeleted != (write.Kind == Delete) || change.IsEmbeddingChanged != isEmbeddingChanged {
		return false
	}
	expected := state.store(write).content
	if !change.IsEmbeddingChanged {
		expected.Embedding = 0
	}
	if change.IsSuperseded {
		expected.Payload = ""
	}
	if change.mayLackText() && write.Kind != Put && write.Parts&(TitlePart|DescriptionPart) == 0 {
		expected.Title, expected.Description = "", ""
	}
	return expected == change.Content
}
