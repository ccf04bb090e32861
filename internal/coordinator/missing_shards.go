package coordinator

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/cluster/metadata"
)

// missingShardLister names the key ranges and shards that one response omits.
type missingShardLister struct {
	coordinator *Coordinator
	// ranges are sorted, and neither overlap nor touch. Unlike shard IDs, no split outdates them.
	ranges []*lagboundv1.HashRange
	// isUnconfirmed says that the IDs come from this node's last metadata, which may lack splits.
	isUnconfirmed bool
}

// listIDs sets l.ranges to missingRanges, and returns the IDs of their shards. No replica has said whether those have
// split, so it asks the metadata leader. Shards serve without that leader, so its answer is required only if none has.
func (l *missingShardLister) listIDs(ctx context.Context, missingRanges []record.Range, hasResult bool) ([]uint64, error) {
	if len(missingRanges) == 0 {
		return nil, nil
	}
	for _, merged := range record.Complement(record.Complement(missingRanges)) {
		l.ranges = append(l.ranges, &lagboundv1.HashRange{FirstHash: merged.First, LastHash: merged.Last})
	}
	c := l.coordinator
	failure := c.outages.findFailure(uint64(metadata.MetadataGroup))
	if failure == nil || !hasResult {
		if failure = c.confirmShards(ctx); failure != nil && ctx.Err() == nil {
			c.outages.recordFailure(uint64(metadata.MetadataGroup), failure,
				func(ctx context.Context) bool { return c.confirmShards(ctx) == nil })
		}
	}
	if l.isUnconfirmed = failure != nil; l.isUnconfirmed && !hasResult {
		return nil, failure
	}
	var missingShards []uint64
	table := c.router.GetTable()
	for _, keyRange := range missingRanges {
		for _, shard := range table.FindOverlapping(keyRange) {
			missingShards = append(missingShards, shard.ID)
		}
	}
	// The metadata reserves a child's ID before the split, and records the child only after it.
	for _, shard := range table.State.Shards {
		if shard.SplitID != 0 && slices.ContainsFunc(missingRanges, shard.Range.Divide(2)[1].Overlaps) {
			missingShards = append(missingShards, shard.SplitID)
		}
	}
	slices.Sort(missingShards)
	return slices.Compact(missingShards), nil
}

// confirmShards brings this node's metadata up to date.
func (c *Coordinator) confirmShards(ctx context.Context) *apierror.Error {
	ctx, cancel := context.WithTimeout(ctx, partialRetryTimeout)
	defer cancel()
	if _, err := c.cluster.Refresh(ctx); err != nil {
		return apierror.New(apierror.Unavailable, "no shard is available, and this node could not confirm "+
			"which shards exist: %s", apierror.From(err, apierror.Unavailable).Message)
	}
	return nil
}
