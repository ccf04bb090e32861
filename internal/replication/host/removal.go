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
	startTerm uint64
	// mayBeUndone is set once a recovery may have made the replica a member again.
	mayBeUndone bool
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
	g.removal.startTerm = g.status.Term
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
	g.removal.peers = listDistinctNodes(nodes, g.target.Nodes, g.removal.peers)
	isLocal := func(node transport.NodeID) bool { return node == g.host.config.Transport.NodeID() }
	return slices.DeleteFunc(slices.Clone(g.removal.peers), isLocal), g.stopErr != nil
}

// checkRemovalUndone updates and returns removalCheck.mayBeUndone.
func (g *Group) checkRemovalUndone() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	// Metadata that predates a recovery can also start the check after it.
	if g.status.HasRecoverySince(g.removal.startTerm) || g.status.Leader != 0 && g.status.HasRecoverySince(0) {
		g.removal.mayBeUndone = true
	}
	return g.removal.mayBeUndone
}

// tryRemoval reports whether the replica has stopped.
func (g *Group) tryRemoval(ctx context.Context) bool {
	nodes, isStopped := g.listRemovalPeers()
	if !isStopped && (len(nodes) == 0 || g.isHeldByMajority(ctx, slices.DeleteFunc(nodes, g.host.IsBanned))) {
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
		if next.isUnsupported || !isVoter && next.GetLast().Index >= own.GetLast().Index {
			holders[next.node] = next.peerHistory
		}
		if containsMajority(holders) {
			return true
		}
	}
	// During an upgrade, the group may have only nodes that cannot compare histories.
	return !g.checkRemovalUndone() && len(holders) > 0 &&
		!slices.ContainsFunc(nodes, func(node transport.NodeID) bool { return holders[node].History != nil })
}

// containsMajority reports whether holders has a majority of the voters that one of them reports.
func containsMajority(holders map[transport.NodeID]peerHistory) bool {
	for _, holder := range holders {
		holderCount := 0
		for _, voter := range holder.voters {
			if _, isHolder := holders[voter]; isHolder {
				holderCount++
			}
		}
		if 2*holderCount > len(holder.voters) {
			return true
		}
	}
	return false
}
