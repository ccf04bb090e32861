package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/discovery"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const (
	// A node keeps its name if it answers one of probeCount probes.
	probeCount    = 4
	probeInterval = 250 * time.Millisecond
)

func (m *Manager) serveJoin(ctx context.Context, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	node := metadata.NewNode(request.Node)
	if err := metadata.ValidateNode(node); err != nil {
		return nil, err
	}
	if err := m.CheckAttached(); err != nil {
		return nil, err
	}
	// The node would take its incarnation from a state that does not have the new one yet.
	if state := m.GetState(); state != nil && state.IsPending(m.incarnation.Load().transition) {
		return nil, apierror.New(apierror.Unavailable, "node %s cannot join yet: %s", node.Name, m.DescribeUnfinishedCommand(state))
	}
	// A node that init listed needs no metadata leader, which may depend on it.
	if current := m.localCopy.current.Load(); current != nil && current.FindNode(node.ID) != nil {
		return &peerpb.JoinResponse{State: current.Data}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout+probeCount*callTimeout)
	defer cancel()
	state, err := m.Refresh(ctx)
	if err != nil {
		// Before ctx ends, Refresh fails only if this node cannot store the leader's state. It may be the only seed.
		if leader := transport.NodeID(m.leaderHint.Load()); ctx.Err() == nil && leader != 0 && leader != m.config.Self.ID {
			return m.getClient(leader).Join(ctx, request)
		}
		return nil, err
	}
	former := metadata.NewFormerMembership(request.Former)
	if err := m.checkRejoin(ctx, state, node, former); err != nil {
		return nil, err
	}
	var deadID transport.NodeID
	var downIDs []transport.NodeID
	if namesake := state.FindNodeByName(node.Name); namesake != nil && namesake.ID != node.ID && !state.HasDeparted(node.ID) {
		if m.probeNamesake(ctx, *namesake, node) {
			return nil, apierror.New(apierror.InvalidArgument,
				"the name %s belongs to the live node at %s; choose another --name", node.Name, namesake.PeerAddress)
		}
		// A fenced replica has no history, so the reports follow the comparison.
		deadID, downIDs = namesake.ID, m.listConflictingPeers(ctx, state, namesake.ID)
		downIDs = append(downIDs, state.ListUnavailablePeers(namesake.ID, m.CollectReports(ctx))...)
	}
	admit := func(state *metadata.State) error {
		if err := state.CheckRejoin(node, former); err != nil {
			return err
		}
		return state.AdmitNode(node, deadID, downIDs)
	}
	if _, err := m.Update(ctx, admit); err != nil {
		return nil, err
	}
	return &peerpb.JoinResponse{State: m.localCopy.current.Load().Data}, nil
}

// listConflictingPeers returns the other voters of node's groups that cannot form a majority, because their logs conflict.
func (m *Manager) listConflictingPeers(ctx context.Context, state *metadata.State, node transport.NodeID) []transport.NodeID {
	groupsByNode := map[transport.NodeID][]membership.GroupID{}
	for _, group := range state.ListGroups() {
		for _, voter := range group.Members {
			if voter != node && slices.Contains(group.Members, node) {
				groupsByNode[voter] = append(groupsByNode[voter], membership.GroupID(group.ID))
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return m.host.ListConflictingNodes(ctx, groupsByNode)
}

// checkRejoin is State.CheckRejoin, and also refuses a machine that advertises a name which now leads to its replacement.
func (m *Manager) checkRejoin(
	ctx context.Context, state *metadata.State, node metadata.Node, former *metadata.FormerMembership,
) error {
	if err := state.CheckRejoin(node, former); err != nil || former == nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeCount*callTimeout)
	defer cancel()
	if m.config.Transport.ProbeAddress(ctx, node.ID, node.PeerAddress) != transport.Running {
		return apierror.New(apierror.Unavailable, "the peer address %s does not lead from %s to this process of node %s",
			node.PeerAddress, m.config.Self.Name, node.Name)
	}
	return nil
}

// probeNamesake reports whether namesake, which joiner would replace, answers.
func (m *Manager) probeNamesake(ctx context.Context, namesake, joiner metadata.Node) bool {
	if m.GetState().IsVacant(namesake.ID) {
		return false // No process has a vacant ID.
	}
	ctx, cancel := context.WithTimeout(ctx, probeCount*(pollTimeout+probeInterval))
	defer cancel()
	// The first poll may use the connection to a dead machine. A slow namesake has the remaining time for the next.
	for i, timeout := 0, pollTimeout; i < probeCount; i, timeout = i+1, discovery.GuardTimeout {
		if len(m.PollNodesWithin(ctx, timeout, []transport.NodeID{namesake.ID}, false)) > 0 {
			return true
		}
		if namesake.PeerAddress == joiner.PeerAddress &&
			m.config.Transport.ProbeAddress(ctx, joiner.ID, joiner.PeerAddress) == transport.Running {
			return false // Two live nodes cannot listen at one address.
		}
		// The transport may have learned the address of a process that ran on a copy of the namesake's data.
		m.config.Transport.SetAddress(namesake.ID, namesake.PeerAddress)
		concurrent.WaitForEvent(ctx, nil, probeInterval)
	}
	return false
}

// runDescriptorLoop records this node's addresses, name, zone, memory limit and
// build version if they changed in a restart. It also clears an IsTooSlow from before the restart.
func (m *Manager) runDescriptorLoop() {
	self, hasRecorded := m.config.Self, false
	describeSelf := func(recorded *metadata.Node) metadata.Node {
		current := self.InheritFrom(recorded)
		current.IsTooSlow = current.IsTooSlow && hasRecorded
		return current
	}
	isOutdated := func(state *metadata.State) bool {
		recorded := state.FindNode(self.ID)
		return recorded != nil && *recorded != describeSelf(recorded)
	}
	recordSelf := func(state *metadata.State) error {
		if namesake := state.FindNodeByName(self.Name); namesake != nil && namesake.ID != self.ID && isOutdated(state) {
			return m.fail(fmt.Errorf("%w: the data directory is that of node %s, and the name %s belongs to another node",
				discovery.ErrJoinRefused, state.FindNode(self.ID).Name, self.Name))
		}
		if recorded := state.FindNode(self.ID); recorded != nil {
			*recorded = describeSelf(recorded)
		}
		return nil
	}
	// An outdated copy must not replace the addresses of its original.
	for !m.host.HasPassedStartupCheck() {
		if !concurrent.Sleep(m.lifetime, exchangeRetryInterval) {
			return
		}
	}
	for {
		if state := m.GetState(); state != nil && isOutdated(state) && !m.isDetached() {
			m.updateInBackground("record this node's addresses", recordSelf)
		} else if state != nil && m.HasLeaderContact() {
			hasRecorded = true
		}
		if !concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
			return
		}
	}
}

// updateInBackground is Update for loops, which try again after an error.
func (m *Manager) updateInBackground(purpose string, mutate func(*metadata.State) error) {
	ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
	defer cancel()
	if _, err := m.commitAndPublish(ctx, mutate); err != nil && m.lifetime.Err() == nil {
		m.config.Logger.Warn("cannot "+purpose, "error", err)
	}
}
