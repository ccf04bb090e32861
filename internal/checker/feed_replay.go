package checker

import (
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
		page := c.feed.Pages[c.pageIndexes[change.Version]]
		deliveries = append(deliveries, &step{start: page.End, end: page.End, node: page.Node, delivered: &c.changes[i]})
	}
	if len(deliveries) == 0 || !c.isFromStart() {
		return nil
	}
	steps := slices.Concat(c.key.listMutations(), c.key.keyReads, c.key.indexReads, deliveries)
	if failure := findLinearizationFailure(c.applyStep, steps); failure != "" {
		return fmt.Errorf("its changes, writes and reads %s", failure)
	}
	return nil
}

// applyStep is register.apply, except that a step may change the register only as the
// feed's next change does. After the feed's last change, any step may.
func (c *feedCheck) applyStep(state register, s *step) (bool, register) {
	isPossible, next := state.apply(s)
	index := sort.Search(len(c.changes), func(i int) bool { return c.changes[i].Version > state.version })
	if !isPossible || index == len(c.changes) {
		return isPossible, next
	}
	if next == state {
		// An unknown write without an effect can be ordered last instead, which shortens the search.
		return s.write == nil || s.result != nil, state
	}
	change, cause := c.changes[index], s.write
	if s.purge != nil {
		cause = &Write{Kind: Delete}
	}
	next.version, next.isVersionHidden = change.Version, false
	return canCause(cause, state, change) && (s.result == nil || s.result.Version == change.Version), next
}

// canCause reports whether write, which has an effect on state, turns it into the record of change.
func canCause(write *Write, state register, change Change) bool {
	if change.IsDeleted != (write.Kind == Delete) {
		return false
	}
	if change.IsDeleted {
		return true
	}
	expected := state.store(write).content
	if !change.IsEmbeddingChanged {
		if write.Kind == Put || expected.Embedding != state.content.Embedding {
			return false
		}
		expected.Embedding = 0
	}
	if change.IsSuperseded {
		expected.Payload = ""
	}
	return expected == change.Content
}
