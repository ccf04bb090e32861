package coordinator

import (
	"context"
	"slices"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/request"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// countWithStoreFallback is countByFilter that reads the base store for the shards whose indexes are full.
// It can take as long as their backup, so it is not for a client's request.
func (c *Coordinator) countWithStoreFallback(ctx context.Context, filter record.Filter) (uint64, error) {
	session, err := c.startSession()
	if err != nil {
		return 0, err
	}
	session.readsFullShards = true
	var count uint64
	var failures []routing.Failure
	selection := &request.Selection{Filter: filter, EncodedFilter: filter.Encode(), Strong: true}
	_, err = session.runOnAvailableShards(ctx, selection, func(ctx context.Context, cover []routing.Assignment) error {
		count, failures = session.gatherCounts(ctx, selection, cover, 0)
		return session.checkFailures(slices.DeleteFunc(slices.Clone(failures), isIndexFull))
	})
	if err != nil {
		return 0, err
	}
	for _, failure := range failures {
		storedCount, err := c.countInStore(ctx, filter, failure.Range)
		if err != nil {
			return 0, err
		}
		count += storedCount
	}
	return count, nil
}

func isIndexFull(failure routing.Failure) bool {
	return failure.Error.Reason == lagboundv1.ErrorReason_ERROR_REASON_INDEX_FULL
}

// countInStore counts the matches in one snapshot of each shard in keyRange.
func (c *Coordinator) countInStore(ctx context.Context, filter record.Filter, keyRange record.Range) (uint64, error) {
	var count uint64
	countRecord := func(base record.Record, stored *peerpb.StoredRecord) error {
		if !stored.Deleted && filter.Matches(record.NewKey(string(base.ID)), &base) {
			count++
		}
		return nil
	}
	for {
		shard := *c.router.GetTable().FindShard(keyRange.First)
		shard.Range.Last = min(shard.Range.Last, keyRange.Last)
		cursor, err := c.openSnapshot(ctx, &shard, keyRange.First, false)
		if err != nil {
			return 0, err
		}
		for isDone := false; !isDone; {
			if isDone, err = c.visitSnapshotPage(ctx, &cursor, countRecord); err != nil {
				cause := apierror.From(err, apierror.Unavailable)
				if cause.Code != apierror.Overloaded || !concurrent.Sleep(ctx, overloadRetryDelay) {
					return 0, cause
				}
			}
		}
		if cursor.LastHash == keyRange.Last {
			return count, nil
		}
		keyRange.First = cursor.LastHash + 1
	}
}
