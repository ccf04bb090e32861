package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/lagbound/lagbound/internal/base/version"

	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/membership"
)

// checkReady returns nil if every replica that the cluster assigns to the node
// votes, and all its replicas answer index queries. Another node may then be
// taken down.
func (n *node) checkReady() error {
	state, data := n.cluster.GetState(), n.data.Load()
	if n.isDraining.Load() {
		return errors.New("the node is shutting down")
	}
	if err := n.credentials.tokens.CheckReadable(); err != nil {
		return err
	}
	if state == nil || data == nil {
		return errNotInitialized
	}
	if err := n.cluster.CheckAttached(); err != nil {
		return err
	}
	if err := n.checkStartIsConfirmed(state); err != nil {
		if successor := n.cluster.GetDiscoverer().DescribeSuccessor(); successor != "" {
			return fmt.Errorf("%s; if that recovery was a mistake: %w", successor, err)
		}
		if names := state.ListNodesBelow(version.Previous); len(names) > 0 {
			return fmt.Errorf("the node talks to no earlier release, because its metadata lacks the upgrade of %s to %s; "+
				"start that release here, or this one on all nodes: %w", strings.Join(names, ", "), version.Previous.GetRelease(), err)
		}
		return err
	}
	if n.isAwaitingVote(metadata.MetadataGroup, state.Metadata) {
		return errors.New("the replica of the metadata is recovering")
	}
	for _, assigned := range state.Shards {
		replica := data.Replicas.Get(assigned.ID)
		if replica != nil && replica.GetIndexStatus().IndexFull {
			return fmt.Errorf("shard %d: %w", assigned.ID, builder.ErrIndexFull)
		}
		if n.isAwaitingVote(membership.GroupID(assigned.ID), assigned) || replica != nil && !replica.GetIndexStatus().Serving {
			return fmt.Errorf("the replica of shard %d is recovering", assigned.ID)
		}
	}
	return nil
}

// isAwaitingVote reports whether the node should be a voter of a group, and is not.
func (n *node) isAwaitingVote(id membership.GroupID, assigned metadata.Shard) bool {
	self := n.transport.NodeID()
	if !slices.Contains(assigned.Target, self) {
		return false
	}
	group := n.host.GetGroup(id)
	return group == nil || !slices.ContainsFunc(group.GetStatus().Members, func(member membership.Member) bool {
		return member.Node == self && !member.Learner
	})
}
