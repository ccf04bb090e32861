package coordinator

import (
	"context"
	"slices"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
	"github.com/lagbound/lagbound/internal/replication/transport"
)

var errCursorExpired = apierror.New(apierror.CursorExpired,
	"the changes after the cursor are past retention (--change-retention, --change-retention-size) "+
		"on every replica, or precede a recovery, or the cluster has returned to older copies of its directories: "+
		"get a new cursor, then read all records again")

// readLastSequence returns a page without changes for the end of a shard's log, or records the shard's outage.
func (c *Coordinator) readLastSequence(
	ctx context.Context, table *routing.Table, keyRange record.Range,
) (*peerpb.ScanChangesResponse, *apierror.Error) {
	shard := table.FindShard(keyRange.First)
	page, failure := c.scanAnyReplica(ctx, shard, &peerpb.ScanChangesRequest{Range: peerpb.NewRange(keyRange)})
	// A replica also refuses a range that is not its shard's, as around a split.
	isCurrent := c.router.GetTable().FindShard(keyRange.First).Range == keyRange
	if failure != nil && failure.Code == apierror.Unavailable && isCurrent && ctx.Err() == nil {
		c.outages.recordFailure(shard.ID, failure, func(ctx context.Context) bool {
			current := c.router.GetTable().FindShard(keyRange.First)
			_, failure := c.scanAnyReplica(ctx, current, &peerpb.ScanChangesRequest{Range: peerpb.NewRange(current.Range)})
			return failure == nil
		})
	}
	return page, failure
}

func (c *Coordinator) scanAnyReplica(
	ctx context.Context, shard *routing.Shard, message *peerpb.ScanChangesRequest,
) (*peerpb.ScanChangesResponse, *apierror.Error) {
	var page *peerpb.ScanChangesResponse
	router, expiredVoterCount := c.router, 0
	failures := router.CallAnyReplica(ctx, shard, changeScanTimeout,
		func(ctx context.Context, node transport.NodeID) (_ *peerpb.Refusal, err error) {
			page, err = peerpb.NewChangeLogClient(router.GetConnection(node)).ScanChanges(ctx, message)
			if refusal := page.GetRefusal(); refusal != nil &&
				isExpired(routing.GetRefusalError(refusal)) && slices.Contains(shard.Voters, node) {
				expiredVoterCount++
			}
			return page.GetRefusal(), err
		})
	if failures == nil {
		return page, nil
	}
	if expiredVoterCount > 0 && expiredVoterCount == len(shard.Voters) {
		// The other nodes are only due to get a copy of a voter's changes, and may be down for good.
		failures = slices.DeleteFunc(failures, func(failure *apierror.Error) bool { return !isExpired(failure) })
	}
	return nil, selectChangeFailure(failures)
}

func isExpired(failure *apierror.Error) bool { return failure.Code == apierror.CursorExpired }

// selectChangeFailure returns CursorExpired only if every replica did.
func selectChangeFailure(failures []*apierror.Error) *apierror.Error {
	others := slices.DeleteFunc(slices.Clone(failures), isExpired)
	switch len(others) {
	case 0:
		return errCursorExpired
	case len(failures):
		return others[0]
	default:
		return apierror.New(apierror.Unavailable, "the cursor is past retention on %d of %d replicas, and another failed: %s",
			len(failures)-len(others), len(failures), others[0].Message)
	}
}
