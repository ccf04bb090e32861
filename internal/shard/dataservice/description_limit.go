package dataservice

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/memory"
)

// The description of a replica takes about 1 KiB, so all together take about a 64th of the memory limit.
const limitBytesPerDescription = 64 << 10

// descriptionLimit bounds the replicas that the calls for reports and digests describe at once. No budget covers
// those calls, and a node that resumes after a pause finds hundreds of them in its sockets.
type descriptionLimit struct {
	maxCount  int64
	available *semaphore.Weighted
}

func newDescriptionLimit(memoryLimit int64) descriptionLimit {
	maxCount := max(memoryLimit, memory.MinLimit) / limitBytesPerDescription
	return descriptionLimit{maxCount, semaphore.NewWeighted(maxCount)}
}

// waitForRoom waits in FIFO order until replicaCount more replicas fit, or ctx ends.
func (l descriptionLimit) waitForRoom(ctx context.Context, replicaCount int) (release func(), err error) {
	count := min(int64(replicaCount), l.maxCount)
	if !l.available.TryAcquire(count) {
		if err := l.available.Acquire(ctx, count); err != nil {
			return nil, apierror.New(apierror.Unavailable, "wait for the earlier calls that describe replicas: %v", err)
		}
	}
	return func() { l.available.Release(count) }, nil
}
