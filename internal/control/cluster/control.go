package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// While shards move or split, the leader polls this many times as often.
	busyPollFactor = 4
	// Balancing waits until the set of live nodes is unchanged for this many poll
	// intervals, so that nodes that start together cause one rebalancing.
	stablePollCount = 3
)

// liveness is what the metadata leader has seen of the nodes. A new leader
// starts afresh, which delays repairs but never hastens one.
type liveness struct {
	lastPoll time.Time
	// downtimes has an entry for every member, which is 0 if it is live.
	downtimes      map[transport.NodeID]time.Duration
	stableDuration time.Duration
	// isAwaited holds each node's placement.Node.IsAwaited of the last plan.
	isAwaited map[placement.NodeID]bool

	outdatedStates outdatedStates
	laggingNodes   laggingNodes
}

// runPlanner calls model.Plan with whether each node was awaited, whether its disk may be hung, and whether it can catch up.
func (l *liveness) runPlanner(model *placement.Cluster) {
	for i, node := range model.Nodes {
		outdated, isOutdated := l.outdatedStates[transport.NodeID(node.ID)]
		model.Nodes[i].MayBeHung = node.Downtime == 0 && isOutdated && !outdated.hasAdvanced
		model.Nodes[i].IsAwaited = l.isAwaited[node.ID]
		model.Nodes[i].CannotCatchUp = node.Downtime == 0 && l.laggingNodes[transport.NodeID(node.ID)].cannotCatchUp
	}
	model.Plan()
	l.isAwaited = map[placement.NodeID]bool{}
	for _, node := range model.Nodes {
		l.isAwaited[node.ID] = node.IsAwaited
		if id := transport.NodeID(node.ID); node.Downtime < l.downtimes[id] {
			l.downtimes[id] = node.Downtime
		}
	}
}

// recordPoll counts at most maxStep since the previous poll, so that a pause of
// the leader is not taken for downtime of the others.
func (l *liveness) recordPoll(
	now time.Time, maxStep time.Duration, nodes []metadata.Node, reports map[transport.NodeID]*peerpb.NodeReport,
) {
	step := min(now.Sub(l.lastPoll), maxStep)
	downtimes := make(map[transport.NodeID]time.Duration, len(nodes))
	l.stableDuration += step
	for _, node := range nodes {
		previous, isKnown := l.downtimes[node.ID]
		switch {
		case reports[node.ID] != nil:
			downtimes[node.ID] = 0
		case previous == 0:
			downtimes[node.ID] = 1
		default:
			downtimes[node.ID] = previous + step
		}
		if !isKnown || (previous == 0) != (downtimes[node.ID] == 0) {
			l.stableDuration = 0
		}
	}
	l.lastPoll, l.downtimes = now, downtimes
}

// runControlLoop drives the cluster toward its placement while this node leads
// the metadata group.
func (m *Manager) runControlLoop() {
	var observed liveness
	for {
		interval := m.config.PollInterval
		if m.IsLeader() {
			m.runControlStep(&observed)
			if m.GetState().HasPendingChanges() {
				interval /= busyPollFactor
			}
		} else {
			observed = liveness{}
			if m.register.Load() != nil {
				interval /= busyPollFactor
			}
		}
		if !concurrent.WaitForTick(m.lifetime, interval) {
			return
		}
	}
}

func (m *Manager) runControlStep(observed *liveness) {
	polled := m.GetState()
	responses := m.PollNodes(m.lifetime, metadata.ListNodeIDs(polled.Nodes), true)
	previouslyOutdated := observed.outdatedStates
	reports := m.extractLiveReports(observed, polled, responses)

	replicasByShard := metadata.GroupReplicas(extractReports(responses))
	for id, response := range responses {
		if response.StateVersion < polled.Version {
			m.startPublishing(id)
		}
	}
	replicasByShard[uint64(metadata.MetadataGroup)] = metadata.ListMetadataReplicas(responses)

	m.updateInBackground("update the placement", func(state *metadata.State) error {
		// A recovery may have shortened the logs, whose earlier reports would then outrank every later one.
		if state.GetIncarnation().ID != polled.GetIncarnation().ID {
			return nil
		}
		// state may be newer than the poll, which then does not show that any node can store it.
		observed.outdatedStates.addNodesBelow(state.Version, responses, previouslyOutdated)
		if state.Version == polled.Version {
			state.ObserveFormerReplicas(extractReports(responses))
		}
		state.ObserveReplicas(replicasByShard)
		state.RemoveDrainedNodes(reports)
		model := metadata.NewModel(state, reports, func(id transport.NodeID) time.Duration { return observed.downtimes[id] })
		model.ReplaceAfter = m.config.ReplaceAfter
		model.Stable = observed.stableDuration >= stablePollCount*m.config.PollInterval
		observed.runPlanner(model)
		state.ApplyModel(model)
		return nil
	})
	state := m.GetState()
	m.logDecisions(polled, state)
	m.requestSplits(state, replicasByShard)
}

// requestSplits asks the leaders of shards with a reserved SplitID to split. The
// request names the range, so it can be repeated until the split is observed.
func (m *Manager) requestSplits(state *metadata.State, replicasByShard map[uint64][]metadata.ReportedReplica) {
	var ids []uint64
	for _, shard := range state.Shards {
		if shard.SplitID != 0 && metadata.FindLeader(replicasByShard[shard.ID]) != 0 {
			ids = append(ids, shard.ID)
		}
	}
	_, err := concurrent.CallInParallel(m.lifetime, callTimeout, ids,
		func(ctx context.Context, id uint64) (*peerpb.SplitResponse, error) {
			failpoint.Reach("cluster/split-reserved")
			shard := state.FindShard(id)
			request := &peerpb.SplitRequest{Range: peerpb.NewRange(shard.Range), NewShardId: shard.SplitID}
			return m.requestSplit(ctx, metadata.FindLeader(replicasByShard[id]), request)
		})
	if err != nil {
		m.config.Logger.Info("a shard did not split yet", "error", err)
	}
}

// requestSplit returns a refusal as an error.
func (m *Manager) requestSplit(
	ctx context.Context, leader transport.NodeID, request *peerpb.SplitRequest,
) (response *peerpb.SplitResponse, err error) {
	if leader == m.config.Self.ID {
		response, err = m.config.LocalData.Split(ctx, request)
	} else {
		response, err = peerpb.NewDataClient(m.config.Transport.GetConnection(leader)).Split(ctx, request)
	}
	if refusal := response.GetRefusal(); refusal != nil {
		err = apierror.FromProto(refusal.Error)
	}
	return response, err
}

func (m *Manager) logDecisions(previous, state *metadata.State) {
	if previous == state {
		return
	}
	m.logTooSlowNodes(previous, state)
	for _, shard := range state.ListGroups() {
		before := metadata.FindElement(previous.ListGroups(), func(other **metadata.Shard) bool { return (*other).ID == shard.ID })
		if before == nil {
			m.config.Logger.Info("a split created a shard", "shard", shard.ID, "range", shard.Range.String())
		} else if !slices.Equal((*before).Target, shard.Target) {
			m.config.Logger.Info("a group has a new target", "group", shard.ID,
				"from", previous.ListNames((*before).Target), "to", state.ListNames(shard.Target))
		}
	}
}
