package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/version"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/coordinator"
	"github.com/lagbound/lagbound/internal/index/builder"
	"github.com/lagbound/lagbound/internal/replication/membership"
	"github.com/lagbound/lagbound/internal/shard/dataservice"
	"github.com/lagbound/lagbound/internal/shard/divergence"
)

const peerCheckInterval = 500 * time.Millisecond

// readiness is what checkReady remembers.
type readiness struct {
	// hasRecovered is set once all replicas vote and serve, until one is found damaged.
	hasRecovered atomic.Bool
	// unservedShard is one that neither this node nor a peer within its reach served at the last check, or 0.
	unservedShard atomic.Uint64
	// servesMostReplicas is the monitor's latest result of the method of that name.
	servesMostReplicas atomic.Bool
	// checkIsolation is the coordinator's CheckIsolation.
	checkIsolation func() error
}

// checkReady returns nil if the node can answer requests, and another node may be taken down.
//
// A node becomes ready once every replica that the cluster assigns to it votes and answers index queries.
// It then stays ready while a replica is added, and while a voter falls behind as long as a peer answers for that shard.
func (n *node) checkReady() error {
	state, data := n.cluster.GetState(), n.data.Load()
	if n.isDraining.Load() {
		return errors.New("the node is shutting down")
	}
	if err := n.credentials.tokens.CheckReadable(); err != nil {
		return err
	}
	if state == nil || data == nil {
		return cmp.Or(n.cluster.GetDiscoverer().GetRejoinError(), errNotInitialized)
	}
	if err := n.cluster.CheckAttached(); err != nil {
		return err
	}
	if err := n.checkStartIsConfirmed(state); err != nil {
		if successor := n.cluster.GetDiscoverer().DescribeSuccessor(); successor != "" && len(n.host.GetConfirmationStatus().Awaited) == 0 {
			return fmt.Errorf("%s; if that recovery was a mistake: %w", successor, err)
		}
		if state.IsBeforePreviousRelease() {
			return fmt.Errorf("the node talks to no earlier release, because its metadata lacks a finalized upgrade to %s; "+
				"start that release here, or this one on all nodes: %w", version.Previous.GetRelease(), err)
		}
		return err
	}
	if err := checkReplicasAreIntact(data); err != nil {
		n.readiness.hasRecovered.Store(false)
		return err
	}
	recovering := n.listRecoveringShards(state, data)
	switch unserved := n.readiness.unservedShard.Load(); {
	case n.readiness.hasRecovered.Load() && slices.Contains(recovering, unserved):
		return fmt.Errorf("the replica of shard %d is recovering, and no node that this one reaches serves that shard", unserved)
	case n.readiness.hasRecovered.Load():
	case n.isAwaitingVote(metadata.MetadataGroup, state.Metadata):
		return errors.New("the replica of the metadata is recovering")
	case len(recovering) > 0:
		return fmt.Errorf("the replica of shard %d is recovering", recovering[0])
	}
	n.readiness.hasRecovered.Store(true)
	// The replicas of an isolated node count as serving for up to the lag bound.
	return n.readiness.checkIsolation()
}

func checkReplicasAreIntact(data *dataservice.Data) error {
	for _, replica := range data.Replicas.List() {
		switch id, verdict := replica.GetState().ID, replica.GetVerdict(); {
		case replica.GetIndexStatus().IndexFull:
			return fmt.Errorf("shard %d: %w", id, builder.ErrIndexFull)
		case verdict == divergence.Diverged || verdict == divergence.Disputed:
			return fmt.Errorf("the replica of shard %d differs from another", id)
		case replica.GetRaftStatus().IsFenced:
			return fmt.Errorf("the replica of shard %d is fenced", id)
		}
	}
	return nil
}

// listRecoveringShards returns the shards that the node should vote in and does not, or whose replica does not serve.
func (n *node) listRecoveringShards(state *metadata.State, data *dataservice.Data) (ids []uint64) {
	for _, assigned := range state.Shards {
		replica := data.Replicas.Get(assigned.ID)
		if n.isAwaitingVote(membership.GroupID(assigned.ID), assigned) || replica != nil && !replica.GetIndexStatus().Serving {
			ids = append(ids, assigned.ID)
		}
	}
	return ids
}

// servesMostReplicas reports whether at least half of the node's replicas answer index queries.
func (n *node) servesMostReplicas() bool {
	data := n.data.Load()
	if data == nil {
		return false
	}
	replicas, servingCount := data.Replicas.List(), 0
	for _, replica := range replicas {
		if replica.GetIndexStatus().Serving {
			servingCount++
		}
	}
	return 2*servingCount >= len(replicas)
}

// watchPeers keeps readiness.checkIsolation and readiness.unservedShard current. It calls no peer while
// frames arrive and all replicas serve.
func (n *node) watchPeers(ctx context.Context, c *coordinator.Coordinator) {
	for concurrent.WaitForTick(ctx, peerCheckInterval) {
		if state, data := n.cluster.GetState(), n.data.Load(); state != nil && n.readiness.hasRecovered.Load() {
			c.DetectIsolation(ctx)
			// The destination of a move can do as much for the shard as any other node, and all nodes may be destinations.
			ids := slices.DeleteFunc(n.listRecoveringShards(state, data), func(id uint64) bool {
				return n.isAwaitingVote(membership.GroupID(id), *state.FindShard(id))
			})
			n.readiness.unservedShard.Store(c.FindUnservedShard(ctx, ids))
		}
	}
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
