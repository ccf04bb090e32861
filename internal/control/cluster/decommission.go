package cluster

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Decommission moves every replica off the node called name, and returns once
// that node has left the cluster. The moves continue if ctx ends first.
func (m *Manager) Decommission(ctx context.Context, name string) error {
	id, err := m.startDecommission(ctx, name)
	if err != nil {
		return err
	}
	for {
		changed := m.localCopy.watch()
		state := m.GetState()
		if node := state.FindNodeByName(name); node == nil || (node.ID != id && !node.Decommissioning) {
			return nil
		}
		if ctx.Err() != nil || m.lifetime.Err() != nil {
			return apierror.New(apierror.OutcomeUnknown, "node %s is still moving its replicas; repeat the request to wait for it", name)
		}
		waitForEvent(ctx, changed, m.config.PollInterval)
	}
}

func (m *Manager) startDecommission(ctx context.Context, name string) (id transport.NodeID, err error) {
	reports := m.CollectReports(ctx)
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	_, err = m.Update(ctx, func(state *State) error {
		node := state.FindNodeByName(name)
		if node == nil && slices.Contains(state.DecommissionedNames, name) {
			return nil
		}
		if node == nil {
			return apierror.New(apierror.NotFound, "the cluster has no node called %.200q", name)
		}
		if id = node.ID; node.Decommissioning {
			return nil
		}
		if err := m.newReportedModel(state, reports).CheckDecommission(placement.NodeID(id)); err != nil {
			return apierror.New(apierror.InvalidArgument, "%v", err)
		}
		node.Decommissioning = true
		return nil
	})
	return id, err
}

// removeDrainedNodes ends the decommissioning of nodes that hold no replica.
func (s *State) removeDrainedNodes(reports map[transport.NodeID]*peerpb.NodeReport) {
	s.Nodes = slices.DeleteFunc(s.Nodes, func(node Node) bool {
		// A shard that was split off and not yet observed may have any members.
		isDrained := node.Decommissioning && len(reports[node.ID].GetReplicas()) == 0 &&
			!slices.ContainsFunc(s.listGroups(), func(shard *Shard) bool {
				return shard.NextReplicaID == 0 || shard.hasReplica(node.ID) || slices.Contains(shard.Target, node.ID)
			})
		if isDrained {
			s.DecommissionedNodes = append(s.DecommissionedNodes, node.ID)
			s.DecommissionedNames = append(s.DecommissionedNames, node.Name)
		}
		return isDrained
	})
}
