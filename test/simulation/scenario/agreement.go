package scenario

import (
	"slices"
	"sort"

	"github.com/lagbound/lagbound/internal/base/invariant"
	"github.com/lagbound/lagbound/internal/replication/membership"
)

// clusterChecker implements invariant.ClusterChecker.
type clusterChecker struct {
	// isExempt reports whether the calling node may have committed entries that its groups have lost.
	isExempt func() bool
	values   map[string]string
	// commits holds, by group, the lowest term that committed each index, in order.
	commits map[uint64][]commit
	splits  []split
	// hasCommitted holds the groups that have committed an entry of their own.
	hasCommitted map[uint64]bool
}

type split struct{ group, index, term, childGroup uint64 }

type commit struct{ index, term uint64 }

func newClusterChecker(isExempt func() bool) *clusterChecker {
	return &clusterChecker{
		isExempt: isExempt, values: map[string]string{}, commits: map[uint64][]commit{}, hasCommitted: map[uint64]bool{},
	}
}

// reset forgets the values and the terms of all earlier calls.
func (c *clusterChecker) reset() {
	clear(c.values)
	for group, commits := range c.commits {
		c.commits[group] = []commit{{index: commits[len(commits)-1].index}}
	}
}

func (c *clusterChecker) CheckAgreement(key, value string) {
	if c.isExempt() {
		return
	}
	if earlier, isKnown := c.values[key]; isKnown && earlier != value {
		invariant.Failf("%s is %s, and was %s", key, value, earlier)
	}
	c.values[key] = value
}

func (c *clusterChecker) CheckCommit(group, commitIndex, term uint64, isWitness bool) {
	if c.isExempt() {
		return
	}
	if commitIndex > membership.InitialIndex {
		c.hasCommitted[group] = true
	}
	commits := c.commits[group]
	position := sort.Search(len(commits), func(i int) bool { return commits[i].index >= commitIndex })
	switch {
	case position == len(commits) && !isWitness:
		// A recovery has forced the entries, and a crash may still undo that.
	case len(commits) == 0:
		c.commits[group] = []commit{{index: commitIndex}} // A group starts with committed entries.
	case position == len(commits):
		c.commits[group] = append(commits, commit{commitIndex, term})
	case term >= commits[position].term:
	case isWitness:
		// Delayed acknowledgments show a replica that its own term had committed these entries.
		for i := range commits[:position] {
			commits[i].term = min(commits[i].term, term)
		}
		c.commits[group] = slices.Insert(commits, position, commit{commitIndex, term})
	default:
		invariant.Failf("a replica of group %d is in term %d, and has the commit index %d of term %d",
			group, term, commitIndex, commits[position].term)
	}
}

func (c *clusterChecker) RecordSplit(group, index, term, childGroup uint64) {
	c.splits = append(c.splits, split{group, index, term, childGroup})
}

func (c *clusterChecker) CheckLogDiscard(group uint64, hasUnappliedEntry func(index, term uint64) bool) {
	for _, s := range c.splits {
		if !c.isExempt() && s.group == group && !c.hasCommitted[s.childGroup] && hasUnappliedEntry(s.index, s.term) {
			invariant.Failf("a replica of group %d discards the split at index %d before group %d has a majority",
				group, s.index, s.childGroup)
		}
	}
}
