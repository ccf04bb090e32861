package coordinator

import (
	"context"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/control/routing"
	"github.com/lagbound/lagbound/internal/coordinator/inflight"
	"github.com/lagbound/lagbound/internal/replication/peerpb"
)

const (
	// maxExtraChangeProbes bounds the goroutines that all calls of a node together run beyond one wave each.
	maxExtraChangeProbes = 256
	// changeProbeBytes covers the goroutines and timers of a probe, with those of its handler if that is on this node.
	changeProbeBytes = 16 << 10
	// changePositionBytes is what a call holds for each shard: two copies of its position, and its part of the new cursor.
	changePositionBytes = 192
)

// probeShards reads the last sequences of at least the first minCount positions in indexes.
// Each probe waits for a read barrier, and concurrent ones share that wait, so it takes as many as
// changeProbeSlots and the request memory allow.
func (r *changeReader) probeShards(
	ctx context.Context, table *routing.Table, indexes []int, minCount int,
) ([]*peerpb.ScanChangesResponse, []*apierror.Error, error) {
	c, count := r.coordinator, minCount
	// The memory of a page includes one wave.
	if r.memory.reservedBytes == 0 {
		release, err := inflight.ReserveFanOut(ctx, c.budget, changeProbeBytes*int64(minCount))
		if err != nil {
			return nil, nil, err
		}
		defer release()
	}
	extraMemory := reservation{budget: c.budget}
	defer extraMemory.release()
	for ; count < len(indexes) && c.changeProbeSlots.TryAcquire(1); count++ {
		if extraMemory.charge(changeProbeBytes) != nil {
			c.changeProbeSlots.Release(1)
			break
		}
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
	return pages, failures, nil
}
