package cluster

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/control/placement"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// Decommission moves every replica off the node called name, and returns once
// that node has left the cluster. The moves continue if ctx ends first.
func (m *Manager) Decommission(ctx context.Context, name string) error {
	id, err := m.startDecommission(ctx, name)
	if err != nil {
		return err
	}
	var observed liveness
	for {
		changed := m.localCopy.watch()
		state := m.GetState()
		if node := state.FindNodeByName(name); node == nil || (node.ID != id && !node.Decommissioning) {
			return nil
		}
		if ctx.Err() != nil || m.lifetime.Err() != nil {
			return apierror.New(apierror.OutcomeUnknown,
				"node %s is still moving its replicas; repeat the request to wait for it", name)
		}
		if time.Since(observed.lastPoll) >= m.config.PollInterval {
			if err := m.checkHungDisks(ctx, &observed, state, name); err != nil {
				return err
			}
		}
		concurrent.WaitForEvent(ctx, changed, m.config.PollInterval)
	}
}

// checkHungDisks polls the nodes. It returns an error if hung disks prevent the decommission
// of the member called name, or prevent this node from learning of its end.
func (m *Manager) checkHungDisks(ctx context.Context, observed *liveness, state *metadata.State, name string) error {
	responses := m.PollNodes(ctx, metadata.ListNodeIDs(state.Nodes), false)
	reports, liveReports := extractReports(responses), m.extractLiveReports(observed, state, responses)
	hungIDs := slices.DeleteFunc(metadata.ListNodeIDs(state.Nodes), func(id transport.NodeID) bool {
		return reports[id] == liveReports[id]
	})
	if slices.Contains(hungIDs, m.config.Self.ID) {
		return apierror.New(apierror.OutcomeUnknown, "the disk of %s is full or hung; "+
			"repeat the request at another node to wait for the decommission of %s", m.config.Self.Name, name)
	}
	id := placement.NodeID(state.FindNodeByName(name).ID)
	err := m.newReportedModel(state, liveReports).CheckDecommission(id)
	if err != nil && m.newReportedModel(state, reports).CheckDecommission(id) == nil {
		return apierror.New(apierror.OutcomeUnknown, "the decommission has started, but the disk of %s is full or hung: %v",
			strings.Join(state.ListNames(hungIDs), ", "), err)
	}
	return nil
}

func (m *Manager) startDecommission(ctx context.Context, name string) (id transport.NodeID, err error) {
	reports := m.CollectReports(ctx)
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	_, err = m.Update(ctx, func(state *metadata.State) error {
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
		model := m.newReportedModel(state, reports)
		if err := model.CheckDecommission(placement.NodeID(id)); err != nil {
			return apierror.New(apierror.InvalidArgument, "%v", err)
		}
		node.Decommissioning, node.KeepsZones = true, model.CanKeepZones(placement.NodeID(id))
		return nil
	})
	return id, err
}
