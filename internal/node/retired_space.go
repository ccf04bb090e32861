package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

const retiredSpaceInterval = time.Second

// reclaimRetiredSpace deletes retired data before its replicas are replaced, if it takes the
// space that their replacements need.
func (n *node) reclaimRetiredSpace(ctx context.Context) {
	for n.directory.hasRetiredStore(nil) && concurrent.Sleep(ctx, retiredSpaceInterval) {
		state := n.appliedState.Load()
		if state == nil || !n.isDiskFull() || !n.directory.hasRetiredStore(state) {
			continue
		}
		reports := slices.Collect(maps.Values(n.cluster.CollectReports(ctx)))
		if slices.ContainsFunc(state.Shards, func(shard metadata.Shard) bool {
			return !isHeldByMajority(state, shard, n.transport.NodeID(), reports)
		}) {
			continue
		}
		n.config.Logger.Warn("deleting retired data to make room for the repair, because a majority of each shard has all of it")
		n.pruneRetired(state, raftName, spillName)
	}
}

// isHeldByMajority reports whether a majority of the replica count has applied every entry of shard that
// an earlier identity of self can have. The proof is a membership that adds self, whose entry was appended
// after that identity had stopped, or one that has no departed node.
func isHeldByMajority(state *metadata.State, shard metadata.Shard, self transport.NodeID, reports []*peerpb.NodeReport) bool {
	holderCount := 0
	for _, report := range reports {
		for _, replica := range report.GetReplicas() {
			info := replica.GetShard()
			if info.GetId() != shard.ID || info.GetRange().ToRange() != shard.Range || info.GetAppliedIndex() < shard.ObservedIndex ||
				replica.GetDiverged() || replica.GetDisputed() || slices.Contains(report.GetFencedGroups(), shard.ID) {
				continue
			}
			var isVoter, hasSelf, hasDeparted bool
			for _, member := range info.GetMembers() {
				id := transport.NodeID(member.GetNode())
				isVoter = isVoter || member.GetNode() == report.GetNode() && !member.GetLearner()
				hasSelf, hasDeparted = hasSelf || id == self, hasDeparted || state.HasDeparted(id)
			}
			// An unconfirmed copy may be set aside itself.
			if isVoter && (hasSelf || !hasDeparted) && len(report.GetAwaitedVoters()) == 0 {
				holderCount++
			}
		}
	}
	return 2*holderCount > state.ReplicaCount
}
