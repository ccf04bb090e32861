package cluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// minLagTimeout applies if Config.ReplaceAfter is shorter. It outlasts the start of a catch-up, in which a node gains nothing.
	minLagTimeout = 20 * time.Second
	// A node's backlog is compared backlogSampleCount times in each timeout.
	backlogSampleCount = 4
)

// laggingNode is a node with a replica that does not serve, although another replica of its shard does.
type laggingNode struct {
	// duration omits the time in which the node rebuilt an index, or in which writes saturated the cluster.
	duration time.Duration
	// The node had sampledBacklog when duration was sampledAt.
	sampledAt      time.Duration
	sampledBacklog uint64
	// cannotCatchUp means that duration has reached the timeout, and that the backlog did not shrink between the last samples.
	cannotCatchUp bool
}

// laggingNodes is what the metadata leader has seen of the members that lag.
type laggingNodes map[transport.NodeID]laggingNode

// addPoll returns the entries after a poll of nodes, which came step after the previous one.
func (l laggingNodes) addPoll(
	nodes []metadata.Node, reports map[transport.NodeID]*peerpb.NodeReport, step, replaceAfter time.Duration,
) laggingNodes {
	next, servedWeights, timeout := laggingNodes{}, collectServedWeights(reports), max(replaceAfter, minLagTimeout)
	// Such writes run at the speed of the faster machines, so a slower one falls behind although it takes any usual load.
	// One shard suffices, because its writers' batches also set the rate of the others.
	isSaturated := slices.ContainsFunc(slices.Collect(maps.Values(reports)), (*peerpb.NodeReport).GetLeadsSaturatedShard)
	for _, node := range nodes {
		entry, wasLagging := l[node.ID]
		replicas := reports[node.ID].GetReplicas()
		backlog, isLagging := sumBacklog(replicas, servedWeights)
		switch {
		case slices.ContainsFunc(replicas, (*peerpb.ReplicaReport).GetRebuilding):
			entry.cannotCatchUp = false
		case reports[node.ID] == nil && wasLagging: // A slow node misses some polls, and has that time as its downtime.
		case !isLagging:
			continue
		case !wasLagging || isSaturated:
			entry.sampledAt, entry.sampledBacklog, entry.cannotCatchUp = entry.duration, backlog, false
		default:
			if entry.duration += step; entry.duration-entry.sampledAt >= timeout/backlogSampleCount {
				entry.cannotCatchUp = entry.duration >= timeout && backlog >= entry.sampledBacklog
				entry.sampledAt, entry.sampledBacklog = entry.duration, backlog
			}
		}
		next[node.ID] = entry
	}
	return next
}

// collectServedWeights returns the highest indexed weight of each shard that has a serving replica.
func collectServedWeights(reports map[transport.NodeID]*peerpb.NodeReport) map[uint64]uint64 {
	weights := map[uint64]uint64{}
	for _, report := range reports {
		for _, replica := range report.GetReplicas() {
			if id := replica.GetShard().GetId(); replica.Serving {
				weights[id] = max(weights[id], replica.IndexedWeight)
			}
		}
	}
	return weights
}

// sumBacklog returns the weight by which the replicas that do not serve are behind, and whether there is any such replica.
// It ignores full indexes, which need memory and not time.
func sumBacklog(replicas []*peerpb.ReplicaReport, servedWeights map[uint64]uint64) (backlog uint64, isLagging bool) {
	for _, replica := range replicas {
		if weight, isServed := servedWeights[replica.GetShard().GetId()]; isServed && !replica.Serving && !replica.IndexFull {
			backlog, isLagging = backlog+weight-min(weight, replica.IndexedWeight), true
		}
	}
	return backlog, isLagging
}

func describeTooSlowNode(name string) string {
	return fmt.Sprintf("node %s could not keep up with the writes, so other nodes take its replicas; "+
		"repair the machine and restart the node, or decommission it", name)
}

func (m *Manager) logTooSlowNodes(previous, state *metadata.State) {
	for _, node := range state.Nodes {
		switch before := previous.FindNode(node.ID); {
		case before == nil || before.IsTooSlow == node.IsTooSlow:
		case node.IsTooSlow:
			m.config.Logger.Warn("a node cannot catch up, so its replicas are re-created elsewhere", "member", node.Name)
		default:
			m.config.Logger.Info("a node that was too slow may hold replicas again", "member", node.Name)
		}
	}
}
