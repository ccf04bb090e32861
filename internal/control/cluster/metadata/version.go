package metadata

import (
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// GetClusterVersion returns the version whose formats the nodes write.
func (s *State) GetClusterVersion() version.Version { return max(s.ClusterVersion, version.Previous) }

// IsFinalized reports whether the cluster has the version of this build.
func (s *State) IsFinalized() bool { return s.GetClusterVersion() == version.Current }

// IsActive reports whether the cluster may use feature.
func (s *State) IsActive(feature version.Feature) bool {
	return s.GetClusterVersion().IsActive(feature)
}

// CheckActive returns an error for the client unless the cluster may use feature.
func (s *State) CheckActive(feature version.Feature) error {
	return s.GetClusterVersion().CheckActive(feature)
}

// ListNodesBelow returns the names of the members whose recorded build is older than buildVersion.
func (s *State) ListNodesBelow(buildVersion version.Version) (names []string) {
	for _, node := range s.ListNonVacantNodes() {
		if node.BuildVersion < buildVersion {
			names = append(names, node.Name)
		}
	}
	return names
}

// AllowsPreviousRelease reports whether a node of this build may exchange messages with the previous release.
// A node of that release whose own upgrade is not finalized still relies on the formats before it.
func (s *State) AllowsPreviousRelease() bool { return s.ClusterVersion == version.Previous }

// IsBeforePreviousRelease reports whether the cluster has never had the version of the previous release.
// The first update by this build ends that.
func (s *State) IsBeforePreviousRelease() bool { return s.ClusterVersion < version.Previous }

// CheckBuildVersion returns an error if node runs a release that is too old for s.
func (s *State) CheckBuildVersion(node Node) error {
	return checkBuildVersion(node, s.GetClusterVersion())
}

// checkBuildVersion returns an error if node cannot be a member of a cluster that has clusterVersion.
func checkBuildVersion(node Node, clusterVersion version.Version) error {
	if node.BuildVersion >= clusterVersion {
		return nil
	}
	return apierror.New(apierror.InvalidArgument, "node %s runs release %s, expected at least %s; upgrade it",
		node.Name, node.BuildVersion.GetRelease(), clusterVersion.GetRelease())
}

// DescribePendingUpgrade returns nil if s is finalized. reports has the live nodes.
func (s *State) DescribePendingUpgrade(reports map[transport.NodeID]*peerpb.NodeReport) *lagboundv1.PendingUpgrade {
	if s.IsFinalized() {
		return nil
	}
	upgrade := &lagboundv1.PendingUpgrade{Release: version.Current.GetRelease()}
	for _, node := range s.ListNonVacantNodes() {
		switch report := reports[node.ID]; {
		case report == nil:
			upgrade.DownNodes = append(upgrade.DownNodes, node.Name)
		case report.BuildVersion < uint32(version.Current):
			upgrade.OutdatedNodes = append(upgrade.OutdatedNodes, node.Name)
		}
	}
	upgrade.PostponingNodes = listPostponingNodes(reports)
	return upgrade
}

// listPostponingNodes includes the nodes that are down or have left. Only a node's own report withdraws its postponement.
func listPostponingNodes(reports map[transport.NodeID]*peerpb.NodeReport) (names []string) {
	for _, report := range reports {
		for id, name := range report.GetPostponingNodes() {
			own := reports[transport.NodeID(id)]
			isWithdrawn := own.GetBuildVersion() >= uint32(version.Current) && !own.GetPostponesFinalization()
			if !isWithdrawn && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return names
}
