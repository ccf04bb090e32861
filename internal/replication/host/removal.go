package host

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/replication/replica"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// removalCheck precedes the destruction of a replica that has not applied its own removal.
// Such a replica may hold committed entries that its group has lost. Group.mutex guards it.
type removalCheck struct {
	isStarted bool
	// observedVoters are the group's voters according to the metadata.
	observedVoters []transport.NodeID
	// peers are all nodes that may have had a replica of the group since the check started.
	peers []transport.NodeID
}

// beginRemoval destroys the replica once a majority of its group's voters has its
// committed entries, and fences it if one of peers, or another replica, contradicts them.
func (g *Group) beginRemoval(peers ...transport.NodeID) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.beginRemovalLocked(peers...)
}

func (g *Group) beginRemovalLocked(peers ...transport.NodeID) {
	g.removal.peers = listDistinctNodes(g.removal.peers, peers)
	if g.removal.isStarted {
		return
	}
	g.removal.isStarted = g.host.tasks.Start(func(ctx context.Context) {
		for !g.tryRemoval(ctx) && concurrent.Sleep(ctx, replica.ResponsiveTicks*g.host.config.TickInterval) {
			g.logger.Debug("the removed replica keeps its data until a majority of its group has its entries")
		}
	})
}

func listDistinctNodes(lists ...[]transport.NodeID) []transport.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}

func (g *Group) listRemovalPeers() (nodes []transport.NodeID, isStopped bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, member := range g.status.Members {
		nodes = append(nodes, member.Node)
	}
	g.removal.peers = listDistinctNodes(nodes, g.target.Nodes, g.removal.observedVoters, g.removal.peers)
	isLocal := func(node transport.NodeID) bool { return node == g.host.config.Transport.NodeID() }
	return slices.DeleteFunc(slices.Clone(g.removal.peers), isLocal), g.stopErr != nil
}

// tryRemoval reports whether the replica has stopped.
func (g *Group) tryRemoval(ctx context.Context) bool {
	nodes, isStopped := g.listRemovalPeers()
	if !isStopped && g.isHeldByMajority(ctx, slices.DeleteFunc(nodes, g.host.IsBanned)) {
		g.step(replica.Remove{})
		return true
	}
	return isStopped
}

// isHeldByMajority compares the replica's history with that of each of nodes, until a majority of the voters has all of it.
func (g *Group) isHeldByMajority(ctx context.Context, nodes []transport.NodeID) bool {
	type response struct {
		peerHistory
		node transport.NodeID
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := make(chan response, len(nodes))
	for _, node := range nodes {
		go func() {
			fetched, err := g.host.fetchHistory(ctx, node, g.id)
			responses <- response{fetched, node, err}
		}()
	}
	holders := map[transport.NodeID]peerHistory{}
	for range nodes {
		next := <-responses
		own := g.getHistory()
		if next.err != nil || own == nil {
			continue
		}
		if own.ConflictsWith(next.History) {
			g.step(replica.CompareHistory{Node: next.node, History: next.History})
			return false
		}
		g.beginRemoval(next.voters...)
		// A recovery from a log that lacks the removal makes the replica a voter again.
		isVoter := slices.Contains(next.voters, g.host.config.Transport.NodeID())
		if !isVoter && next.GetLast().Index >= own.GetLast().Index {
			holders[next.node] = next.peerHistory
		}
		for _, holder := range holders {
			if containsMajority(holders, holder.voters) {
				return true
			}
		}
	}
	return false
}

func containsMajority(holders map[transport.NodeID]peerHistory, voters []transport.NodeID) bool {
	holderCount := 0
	for _, voter := range voters {
		if _, isHolder := holders[voter]; isHolder {
			holderCount++
		}
	}
	return 2*holderCount > len(voters)
}
