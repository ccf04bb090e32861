package scenario

import (
	"sort"

	"github.com/lagbound/lagbound/internal/base/invariant"
)

// clusterChecker implements invariant.ClusterChecker.
type clusterChecker struct {
	values map[string]string
	// commits holds, by group, the first report of each commit index. That is the committing leader's.
	commits map[uint64][]commit
}

type commit struct{ index, term uint64 }

func newClusterChecker() *clusterChecker {
	return &clusterChecker{values: map[string]string{}, commits: map[uint64][]commit{}}
}

func (c *clusterChecker) CheckAgreement(key, value string) {
	if earlier, isKnown := c.values[key]; isKnown && earlier != value {
		invariant.Failf("%s is %s, and was %s", key, value, earlier)
	}
	c.values[key] = value
}

func (c *clusterChecker) CheckCommit(group, commitIndex, term uint64) {
	commits := c.commits[group]
	position := sort.Search(len(commits), func(i int) bool { return commits[i].index >= commitIndex })
	if position == len(commits) {
		c.commits[group] = append(commits, commit{commitIndex, term})
	} else if term < commits[position].term {
		invariant.Failf("a replica of group %d is in term %d, and has the commit index %d of term %d",
			group, term, commitIndex, commits[position].term)
	}
}
