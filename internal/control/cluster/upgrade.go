package cluster

import (
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/shard/statemachine"
)

// safeSplitEntryVersion is the log entry version of the first release that discards no acknowledged split.
const safeSplitEntryVersion = 3

// slowLearnerEntryVersion is the log entry version of the first release that promotes a slow learner under writes.
const slowLearnerEntryVersion = statemachine.Version4

// lastReleases maps an entry version to the last release that applies no newer one.
var lastReleases = map[uint32]string{2: "0.3.0", 3: "0.4.0"}

// GetClusterVersion returns the version whose formats the nodes write.
func (s *State) GetClusterVersion() version.Version { return max(s.ClusterVersion, version.Previous) }

// IsActive reports whether the cluster may use feature.
func (s *State) IsActive(feature version.Feature) bool {
	return s.GetClusterVersion().IsActive(feature)
}

// CheckActive returns an error for the client unless the cluster may use feature.
func (s *State) CheckActive(feature version.Feature) error {
	return s.GetClusterVersion().CheckActive(feature)
}

// GetEntryVersion returns the newest version of log entries that the node applies.
func (n *Node) GetEntryVersion() uint32 {
	return max(n.EntryVersion, statemachine.BaselineVersion) // Release 0.3.0 records none.
}

// GetEntryVersionLimit returns the newest version of log entries that any shard may write. It covers
// all nodes, because a replica can move to any of them, which then applies entries from before its first report.
func (s *State) GetEntryVersionLimit() uint32 {
	limit := uint32(s.GetClusterVersion())
	for _, node := range s.Nodes {
		limit = min(limit, node.GetEntryVersion())
	}
	return limit
}

// IsUpgraded reports whether every node applies log entries of entryVersion.
func (s *State) IsUpgraded(entryVersion uint32) bool {
	return s.GetEntryVersionLimit() >= entryVersion
}

// ListOutdatedNodes returns the names of the nodes that do not apply log entries of entryVersion.
func (s *State) ListOutdatedNodes(entryVersion uint32) (names []string) {
	for _, node := range s.Nodes {
		if node.GetEntryVersion() < entryVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

// CheckUpgraded returns an error that names features, unless every node applies log entries of entryVersion.
func (s *State) CheckUpgraded(features string, entryVersion uint32) error {
	if names := s.ListOutdatedNodes(entryVersion); len(names) > 0 {
		return apierror.New(apierror.InvalidArgument,
			"%s need every node to run a release after %s: the cluster has recorded no upgrade of %s",
			features, lastReleases[entryVersion-1], strings.Join(names, ", "))
	}
	return nil
}

// CheckFilterSupport returns an error if a node cannot decode filter.
func (s *State) CheckFilterSupport(filter record.Filter) error {
	if !filter.NeedsVersion2() {
		return nil
	}
	return s.CheckUpgraded("filters with all, exists, $id or $or", statemachine.ListsVersion)
}

// CheckSchemaSupport returns an error if a node cannot read the values of a declared field.
func (s *State) CheckSchemaSupport() error {
	if s.Schema.CountListFields() == 0 {
		return nil
	}
	return s.CheckUpgraded("keyword_list fields", statemachine.ListsVersion)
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
