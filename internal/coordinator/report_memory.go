package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lagbound/lagbound/internal/base/apierror"
	"github.com/lagbound/lagbound/internal/base/concurrent"
)

const (
	// replicaReportBytes covers a replica's encoded and decoded report, and what Status derives from it.
	replicaReportBytes  = 1 << 10
	reportMemoryTimeout = 2 * time.Second
)

// reportLimiter bounds the memory of the requests that hold every node's report to half of the
// request budget. They wait in FIFO order, and one can always proceed.
type reportLimiter struct {
	Cluster
	limitBytes int64
	available  *semaphore.Weighted
}

func newReportLimiter(config Config) reportLimiter {
	limitBytes := config.Budget.Limit() / 2
	return reportLimiter{config.Cluster, limitBytes, semaphore.NewWeighted(limitBytes)}
}

// reserveMemory waits for the memory of one report from each node.
func (l reportLimiter) reserveMemory(ctx context.Context) (release func(), err error) {
	var size int64
	if state := l.GetState(); state != nil {
		for _, shard := range state.Shards {
			size += replicaReportBytes * int64(max(len(shard.Members), len(shard.Target)))
		}
	}
	size = min(size, l.limitBytes)
	if !concurrent.AcquireWithin(ctx, l.available, size, reportMemoryTimeout) {
		return nil, apierror.NewOverloaded(overloadRetryDelay,
			"other requests use all %d bytes of this node's memory for status reports", l.limitBytes)
	}
	return func() { l.available.Release(size) }, nil
}

// CollectReports is for a caller that does not retain the reports. It returns none if it gets no memory.
func (l reportLimiter) CollectReports(ctx context.Context) nodeReports {
	release, err := l.reserveMemory(ctx)
	if err != nil {
		return nil
	}
	defer release()
	return l.Cluster.CollectReports(ctx)
}
