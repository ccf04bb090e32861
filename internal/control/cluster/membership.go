package cluster

import (
	"context"
	"fmt"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// The limits on the members of a cluster.
const (
	maxNodeCount    = 1000
	maxNameBytes    = 128
	maxAddressBytes = 300
)

const (
	// A node keeps its name if it answers one of probeCount probes.
	probeCount    = 4
	probeInterval = 250 * time.Millisecond
)

func newDescriptor(node Node) *peerpb.NodeDescriptor {
	return &peerpb.NodeDescriptor{
		Id: uint64(node.ID), Name: node.Name, Zone: node.Zone, MemoryLimit: node.MemoryLimit,
		PeerAddress: node.PeerAddress, GrpcAddress: node.GRPCAddress, HttpAddress: node.HTTPAddress,
		BuildVersion: uint32(node.BuildVersion),
	}
}

func newNode(descriptor *peerpb.NodeDescriptor) Node {
	return Node{
		ID: transport.NodeID(descriptor.GetId()), Name: descriptor.GetName(), Zone: descriptor.GetZone(), MemoryLimit: descriptor.GetMemoryLimit(),
		PeerAddress: descriptor.GetPeerAddress(), GRPCAddress: descriptor.GetGrpcAddress(), HTTPAddress: descriptor.GetHttpAddress(),
		BuildVersion: version.Version(descriptor.GetBuildVersion()),
	}
}

// inheritFrom returns n with the fields that the cluster has assigned to previous.
func (n Node) inheritFrom(previous *Node) Node {
	n.Decommissioning, n.Copyset = previous.Decommissioning, previous.Copyset
	return n
}

func validateNode(node Node) error {
	switch {
	case node.Name == "" || len(node.Name) > maxNameBytes || !utf8.ValidString(node.Name):
		return apierror.New(apierror.InvalidArgument, "node name is %.200q, expected 1 to %d bytes of UTF-8", node.Name, maxNameBytes)
	case len(node.Zone) > maxNameBytes || !utf8.ValidString(node.Zone):
		return apierror.New(apierror.InvalidArgument, "zone is %.200q, expected at most %d bytes of UTF-8", node.Zone, maxNameBytes)
	case node.ID == 0 || node.PeerAddress == "":
		return apierror.New(apierror.InvalidArgument, "node %s has ID %d and peer address %q, expected both to be set", node.Name, node.ID, node.PeerAddress)
	case max(len(node.PeerAddress), len(node.GRPCAddress), len(node.HTTPAddress)) > maxAddressBytes:
		return apierror.New(apierror.InvalidArgument, "an address of node %s exceeds the limit of %d bytes", node.Name, maxAddressBytes)
	}
	return checkBuildVersion(node, version.Previous)
}

func (m *Manager) serveJoin(ctx context.Context, request *peerpb.JoinRequest) (*peerpb.JoinResponse, error) {
	node := newNode(request.Node)
	if err := validateNode(node); err != nil {
		return nil, err
	}
	if err := m.CheckAttached(); err != nil {
		return nil, err
	}
	// The node would take its incarnation from a state that does not have the new one yet.
	if state := m.GetState(); state != nil && state.isPending(m.incarnation.Load().transition) {
		return nil, apierror.New(apierror.Unavailable, "node %s cannot join yet: %s", node.Name, m.describeUnfinishedCommand(state))
	}
	// A node that init listed needs no metadata leader, which may depend on it.
	if current := m.localCopy.current.Load(); current != nil && current.FindNode(node.ID) != nil {
		return &peerpb.JoinResponse{State: current.data}, nil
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
	var deadID transport.NodeID
	var downIDs []transport.NodeID
	if namesake := state.FindNodeByName(node.Name); namesake != nil && namesake.ID != node.ID && !state.HasDeparted(node.ID) {
		if m.probeNamesake(ctx, *namesake, node) {
			return nil, apierror.New(apierror.InvalidArgument,
				"the name %s belongs to the live node at %s; choose another --name", node.Name, namesake.PeerAddress)
		}
		deadID, downIDs = namesake.ID, state.listUnavailablePeers(namesake.ID, m.CollectReports(ctx))
	}
	admit := func(state *State) error { return state.admitNode(node, deadID, downIDs) }
	if _, err := m.Update(ctx, admit); err != nil {
		return nil, err
	}
	return &peerpb.JoinResponse{State: m.localCopy.current.Load().data}, nil
}

// listUnavailablePeers returns the nodes without a report, the unconfirmed copies,
// and the nodes that are fenced in a group where node votes.
func (s *State) listUnavailablePeers(node transport.NodeID, reports map[transport.NodeID]*peerpb.NodeReport) []transport.NodeID {
	return slices.DeleteFunc(listNodeIDs(s.Nodes), func(peer transport.NodeID) bool {
		canVote := reports[peer] != nil && len(reports[peer].AwaitedVoters) == 0
		return canVote && !slices.ContainsFunc(s.listGroups(), func(shard *Shard) bool {
			return isFenced(reports[peer], shard.ID) && slices.Contains(shard.Members, peer) && slices.Contains(shard.Members, node)
		})
	})
}

// probeNamesake reports whether namesake, which joiner would replace, answers.
func (m *Manager) probeNamesake(ctx context.Context, namesake, joiner Node) bool {
	if m.GetState().isVacant(namesake.ID) {
		return false // No process has a vacant ID.
	}
	for range probeCount {
		if len(m.pollNodes(ctx, []transport.NodeID{namesake.ID}, false)) > 0 {
			return true
		}
		if namesake.PeerAddress == joiner.PeerAddress &&
			m.config.Transport.ProbeAddress(ctx, joiner.ID, joiner.PeerAddress) == transport.Running {
			return false // Two live nodes cannot listen at one address.
		}
		// The transport may have learned the address of a process that ran on a copy of the namesake's data.
		m.config.Transport.SetAddress(namesake.ID, namesake.PeerAddress)
		waitForEvent(ctx, nil, probeInterval)
	}
	return false
}

// HasDeparted reports whether id was retired or decommissioned.
func (s *State) HasDeparted(id transport.NodeID) bool {
	return slices.Contains(s.RetiredNodes, id) || slices.Contains(s.DecommissionedNodes, id)
}

// WasReplaced reports whether id has departed, and other nodes have all the data that it had.
func (s *State) WasReplaced(id transport.NodeID) bool {
	return s.HasDeparted(id) && !slices.Contains(s.LostNodes, id)
}

// admitNode adds node, or lets it replace deadID, which has the same name. The nodes
// in downIDs may have lost their disks, so they do not count toward a majority.
func (s *State) admitNode(node Node, deadID transport.NodeID, downIDs []transport.NodeID) error {
	if s.FindNode(node.ID) != nil || s.HasDeparted(node.ID) {
		return nil
	}
	if err := checkBuildVersion(node, s.GetClusterVersion()); err != nil {
		return err
	}
	namesake := s.FindNodeByName(node.Name)
	switch {
	case namesake == nil && len(s.Nodes) >= maxNodeCount:
		return apierror.New(apierror.InvalidArgument, "the cluster has reached the limit of %d nodes", maxNodeCount)
	case namesake == nil:
		s.Nodes = append(s.Nodes, node)
		return nil
	case namesake.ID != deadID:
		return apierror.New(apierror.Unavailable, "another node has just joined under the name %s", node.Name)
	case s.isBeingRecovered(namesake.ID):
		return apierror.New(apierror.Unavailable,
			"an empty node cannot replace %s yet: %s", node.Name, s.describeUnfinishedRecovery(s.isBeingRecovered))
	}
	s.replaceNode(namesake, node)
	for _, shard := range s.listGroups() {
		// Retirement makes the old data directory useless, and it may be the only
		// way to regain this majority.
		if liveCount := s.countLiveNodes(shard.Members, downIDs); slices.Contains(shard.Members, deadID) && 2*liveCount <= len(shard.Members) {
			return apierror.New(apierror.Unavailable,
				"an empty node cannot replace %s: group %d would keep %d live replicas of %d, which is no majority; start %s on its previous data directory, or start the nodes that are down",
				node.Name, shard.ID, liveCount, len(shard.Members), node.Name)
		}
	}
	return nil
}

// replaceNode retires the ID of member, an element of s.Nodes, and gives its placement to successor.
func (s *State) replaceNode(member *Node, successor Node) {
	for _, shard := range s.listGroups() {
		if index := slices.Index(shard.Target, member.ID); index >= 0 {
			shard.Target[index] = successor.ID
		}
		if shard.PreferredLeader == member.ID {
			shard.PreferredLeader = successor.ID
		}
	}
	s.RetiredNodes = append(s.RetiredNodes, member.ID)
	*member = successor.inheritFrom(member)
}

func (s *State) countLiveNodes(ids, downIDs []transport.NodeID) (liveCount int) {
	for _, id := range ids {
		if s.FindNode(id) != nil && !slices.Contains(downIDs, id) {
			liveCount++
		}
	}
	return liveCount
}

// runDescriptorLoop records this node's addresses, name, zone, memory limit and
// build version if they changed in a restart.
func (m *Manager) runDescriptorLoop() {
	self := m.config.Self
	isOutdated := func(state *State) bool {
		recorded := state.FindNode(self.ID)
		return recorded != nil && *recorded != self.inheritFrom(recorded)
	}
	recordSelf := func(state *State) error {
		if namesake := state.FindNodeByName(self.Name); namesake != nil && namesake.ID != self.ID && isOutdated(state) {
			return m.fail(fmt.Errorf("%w: the data directory is that of node %s, and the name %s belongs to another node",
				ErrJoinRefused, state.FindNode(self.ID).Name, self.Name))
		}
		if recorded := state.FindNode(self.ID); recorded != nil {
			*recorded = self.inheritFrom(recorded)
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
		}
		if !concurrent.WaitForTick(m.lifetime, m.config.PollInterval) {
			return
		}
	}
}

// updateInBackground is Update for loops, which try again after an error.
func (m *Manager) updateInBackground(purpose string, mutate func(*State) error) {
	ctx, cancel := context.WithTimeout(m.lifetime, updateTimeout)
	defer cancel()
	if _, err := m.commitAndPublish(ctx, mutate); err != nil && m.lifetime.Err() == nil {
		m.config.Logger.Warn("cannot "+purpose, "error", err)
	}
}
