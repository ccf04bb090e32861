package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

// extraction divides a replica that has missed splits, before any of its keys have a leader. Forcing it whole
// would give two shards the keys of each descendant that has a survivor.
type extraction struct {
	source survivingReplica
	parent metadata.Shard
	// children have no surviving replica of their own.
	children []metadata.Shard
	// discardsParent means that another replica continues the parent.
	discardsParent bool
}

func (r survivingReplica) getAppliedRange() record.Range { return r.GetAppliedRange().ToRange() }

// planExtractions returns those of one group from its oldest replica to its most recent one. In that
// order, an interruption leaves no replica that could catch up by the log and keep a wider range.
func (p *recoveryPlan) planExtractions() (extractions []extraction) {
	children := map[survivingReplica][]metadata.Shard{}
	for _, shard := range p.state.Shards {
		if len(p.replicas[shard.ID]) > 0 || p.isCreatedBySplit(shard) || p.hasReplicaStartingIn(shard.Range) {
			continue
		}
		if source, exists := p.findAncestorReplica(shard); exists {
			children[source] = append(children[source], shard)
		}
	}
	for _, parent := range p.state.Shards {
		hasMissedSplit := p.hasMissedSplit(parent)
		for i, source := range slices.Backward(p.replicas[parent.ID]) {
			if hasMissedSplit || len(children[source]) > 0 {
				extractions = append(extractions, extraction{source, parent, children[source], i > 0})
			}
		}
	}
	return extractions
}

// canCommitLog reports whether no other surviving log can replace the most recent one of group id.
// A sole voter with missed splits remains from an interrupted recovery of release 0.5.0.
func (p *recoveryPlan) canCommitLog(id uint64) bool {
	replicas := p.replicas[id]
	return slices.Contains(p.shardIDs, id) ||
		len(replicas) > 0 && slices.Equal(listVoters(replicas), []transport.NodeID{replicas[0].node})
}

// hasMissedSplit reports whether shard must continue from a log that has a wider range than the metadata.
func (p *recoveryPlan) hasMissedSplit(shard metadata.Shard) bool {
	return p.canCommitLog(shard.ID) && p.logSources[shard.ID].Shard.GetRange().GetLast() > shard.Range.Last &&
		!p.hasReplicaStartingIn(record.Range{First: shard.Range.First + 1, Last: shard.Range.Last})
}

// hasReplicaStartingIn also finds a diverged replica, and the child of a split that the metadata has yet to record.
func (p *recoveryPlan) hasReplicaStartingIn(keyRange record.Range) bool {
	for id, source := range p.logSources {
		if id != uint64(metadata.MetadataGroup) && keyRange.Contains(source.Shard.GetRange().GetFirst()) {
			return true
		}
	}
	return false
}

// findAncestorReplica returns the most recent replica that has the keys of shard. A narrower range is more recent.
func (p *recoveryPlan) findAncestorReplica(shard metadata.Shard) (best survivingReplica, exists bool) {
	for _, id := range slices.Sorted(maps.Keys(p.replicas)) {
		for i, replica := range p.replicas[id] {
			keyRange := replica.getAppliedRange()
			if keyRange.Covers(shard.Range) && (i > 0 || p.canCommitLog(id)) &&
				(!exists || !keyRange.Covers(best.getAppliedRange())) {
				best, exists = replica, true
			}
		}
	}
	return best, exists
}

// isExtracted reports whether one of extractions gives shard the range that the metadata records.
func (p *recoveryPlan) isExtracted(shard metadata.Shard) bool {
	return p.hasMissedSplit(shard) || slices.ContainsFunc(p.extractions, func(planned extraction) bool {
		return slices.ContainsFunc(planned.children, func(child metadata.Shard) bool { return child.ID == shard.ID })
	})
}

// describeExtractions follows describeIn in a dry run. It estimates each record count from the shard's range.
func (p *recoveryPlan) describeExtractions(response *lagboundv1.RecoverResponse) {
	for _, planned := range p.extractions {
		source := planned.source
		estimateCount := func(shard metadata.Shard) uint64 {
			return uint64(float64(source.RecordCount) * shard.Range.Fraction() / source.getAppliedRange().Fraction())
		}
		for _, described := range response.Shards {
			if described.Id == planned.parent.ID && !planned.discardsParent {
				described.RecordCount = estimateCount(planned.parent)
			}
		}
		for _, child := range planned.children {
			response.Shards = append(response.Shards, &lagboundv1.RecoveredShard{
				Id: child.ID, SourceNode: p.getNodeName(source),
				RecordCount: estimateCount(child), LeaderlessMs: source.LeaderlessMs,
			})
		}
	}
}

// extractShards leaves each resulting shard without a majority, so that the next inspection plans its recovery.
func (r *recovery) extractShards(ctx context.Context, plan *recoveryPlan) error {
	// No process has any of these IDs.
	lost := slices.Concat(r.lost, plan.state.LostNodes, []transport.NodeID{metadata.ComputeVacantID(0)})
	describe := func(shard metadata.Shard) *peerpb.ShardInfo {
		return &peerpb.ShardInfo{Id: shard.ID, Range: peerpb.NewRange(shard.Range)}
	}
	for _, planned := range plan.extractions {
		request := &peerpb.ExtractShardsRequest{
			Parent: describe(planned.parent), DiscardsParent: planned.discardsParent, LostNode: uint64(lost[0]),
		}
		for _, child := range planned.children {
			request.Children = append(request.Children, describe(child))
		}
		if logSource := plan.logSources[planned.parent.ID]; !planned.discardsParent && logSource != planned.source {
			request.LogSource, request.LastIndex = uint64(logSource.node), logSource.LastIndex
		}
		callContext, cancel := context.WithTimeout(ctx, forceTimeout)
		_, err := r.getClient(ctx, planned.source.node).ExtractShards(callContext, request)
		cancel()
		if err != nil {
			return fmt.Errorf("divide the replica of shard %d on %s: %w", planned.parent.ID, plan.getNodeName(planned.source), err)
		}
	}
	return nil
}

func (s *recoveryService) ExtractShards(
	ctx context.Context, request *peerpb.ExtractShardsRequest,
) (*peerpb.ExtractShardsResponse, error) {
	return serveIfRunning(ctx, s.recoverer, request, s.recoverer.serveExtractShards)
}

func (c *Recoverer) serveExtractShards(
	ctx context.Context, request *peerpb.ExtractShardsRequest,
) (*peerpb.ExtractShardsResponse, error) {
	id := request.GetParent().GetId()
	group, err := c.findGroup(id)
	if err == nil && request.LogSource != 0 {
		source := &peerpb.ForceMembershipRequest{Group: id, LogSource: request.LogSource, LastIndex: request.LastIndex}
		err = c.copyLog(ctx, group, source)
	}
	if err != nil {
		return nil, err
	}
	return &peerpb.ExtractShardsResponse{}, c.config.ExtractShards(request)
}
