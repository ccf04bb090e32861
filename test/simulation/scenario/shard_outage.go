package scenario

import (
	"context"
	"slices"
	"sync"
	"time"

	lagboundv1 "github.com/lagbound/lagbound/api/lagbound/v1"
	"github.com/lagbound/lagbound/internal/base/concurrent"
	"github.com/lagbound/lagbound/internal/base/record"
	"github.com/lagbound/lagbound/test/driver"
)

// maxOutageLatencyRatio is the most that an unavailable shard may add to the requests for another.
const maxOutageLatencyRatio = 2

// measureShardOutage cuts the power of the first shard's majority while it gets reads, and measures the second shard.
func (c *cluster) measureShardOutage() {
	defer c.suspendFaults()()
	replicas := c.GetStatus(c.machines[0]).Shards[0].Replicas[:2]
	victims := slices.DeleteFunc(c.listMembers(), func(m *machine) bool {
		return !slices.ContainsFunc(replicas, func(replica *lagboundv1.ReplicaStatus) bool { return replica.Node == m.name })
	})
	healthy, ranges := c.listMembers(victims...), record.FullRange.Divide(2)
	unavailableIDs, measuredIDs := listMeasuredIDs(ranges[0]), listMeasuredIDs(ranges[1])

	var requests sync.WaitGroup
	ctx, stopReads := context.WithCancel(context.Background())
	requests.Go(func() {
		for concurrent.Sleep(ctx, requestInterval/4) {
			requests.Go(func() {
				driver.RunWithTimeout(driver.RequestTimeout, func(ctx context.Context) {
					chooseOne(healthy...).client.Read(ctx, []string{chooseOne(unavailableIDs...)})
				})
			})
		}
	})
	c.sendMeasuredLoad(healthy, measuredIDs, time.Second, &requests)
	before := c.sendMeasuredLoad(healthy, measuredIDs, steadyDuration, &requests)
	c.logEvent("FAULT power-loss at %v, with a measured load", victims)
	defer applyToEach(victims, cutPower)()
	during := c.sendMeasuredLoad(healthy, measuredIDs, onsetDuration, &requests)
	stopReads()
	requests.Wait()
	c.logEvent("the other shard had %v before the outage, and %v during it", before, during)
	if computeP99(during.writes) > maxOutageLatencyRatio*computeP99(before.writes) ||
		computeP99(during.reads) > maxOutageLatencyRatio*computeP99(before.reads) {
		c.failf("an unavailable shard delays another, which had %v before, and then %v", before, during)
	}
}
