package admission

import (
	"math"
	"time"
)

const (
	// Once half of the window is used, what is left is released over paceHorizon,
	// which spans a few reports and builder turns.
	paceHorizon = 300 * time.Millisecond
	// paceBurst is how much of an unused rate may be spent at once.
	paceBurst = 10 * time.Millisecond
	// maxPaceDelay bounds the time between a write's admission and its proposal.
	maxPaceDelay = 100 * time.Millisecond

	// A write of minBulkDeleteCount or more deletes and nothing else is a bulk delete.
	minBulkDeleteCount = 8
	// Beside other requests, bulk deletes get up to bulkDeleteShare of the drain rate.
	bulkDeleteShare = 0.5
	// That share falls to 0 as the wait of reads on any replica approaches maxBulkDeleteReadDelay.
	maxBulkDeleteReadDelay = 4 * targetReadDelay
)

// pacer spreads writes evenly at a limited rate, because read barriers would wait behind a burst.
type pacer struct {
	// The previous write had weight, and was due at dueAt.
	dueAt  time.Time
	weight uint64
}

// getDelay returns the time until the next write is due at rate. It is at least -paceBurst.
func (p pacer) getDelay(now time.Time, rate float64) time.Duration {
	return max(p.dueAt.Add(convertToDuration(p.weight, rate)).Sub(now), -paceBurst)
}

// getRateLimit returns the lowest limit on the weight per second, which may be infinite, and its cause.
func (c *Controller) getRateLimit(admittedWeight uint64) (rate float64, reason Reason) {
	rate = math.Inf(1)
	applyLimit := func(limit float64, cause Reason) {
		if limit > 0 && limit < rate {
			rate, reason = limit, cause
		}
	}
	applyLimit(c.getWindowRate(c.policy.Limit, c.getEffectiveWeight(admittedWeight, Work{})), IndexLag)
	applyLimit(max(c.getWindowRate(c.laggards.limit, admittedWeight), c.policy.getFloorRate()), CatchUp)
	applyLimit(c.laggards.catchUpRate, CatchUp)
	applyLimit(c.readDelay.rate, ReadDelay)
	return rate, reason
}

func (c *Controller) isWindowHalfUsed(limit, admittedWeight uint64) bool {
	return limit-min(limit, admittedWeight) < c.policy.Window/2
}

func (c *Controller) getWindowRate(limit, admittedWeight uint64) float64 {
	if !c.isWindowHalfUsed(limit, admittedWeight) {
		return math.Inf(1)
	}
	return float64(limit-min(limit, admittedWeight)) / paceHorizon.Seconds()
}

// chargeRate admits request with the delay that the rate limit requires. Elastic work
// is admitted only without a delay, so it gets the rate that other writes leave.
func (c *Controller) chargeRate(now time.Time, admittedWeight uint64, request Request) Decision {
	rate, reason := c.getRateLimit(admittedWeight)
	delay := c.pacer.getDelay(now, rate)
	if delay > maxPaceDelay {
		c.readDelay.refusedWeight += request.Weight
		return newRefusal(reason, delay-maxPaceDelay)
	}
	if delay > 0 && c.mustYield(now, request) && now.Sub(c.lastForeground) < IdleInterval {
		return newRefusal(ElasticYield, delay)
	}
	c.pacer = pacer{now.Add(delay), request.Weight}
	c.readDelay.admittedWeight += request.Weight
	return Decision{Delay: max(delay, 0)}
}

func (r Request) isBulkDelete() bool {
	return r.IsDeleteOnly && r.Weight >= minBulkDeleteCount*ComputeWeight(true, false, 0)
}

// getBulkDeleteDelay is positive if request must wait. A delete is so small that a few
// clients can log them much faster than any other change, and every other request would
// wait until they are applied. A refusal would make the node shed other writes too.
func (c *Controller) getBulkDeleteDelay(now, lastRead time.Time, request Request) time.Duration {
	readDelay := c.policy.ApplyDelay + c.policy.ScanDelay
	isAlone := readDelay == 0 && min(now.Sub(lastRead), now.Sub(c.lastInteractive)) >= IdleInterval
	if !request.isBulkDelete() || isAlone {
		return 0
	}
	share := bulkDeleteShare * (1 - float64(readDelay)/float64(maxBulkDeleteReadDelay))
	return min(c.bulkDeletes.getDelay(now, share*c.policy.DrainRate), maxWait-request.Waited)
}
