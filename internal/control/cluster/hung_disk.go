package cluster

import (
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// hungDiskTimeout is how long a node may answer polls with the same outdated state before placement counts
// it as down. Such a node cannot receive, index or delete a replica, so no move may wait for it.
const hungDiskTimeout = 2 * updateTimeout

// outdatedState is a version below another node's, and the time for which a node has reported it.
type outdatedState struct {
	version  uint64
	duration time.Duration
	// hasAdvanced means that the node has stored version since the previous poll.
	hasAdvanced bool
}

func (s outdatedState) isHung() bool { return s.duration >= hungDiskTimeout }

// outdatedStates has an entry for each member whose last response had an outdated state.
type outdatedStates map[transport.NodeID]outdatedState

// addPoll returns the entries after a poll of the nodes of polled, which came step after the previous one.
func (s outdatedStates) addPoll(
	polled *metadata.State, responses map[transport.NodeID]*peerpb.PollResponse, step time.Duration,
) outdatedStates {
	next := outdatedStates{}
	for _, node := range polled.Nodes {
		previous, wasOutdated := s[node.ID]
		switch response := responses[node.ID]; {
		case response.GetReport() == nil:
			if wasOutdated {
				next[node.ID] = previous
			}
		case wasOutdated && response.StateVersion == previous.version:
			next[node.ID] = outdatedState{version: previous.version, duration: previous.duration + step}
		}
	}
	next.addNodesBelow(max(polled.Version, findMedianVersion(responses)), responses, s)
	return next
}

// findMedianVersion returns the newest state version that half of responses have reached. It shows a poller that its own
// state is outdated. A higher one may be from a history that the cluster has lost, which no other node can store.
func findMedianVersion(responses map[transport.NodeID]*peerpb.PollResponse) uint64 {
	var versions []uint64
	for _, response := range responses {
		versions = append(versions, response.StateVersion)
	}
	if len(versions) == 0 {
		return 0
	}
	slices.Sort(versions)
	return versions[len(versions)/2]
}

// addNodesBelow adds the missing entries of the nodes that have reported a state older than version.
// previous holds the entries from before responses.
func (s outdatedStates) addNodesBelow(
	version uint64, responses map[transport.NodeID]*peerpb.PollResponse, previous outdatedStates,
) {
	for id, response := range responses {
		if _, isOutdated := s[id]; !isOutdated && response.Report != nil && response.StateVersion < version {
			_, wasOutdated := previous[id]
			s[id] = outdatedState{version: response.StateVersion, hasAdvanced: wasOutdated}
		}
	}
}

// extractLiveReports records a poll in observed, and returns the reports of the nodes whose disk is not hung.
func (m *Manager) extractLiveReports(
	observed *liveness, polled *metadata.State, responses map[transport.NodeID]*peerpb.PollResponse,
) map[transport.NodeID]*peerpb.NodeReport {
	now, maxStep := time.Now(), 2*m.config.PollInterval+pollTimeout
	reports, previous := extractReports(responses), observed.outdatedStates
	step := min(now.Sub(observed.lastPoll), maxStep)
	observed.outdatedStates = previous.addPoll(polled, responses, step)
	for _, node := range polled.Nodes {
		if outdated := observed.outdatedStates[node.ID]; outdated.isHung() {
			delete(reports, node.ID)
			if !previous[node.ID].isHung() {
				m.config.Logger.Warn("a node counts as down until it stores the cluster state; its disk may be full or hung",
					"member", node.Name, "stored_version", outdated.version, "version", polled.Version)
			}
		}
	}
	if polled.IsActive(version.TooSlowNodes) {
		observed.laggingNodes = observed.laggingNodes.addPoll(polled.Nodes, reports, step, m.config.ReplaceAfter)
	}
	observed.recordPoll(now, maxStep, polled.Nodes, reports)
	return reports
}

// reportUnstoredDecommission stops this node if data, a published state that it could not
// store, has decommissioned it. No later change waits for it, so it must not serve on.
func (m *Manager) reportUnstoredDecommission(data []byte) {
	if state, err := metadata.DecodeState(data); err == nil && slices.Contains(state.DecommissionedNodes, m.config.Self.ID) {
		m.reportDeparture(state.State)
	}
}
