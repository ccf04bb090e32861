package cluster

import (
	"context"
	"strings"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/failpoint"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// FinalizeUpgrade raises the cluster version to that of this build, even if a node postpones that.
// It needs every member. Repeating it is safe.
//
// First each member makes the previous release refuse its directory. Only then does one update
// activate the new formats, so no node can return to a release that would misread them.
func (m *Manager) FinalizeUpgrade(ctx context.Context) error {
	_, err := m.Update(ctx, func(state *metadata.State) error {
		if state.IsFinalized() {
			return nil
		}
		reports := m.CollectReports(ctx)
		if err := checkFinalizable(state.DescribePendingUpgrade(reports)); err != nil {
			return err
		}
		// The update commits only if state is still the newest, and so no other node has joined.
		if err := m.prepareFinalization(ctx, metadata.ListNodeIDs(state.ListNonVacantNodes())); err != nil {
			return err
		}
		failpoint.Reach("cluster/finalization-prepared")
		state.ClusterVersion = version.Current
		state.ObserveFormerReplicas(reports)
		return nil
	})
	if err == nil {
		m.config.Logger.Info("the upgrade is finalized", "release", version.Current.GetRelease())
		m.PublishAndWait(ctx, pollTimeout)
	}
	return err
}

// checkFinalizable keeps a finalization that cannot succeed from ending the rollback of some nodes.
func checkFinalizable(upgrade *lagboundv1.PendingUpgrade) error {
	switch {
	case len(upgrade.OutdatedNodes) > 0:
		return apierror.New(apierror.InvalidArgument, "finalization needs release %s on every node; upgrade %s",
			upgrade.Release, strings.Join(upgrade.OutdatedNodes, ", "))
	case len(upgrade.DownNodes) > 0:
		return apierror.New(apierror.Unavailable, "finalization needs every node; start, replace or decommission %s",
			strings.Join(upgrade.DownNodes, ", "))
	}
	return nil
}

// prepareFinalization is the first step of a finalization. After it, none of nodes can run the previous release.
func (m *Manager) prepareFinalization(ctx context.Context, nodes []transport.NodeID) error {
	request := &peerpb.PrepareFinalizationRequest{ClusterVersion: uint32(version.Current)}
	prepare := func(ctx context.Context, client peerpb.ClusterClient) (*peerpb.PrepareFinalizationResponse, error) {
		return client.PrepareFinalization(ctx, request)
	}
	_, err := concurrent.CallInParallel(ctx, updateTimeout, nodes,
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
	if state := m.GetState(); state != nil && state.IsBeforePreviousRelease() {
		m.config.Logger.Warn("the cluster has not finalized an upgrade to required_release, so this node talks only to nodes "+
			"of its own release; upgrade all nodes at once, or roll the cluster to required_release first",
			"required_release", version.Previous.GetRelease())
	}
	for concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
		if !m.IsLeader() || !m.isFinalizationDue(m.GetState()) {
			continue
		}
		ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
		if err := m.FinalizeUpgrade(ctx); err != nil && m.lifetime.Err() == nil {
			m.config.Logger.Warn("cannot finalize the upgrade", "error", err)
		}
		cancel()
	}
}

func (m *Manager) isFinalizationDue(state *metadata.State) bool {
	if state.IsFinalized() || len(state.ListNodesBelow(version.Current)) > 0 {
		return false
	}
	upgrade := state.DescribePendingUpgrade(m.CollectReports(m.lifetime))
	return checkFinalizable(upgrade) == nil && len(upgrade.PostponingNodes) == 0
}
