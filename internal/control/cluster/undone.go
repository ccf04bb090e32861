package cluster

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// A node without a leader's polls compares stamps once in this many poll intervals.
const stampComparisonPollCount = 3

// runHistoryCheckLoop compares the local copy with a metadata leader's state after the start, and after each time
// without a leader's polls. A rollback of the other nodes causes one of those.
func (m *Manager) runHistoryCheckLoop() {
	for isChecked := false; ; {
		state, interval := m.GetState(), m.config.PollInterval
		if state != nil && !m.isDetached() && (!isChecked || !m.HasLeaderContact()) {
			if isChecked = m.checkHistory(state); !isChecked {
				interval /= busyPollFactor
			}
		}
		if !concurrent.WaitForTick(m.lifetime, interval) {
			return
		}
	}
}

// checkHistory reports whether it has a verdict. It detaches this node if every leader that answers has undone state,
// unless that rollback depends on a waiver. This node may then hold acknowledged writes, and stops the others instead.
func (m *Manager) checkHistory(state *metadata.State) (isChecked bool) {
	var leaders []transport.NodeID
	for _, node := range m.listLeaderCandidates() {
		response, _, err := m.callExchange(m.lifetime, node, &peerpb.ExchangeRequest{})
		if err != nil || !response.Served {
			continue
		}
		if current, err := metadata.DecodeState(response.State); err == nil {
			if !state.IsUndoneBy(current.State, m.config.Self.ID) {
				return true
			}
			leaders = append(leaders, node)
		}
	}
	if len(leaders) == 0 {
		return false
	}
	responses := m.compareStamps(state, append(m.listWitnessedNodes(state), leaders...), true, callTimeout)
	if slices.ContainsFunc(slices.Collect(maps.Values(responses)), (*peerpb.CompareStampResponse).GetHasStopped) ||
		slices.ContainsFunc(leaders, func(node transport.NodeID) bool { return responses[node] == nil }) {
		return false
	}
	m.detachAsUndone(state)
	return true
}

// runStampComparisonLoop reaches the rolled-back nodes that do not know this one, and so never ask for its stamps.
// It continues after detachAsUndone, until each node has been confirmed without a waiver.
func (m *Manager) runStampComparisonLoop() {
	isConfirmed := map[transport.NodeID]bool{}
	for concurrent.WaitForTick(m.lifetime, stampComparisonPollCount*m.config.PollInterval) {
		state, isUndone := m.GetState(), m.incarnation.Load().isUndone
		if !isUndone && (state == nil || m.isDetached() || m.HasLeaderContact()) {
			continue
		}
		nodes := slices.DeleteFunc(m.listWitnessedNodes(state), func(node transport.NodeID) bool { return isConfirmed[node] })
		for node, response := range m.compareStamps(state, nodes, isUndone, discovery.GuardTimeout) {
			isConfirmed[node] = isUndone && !response.HasStopped && !response.IsUnconfirmed
		}
	}
}

// listWitnessedNodes returns the members of which this node has a stamp.
func (m *Manager) listWitnessedNodes(state *metadata.State) []transport.NodeID {
	return slices.DeleteFunc(metadata.ListNodeIDs(state.ListNonVacantNodes()), func(node transport.NodeID) bool {
		return m.host.GetWitness().GetWitnessedStamp(uint64(node)).Epoch == 0
	})
}

// compareStamps returns the responses of those of nodes that answer. It calls in the incarnation that this node has
// when it is not detached, so no fork, recovery or other cluster is affected.
func (m *Manager) compareStamps(
	state *metadata.State, nodes []transport.NodeID, isUndone bool, timeout time.Duration,
) map[transport.NodeID]*peerpb.CompareStampResponse {
	incarnationID := cmp.Or(m.incarnation.Load().transition.ID, state.GetIncarnation().ID)
	responses, _ := concurrent.CallInParallel(m.lifetime, timeout, slices.Compact(slices.Sorted(slices.Values(nodes))),
		func(ctx context.Context, node transport.NodeID) (*peerpb.CompareStampResponse, error) {
			connection := m.config.Transport.GetForeignConnection(m.config.Transport.GetAddress(node), incarnationID)
			request := m.host.NewCompareStampRequest(node, m.config.Self.PeerAddress)
			request.IsUndone = isUndone
			response, err := peerpb.NewConfirmationClient(connection).CompareStamp(ctx, request)
			if status.Code(err) == codes.Unimplemented {
				return &peerpb.CompareStampResponse{}, nil
			}
			return response, err
		}) // Both callers repeat the calls that fail.
	return responses
}

// detachAsUndone isolates this process, and keeps its data.
func (m *Manager) detachAsUndone(state *metadata.State) {
	m.localCopy.mutex.Lock()
	defer m.localCopy.mutex.Unlock()
	local := *m.incarnation.Load()
	local.detachedID, local.isUndone = rand.Uint64()|1, true
	m.incarnation.Store(&local)
	m.updateTransport(nil, state)
	m.config.Logger.Error("the node stops serving", "reason", m.CheckAttached())
}
