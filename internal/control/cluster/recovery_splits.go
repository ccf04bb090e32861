package cluster

import (
	"context"
	"fmt"
	"slices"

	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// missedSplit is a split that the metadata records, and that no surviving log holds. The parent's replicas
// still have the child's earlier records. The parent is recovered first, so that the child inherits its gaps in
// the versions and the change log, and is then split again.
type missedSplit struct {
	parentID, childID uint64
	// keyRange is the range of the parent's surviving log. It can span further splits.
	keyRange record.Range
}

// findMissedSplits omits a parent whose range overlaps that of another surviving replica, because
// two shards would accept writes for the same keys between the parent's recovery and its split.
func (p *recoveryPlan) findMissedSplits() (splits []missedSplit) {
	for _, parent := range p.state.Shards {
		// A parent has a majority if an interrupted recovery has continued it, possibly with fewer lost nodes.
		replicas := p.replicas[parent.ID]
		if len(replicas) == 0 || !slices.Contains(p.shardIDs, parent.ID) && !hasUsableMajority(replicas) {
			continue
		}
		keyRange := p.logSources[parent.ID].Shard.GetRange().ToRange()
		if keyRange.Last <= parent.Range.Last || p.hasOtherReplicaIn(keyRange, parent.ID) {
			continue
		}
		childFirst := keyRange.Divide(2)[1].First
		if child := findElement(p.state.Shards, func(shard *Shard) bool { return shard.Range.First == childFirst }); child != nil {
			splits = append(splits, missedSplit{parentID: parent.ID, childID: child.ID, keyRange: keyRange})
		}
	}
	return splits
}

// hasOtherReplicaIn reports whether a replica survives of a shard other than parentID that starts in keyRange.
func (p *recoveryPlan) hasOtherReplicaIn(keyRange record.Range, parentID uint64) bool {
	for id, source := range p.logSources {
		if id != parentID && id != uint64(MetadataGroup) && keyRange.Contains(source.Shard.GetRange().GetFirst()) {
			return true
		}
	}
	return false
}

// isInMissedSplit reports whether shard is the parent of one of missedSplits, or descends from it.
func (p *recoveryPlan) isInMissedSplit(shard Shard) bool {
	return slices.ContainsFunc(p.missedSplits, func(split missedSplit) bool { return split.keyRange.Contains(shard.Range.First) })
}

// repeatSplits requests each of plan.missedSplits once. It fails for a parent that has yet to elect a leader.
func (r *recovery) repeatSplits(ctx context.Context, plan *recoveryPlan) error {
	repeat := func(ctx context.Context, split missedSplit) (*peerpb.SplitResponse, error) {
		leader := transport.NodeID(findNewestInfo(plan.replicas[split.parentID]).GetLeader())
		if !slices.Contains(r.survivors, leader) {
			return nil, fmt.Errorf("shard %d has no leader", split.parentID)
		}
		request := &peerpb.SplitRequest{Range: peerpb.NewRange(split.keyRange), NewShardId: split.childID}
		return r.manager.requestSplit(ctx, leader, request)
	}
	_, err := callInParallel(ctx, inspectionTimeout, plan.missedSplits, repeat)
	return err
}
