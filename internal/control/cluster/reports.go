package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	pollTimeout = 500 * time.Millisecond
	// A member that the metadata leader has not polled for this many poll
	// intervals looks for newer states and addresses by itself.
	maxMissedPolls = 3
)

// CollectReports asks every node for its report now, in parallel. Nodes that do
// not answer within half a second are absent. If one has a newer state, the local
// copy is refreshed first.
func (m *Manager) CollectReports(ctx context.Context) map[transport.NodeID]*peerpb.NodeReport {
	state := m.GetState()
	if state == nil {
		return nil
	}
	responses := m.PollNodes(ctx, metadata.ListNodeIDs(state.Nodes), false)
	m.refreshIfStale(ctx, responses)
	return extractReports(responses)
}

// refreshIfStale asks only a leader that has just responded, so that it never
// waits for an election.
func (m *Manager) refreshIfStale(ctx context.Context, responses map[transport.NodeID]*peerpb.PollResponse) {
	version, isStale := m.getStateVersion(), false
	for _, response := range responses {
		isStale = isStale || response.StateVersion > version
	}
	leader := metadata.FindLeader(metadata.ListMetadataReplicas(responses))
	if !isStale || leader == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	response, _, err := m.callExchange(ctx, leader, &peerpb.ExchangeRequest{StateVersion: version})
	if err == nil && len(response.State) > 0 {
		err = m.AdoptBytes(ctx, response.State)
	}
	if err != nil {
		m.config.Logger.Debug("could not refresh the cluster state", "version", version, "error", err)
	}
}

// GetWarnings describes the conditions that need an operator's attention.
func (m *Manager) GetWarnings(reports map[transport.NodeID]*peerpb.NodeReport) []string {
	state := m.GetState()
	if state == nil {
		return nil
	}
	// Every other node looks down from a detached one.
	if err := m.CheckAttached(); err != nil {
		return []string{apierror.From(err, apierror.Unavailable).Message}
	}
	warnings := m.newReportedModel(state, reports).GetWarnings()
	voters := state.Metadata.Members
	liveVoters := slices.DeleteFunc(slices.Clone(voters), func(id transport.NodeID) bool { return reports[id] == nil })
	if 2*len(liveVoters) <= len(voters) {
		warnings = append(warnings, fmt.Sprintf(
			"only %d of the %d metadata voters are live: joins, repairs and purges wait for a majority", len(liveVoters), len(voters)))
	}
	for _, warning := range []string{
		state.DescribeMissingMetadataVoters(reports),
		m.DescribeUnfinishedCommand(state), m.discoverer.DescribeSuccessor(), m.discoverer.DescribeNewerNode(),
	} {
		if warning != "" {
			warnings = append(warnings, warning)
		}
	}
	if err := state.CheckWritable(); err != nil {
		warnings = append(warnings, apierror.From(err, apierror.Unavailable).Message)
	}
	for _, node := range state.Nodes {
		warnings = append(warnings, listNodeWarnings(node.Name, reports[node.ID])...)
		if node.IsTooSlow {
			warnings = append(warnings, describeTooSlowNode(node.Name))
		} else if cause := state.GetSlowCause(node.ID, reports); cause.IsMachine() {
			warnings = append(warnings, fmt.Sprintf(
				"node %s has a much slower %s than its peers, which lead and read in its place", node.Name, cause))
		}
	}
	return append(warnings, state.ListWaitWarnings(reports)...)
}

// DescribeBlockedBackfill returns the warning for a node whose backfill is waiting.
func DescribeBlockedBackfill(name, reason string) string {
	return fmt.Sprintf("the index backfill on node %s is waiting: %s; drop an index, delete records or add nodes", name, reason)
}

func listNodeWarnings(name string, report *peerpb.NodeReport) (warnings []string) {
	for _, id := range report.GetFencedGroups() {
		group := fmt.Sprintf("shard %d", id)
		if membership.GroupID(id) == metadata.MetadataGroup {
			group = "the metadata"
		}
		warnings = append(warnings, fmt.Sprintf(
			"the replica of %s on %s is fenced: it may hold acknowledged writes that the other replicas lost, "+
				"so copy its data directory before any repair", group, name))
	}
	for _, replica := range report.GetReplicas() {
		subject := fmt.Sprintf("the replica of shard %d on %s", replica.GetShard().GetId(), name)
		if replica.GetDiverged() {
			warnings = append(warnings, subject+" differs from the majority: it answers nothing, and is being replaced")
		} else if replica.GetDisputed() {
			warnings = append(warnings, subject+" differs from another, and no majority agrees: it answers nothing, "+
				"and no replica is copied or replaced; start the shard's other nodes, or choose the replica to keep")
		}
	}
	if reason := report.GetBackfillBlockedReason(); reason != "" {
		warnings = append(warnings, DescribeBlockedBackfill(name, reason))
	}
	if report.GetLacksCells() {
		warnings = append(warnings, fmt.Sprintf("filtered searches on node %s are slow until it has built their index, "+
			"which it does unless its records need that memory", name))
	}
	if slices.ContainsFunc(report.GetReplicas(), (*peerpb.ReplicaReport).GetIndexFull) {
		warnings = append(warnings, fmt.Sprintf(
			"node %s has more records than its index has memory for, which is about %d: "+
				"delete records by id, or raise --memory-limit", name, report.EstimateCapacity(report)))
	}
	if report.GetLacksLocalStamp() {
		warnings = append(warnings, fmt.Sprintf(
			"node %s cannot write to its --run-dir, so a restart counts as a reboot; free space there", name))
	}
	if report.GetDiskFull() {
		warnings = append(warnings, fmt.Sprintf("node %s has too little free disk for anything but deletes", name))
	}
	return warnings
}

// PollNodes omits the nodes that do not answer in time. asLeader tells them that this node leads the metadata group.
func (m *Manager) PollNodes(
	ctx context.Context, ids []transport.NodeID, asLeader bool,
) map[transport.NodeID]*peerpb.PollResponse {
	return m.PollNodesWithin(ctx, pollTimeout, ids, asLeader)
}

// PollNodesWithin is PollNodes with another timeout.
func (m *Manager) PollNodesWithin(
	ctx context.Context, timeout time.Duration, ids []transport.NodeID, asLeader bool,
) map[transport.NodeID]*peerpb.PollResponse {
	request := &peerpb.PollRequest{PostponingNodes: m.listPostponingNodes()}
	if asLeader {
		request.Leader = uint64(m.config.Self.ID)
	}
	responses, err := concurrent.CallInParallel(ctx, timeout, ids,
		func(ctx context.Context, id transport.NodeID) (*peerpb.PollResponse, error) {
			send := func(ctx context.Context, client peerpb.ClusterClient) (*peerpb.PollResponse, error) {
				return client.Poll(ctx, request)
			}
			switch {
			case id == m.config.Self.ID:
				return m.servePoll(ctx, request)
			case asLeader:
				// Raft has no relay, so a node that answers only through one must not count as live in the placement.
				return send(ctx, m.getClient(id))
			}
			return callWithRelay(ctx, m, id, send)
		})
	if err != nil {
		m.config.Logger.Debug("a node did not answer a poll", "error", err)
	}
	for _, response := range responses {
		m.postponements.add(response.GetReport().GetPostponingNodes())
	}
	return responses
}

func (m *Manager) servePoll(ctx context.Context, request *peerpb.PollRequest) (response *peerpb.PollResponse, err error) {
	if request.Leader != 0 {
		m.leaderHint.Store(request.Leader)
		m.recordLeaderContact()
	}
	response = &peerpb.PollResponse{StateVersion: m.getStateVersion()}
	if response.StateVersion == 0 {
		return response, nil
	}
	if group := m.getMetadataGroup(); group != nil {
		response.MetadataGroup = group.GetStatus().ToShardInfo(uint64(metadata.MetadataGroup), nil)
	}
	if response.Report, err = m.config.LocalData.GetReport(ctx, &peerpb.GetReportRequest{}); err != nil {
		return nil, err
	}
	m.postponements.add(request.PostponingNodes)
	response.Report.PostponesFinalization, response.Report.PostponingNodes = m.config.PostponesFinalization, m.listPostponingNodes()
	return response, nil
}

func extractReports(responses map[transport.NodeID]*peerpb.PollResponse) map[transport.NodeID]*peerpb.NodeReport {
	reports := make(map[transport.NodeID]*peerpb.NodeReport, len(responses))
	for id, response := range responses {
		if response.Report != nil {
			reports[id] = response.Report
		}
	}
	return reports
}

func (m *Manager) recordLeaderContact() { m.lastLeaderContact.Store(new(time.Now())) }

// HasLeaderContact reports whether the metadata leader has polled this node lately.
func (m *Manager) HasLeaderContact() bool {
	last := m.lastLeaderContact.Load()
	return last != nil && time.Since(*last) < maxMissedPolls*m.config.PollInterval
}

// newReportedModel is NewModel for a node that does not track downtimes: it
// counts on no node without a report.
func (m *Manager) newReportedModel(
	state *metadata.State, reports map[transport.NodeID]*peerpb.NodeReport,
) *placement.Cluster {
	model := metadata.NewModel(state, reports, func(transport.NodeID) time.Duration { return m.config.ReplaceAfter })
	model.ReplaceAfter = m.config.ReplaceAfter
	return model
}
