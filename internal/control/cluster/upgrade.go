package cluster

import (
	"context"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// FinalizeUpgrade raises the cluster version to that of this build, even if a node postpones that.
// It needs every member, and reports whether this call raised the version. Repeating it is safe.
//
// First each member makes the previous release refuse its directory. Only then does one update
// activate the new formats, so no node can return to a release that would misread them.
func (m *Manager) FinalizeUpgrade(ctx context.Context) (isRaised bool, err error) {
	_, err = m.Update(ctx, func(state *State) error {
		if isRaised = !state.IsFinalized(); !isRaised {
			return nil
		}
		if err := checkFinalizable(state, m.CollectReports(ctx)); err != nil {
			return err
		}
		// The update commits only if state is still the newest, and so no other node has joined.
		if err := m.prepareFinalization(ctx, listNodeIDs(state.ListNonVacantNodes())); err != nil {
			return err
		}
		failpoint.Reach("cluster/finalization-prepared")
		state.ClusterVersion = version.Current
		return nil
	})
	if err != nil {
		return false, err
	}
	if isRaised {
		m.config.Logger.Info("finalized the upgrade", "release", version.Current.GetRelease())
	}
	m.PublishAndWait(ctx, pollTimeout)
	return isRaised, nil
}

// checkFinalizable keeps a finalization that cannot succeed from ending the rollback of some nodes.
func checkFinalizable(state *State, reports map[transport.NodeID]*peerpb.NodeReport) error {
	var outdatedNames, silentNames []string
	for _, node := range state.ListNonVacantNodes() {
		if report := reports[node.ID]; report == nil {
			silentNames = append(silentNames, node.Name)
		} else if report.BuildVersion < uint32(version.Current) {
			outdatedNames = append(outdatedNames, node.Name)
		}
	}
	switch {
	case len(outdatedNames) > 0:
		return apierror.New(apierror.InvalidArgument, "finalization needs release %s on every node; upgrade %s",
			version.Current.GetRelease(), strings.Join(outdatedNames, ", "))
	case len(silentNames) > 0:
		return apierror.New(apierror.Unavailable, "finalization needs every node; start, replace or decommission %s",
			strings.Join(silentNames, ", "))
	}
	return nil
}

// prepareFinalization is the first step of a finalization. After it, none of nodes can run the previous release.
func (m *Manager) prepareFinalization(ctx context.Context, nodes []transport.NodeID) error {
	request := &peerpb.PrepareFinalizationRequest{ClusterVersion: uint32(version.Current)}
	prepare := func(ctx context.Context, client peerpb.ClusterClient) (*peerpb.PrepareFinalizationResponse, error) {
		return client.PrepareFinalization(ctx, request)
	}
	_, err := callInParallel(ctx, updateTimeout, nodes,
		func(ctx context.Context, node transport.NodeID) (*peerpb.PrepareFinalizationResponse, error) {
			return callWithRelay(ctx, m, node, prepare)
		})
	if err != nil {
		return apierror.New(apierror.Unavailable, "a node has not recorded that it needs release %s: %v",
			version.Current.GetRelease(), err)
	}
	return nil
}

func (m *Manager) servePrepareFinalization(
	_ context.Context, request *peerpb.PrepareFinalizationRequest,
) (*peerpb.PrepareFinalizationResponse, error) {
	if buildVersion := uint32(m.config.Self.BuildVersion); request.ClusterVersion != buildVersion {
		return nil, apierror.New(apierror.InvalidArgument, "cluster_version is %d, and node %s has build version %d",
			request.ClusterVersion, m.config.Self.Name, buildVersion)
	}
	return &peerpb.PrepareFinalizationResponse{}, m.config.RequireCurrentRelease()
}

// runFinalizationLoop finalizes the upgrade once this node leads, every member runs this build, and none postpones it.
func (m *Manager) runFinalizationLoop() {
	if state := m.GetState(); state != nil && len(state.ListNodesBelow(version.Previous)) > 0 {
		m.config.Logger.Warn("some nodes last ran a release before required_release, so this node talks only to nodes "+
			"of its own release; upgrade all nodes at once, or roll the cluster to required_release first",
			"nodes", state.ListNodesBelow(version.Previous), "required_release", version.Previous.GetRelease())
	}
	for concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
		if !m.IsLeader() || !m.isFinalizationDue(m.GetState()) {
			continue
		}
		ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
		if _, err := m.FinalizeUpgrade(ctx); err != nil && m.lifetime.Err() == nil {
			m.config.Logger.Warn("cannot finalize the upgrade", "error", err)
		}
		cancel()
	}
}

func (m *Manager) isFinalizationDue(state *State) bool {
	if state.IsFinalized() || len(state.ListNodesBelow(version.Current)) > 0 {
		return false
	}
	reports := m.CollectReports(m.lifetime)
	isPostponing := func(node Node) bool { return reports[node.ID].GetPostponesFinalization() }
	return checkFinalizable(state, reports) == nil && !slices.ContainsFunc(state.Nodes, isPostponing)
}
