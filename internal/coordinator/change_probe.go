package coordinator

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

// maxExtraChangeProbes bounds the goroutines that all calls of a node together run beyond one wave each.
const maxExtraChangeProbes = 256

// probeShards reads the last sequences of at least the first minCount positions in indexes.
// Each probe waits for a read barrier, and concurrent ones share that wait, so it takes as many as changeProbeSlots allows.
func (r *changeReader) probeShards(
	ctx context.Context, table *routing.Table, indexes []int, minCount int,
) ([]*peerpb.ScanChangesResponse, []*apierror.Error) {
	c, count := r.coordinator, minCount
	for count < len(indexes) && c.changeProbeSlots.TryAcquire(1) {
		count++
	}
	defer c.changeProbeSlots.Release(int64(count - minCount))
	pages, failures := make([]*peerpb.ScanChangesResponse, count), make([]*apierror.Error, count)
	positions := r.cursor.Positions
	for i := 0; i < count && !r.asksEveryShard; i++ {
		failures[i] = c.outages.findFailure(table.FindShard(positions[indexes[i]].Range.First).ID)
		r.hasSkipped = r.hasSkipped || failures[i] != nil
	}
	concurrent.RunParallel(count, func(i int) {
		if failures[i] == nil {
			pages[i], failures[i] = c.readLastSequence(ctx, table, positions[indexes[i]].Range)
		}
	})
	return pages, failures
}
