package cluster

import "github.com/lagbound/lagbound/internal/shard/statemachine"

// GetEntryVersionLimit returns the newest version of log entries that any shard may write. It covers
// all nodes, because a replica can move to any of them, which then applies entries from before its first report.
func (s *State) GetEntryVersionLimit() uint32 {
	// The releases that record no version apply at most this one, and only their reports tell.
	const maxUnrecordedVersion = 2
	limit := uint32(statemachine.EntryVersion)
	for _, node := range s.Nodes {
		limit = min(limit, max(node.EntryVersion, maxUnrecordedVersion))
	}
	return limit
}
