package coordinator

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

func TestCopyKeepsThePositionOfEveryShardWithinTheRetention(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// Every shard's sequence rises by one before each page.
		const shardCount, recordCount, retainedCount = 64, 1500, 3
		f, ids := newFixture(t, shardCount), listIDs(0, recordCount)
		slices.SortFunc(ids, func(a, b string) int { return record.NewKey(a).Compare(record.NewKey(b)) })
		f.changeLog.scanLog.Store(new(func(scan *peerpb.ScanChangesRequest) *peerpb.ScanChangesResponse {
			page := &peerpb.ScanChangesResponse{LastSequence: f.changeLog.lastSequence.Load()}
			if *scan.AfterSequence+retainedCount < page.LastSequence {
				page.Refusal = &peerpb.Refusal{Range: scan.Range, Error: apierror.New(apierror.CursorExpired, "old").ToProto()}
				return page
			}
			for _, id := range ids {
				key := record.NewKey(id)
				if len(scan.CopiedKey) > 0 && key.Compare(record.Key(scan.CopiedKey)) > 0 &&
					scan.Range.ToRange().Contains(key.Hash()) && len(page.Changes) < int(scan.Limit) {
					page.Changes = append(page.Changes,
						&peerpb.LoggedChange{Sequence: page.LastSequence, Id: []byte(id), Existing: true})
				}
			}
			page.EndsCopy = len(page.Changes) < int(scan.Limit)
			return page
		}))
		request := &lagboundv1.ReadChangesRequest{WithExisting: true, Limit: new(uint32(40))}
		var copiedIDs []string
		for {
			f.changeLog.lastSequence.Add(1)
			page, err := f.ReadChanges(t.Context(), request)
			require.NoError(t, err)
			if len(page.Changes) == 0 && request.Cursor != "" {
				break
			}
			for _, change := range page.Changes {
				copiedIDs = append(copiedIDs, change.Record.Id)
			}
			request.Cursor = page.Cursor
		}
		require.ElementsMatch(t, ids, copiedIDs)
	})
}
