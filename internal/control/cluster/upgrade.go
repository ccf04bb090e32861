package cluster

import (
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// GetEntryVersion returns the newest version of log entries that the node applies.
func (n *Node) GetEntryVersion() uint32 {
	const unrecordedVersion = 2 // Release 0.3.0 records none.
	return max(n.EntryVersion, unrecordedVersion)
}

// GetEntryVersionLimit returns the newest version of log entries that any shard may write. It covers
// all nodes, because a replica can move to any of them, which then applies entries from before its first report.
func (s *State) GetEntryVersionLimit() uint32 {
	limit := uint32(statemachine.EntryVersion)
	for _, node := range s.Nodes {
		limit = min(limit, node.GetEntryVersion())
	}
	return limit
}

// checkNotOutdated returns an error if one of nodes cannot apply the entries that s allows.
func (s *State) checkNotOutdated(nodes ...Node) error {
	limit := s.GetEntryVersionLimit()
	for _, node := range nodes {
		if node.GetEntryVersion() < limit {
			return apierror.New(apierror.InvalidArgument,
				"node %s runs an earlier release than every member: it applies log entries up to version %d, expected %d; upgrade it",
				node.Name, node.GetEntryVersion(), limit)
		}
	}
	return nil
}
