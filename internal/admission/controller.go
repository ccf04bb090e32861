package admission

import "time"

const (
	// maxApplyBacklog bounds the time that an admitted write waits to be applied.
	maxApplyBacklog = 400 * time.Millisecond
	// maxWait bounds the time that a request waits for admission.
	maxWait = 500 * time.Millisecond

	// elasticFloorInterval guarantees progress to elastic work under any load.
	elasticFloorInterval = maxWait
	// IdleInterval is how long after the last read or write other work still yields to its kind.
	IdleInterval = time.Second

	// A write that finds its queue full, or waits for maxWait, may be repeated after queueRetryDelay.
	queueRetryDelay = 100 * time.Millisecond
	maxRetryDelay   = time.Second
	// BacklogRetryDelay is the retry delay while admitted writes wait for the log or for apply.
	BacklogRetryDelay = 50 * time.Millisecond
)

// Controller decides about the writes of one shard. Its zero value admits nothing
// until Update. It is not safe for concurrent use.
type Controller struct {
	policy     Policy
	laggards   laggardSet
	ledger     ledger
	slowStart  slowStart
	saturation saturation
	readDelay  readDelayLimit
	// sharedFreeWeight is what the shard has added to sharedWindow, which may be nil.
	sharedWindow     *SharedWindow
	sharedFreeWeight int64
	// waitReasons has the reason for which the first request of each class waits.
	waitReasons [classCount]Reason
	// pacer spaces all writes, and bulkDeletes only those.
	pacer, bulkDeletes pacer

	// waitedAt is when a write of any class last had to wait.
	waitedAt, lastElastic time.Time
	// lastForeground is when a write that is not elastic last asked for admission.
	lastForeground time.Time
	// lastInteractive is the same for a write that is no bulk delete either.
	lastInteractive time.Time
}

// Update replaces the reports of the shard's replicas, of which voterCount are voters.
func (c *Controller) Update(now time.Time, leader LeaderState, reports []Report, voterCount int) {
	previousRecordLimit := c.policy.Memory.RecordLimit
	c.policy = newPolicy(reports, voterCount)
	if c.policy.Memory.RecordLimit == 0 {
		// Commands that are already admitted still need a limit.
		c.policy.Memory.RecordLimit = previousRecordLimit
	}
	c.laggards.update(now, leader.getAdmittedWeight(), reports, c.policy.DrainRate)
	c.ledger.update(leader, c.policy.serving)
	_, indexed := c.ledger.findReported(c.policy.IndexedWeight)
	c.slowStart.update(now, leader.LagBound, indexed.Work, c.policy.serving)
	c.updateSharedWindow(c.getEffectiveWeight(leader.getAdmittedWeight(), Work{}), leader.IsFollower)
	c.saturation.update(now, c.policy.DrainRate)
	c.readDelay.update(now, &c.policy, leader.getAdmittedWeight(), c.waitedAt)
}

// GetPolicy returns the limits that follow from the latest reports. It is valid until Update.
func (c *Controller) GetPolicy() *Policy { return &c.policy }

// Decide returns what to do with request, and charges it if it is admitted. A request may
// overshoot a limit on work by its own weight, so that large ones are not starved, unless the
// SharedWindow is full. The limits on memory and disk are exact instead.
func (c *Controller) Decide(now time.Time, leader LeaderState, request Request) Decision {
	if request.precedingWeight > 0 && request.Weight > 0 && c.policy.HasServingReplica {
		return c.applyRules(now, leader, request, false) // It cannot be admitted.
	}
	resultingWeight := c.getEffectiveWeight(leader.getAdmittedWeight()+request.Weight, request.Work)
	needsSharedWindow := c.sharedWindow != nil && resultingWeight > c.policy.Limit
	if needsSharedWindow {
		c.sharedWindow.mutex.Lock()
		defer c.sharedWindow.mutex.Unlock()
		c.updateSharedWindow(c.getEffectiveWeight(leader.getAdmittedWeight(), Work{}), false)
	}
	decision := c.applyRules(now, leader, request, needsSharedWindow)
	if decision.Action == Admit {
		c.ledger.charge(leader, request, c.policy.serving)
		c.updateSharedWindow(resultingWeight, false)
	}
	return decision
}

func (c *Controller) applyRules(now time.Time, leader LeaderState, request Request, needsSharedWindow bool) Decision {
	policy := &c.policy
	admitted := Decision{Shortage: Shortage{
		KeywordsFull: !policy.Memory.AllowsKeywords(request.Weight, request.MemoryBytes),
		DiskFull:     request.DiskBytes > policy.DiskWindow,

		IsOvercommitted: policy.IsOvercommitted,
	}}
	switch {
	case request.Weight == 0:
		return admitted
	case policy.IndexFull && leader.exceedsApplyBacklog(maxApplyBacklog):
		return newRefusal(ApplyBacklog, BacklogRetryDelay)
	case policy.IndexFull && request.IsDeleteOnly:
		return admitted
	case policy.IndexFull:
		return newRefusal(IndexFull, maxRetryDelay)
	case !policy.HasServingReplica:
		return newRefusal(NoServingReplica, maxRetryDelay/5)
	case admitted.Shortage.DiskFull && !request.HasDelete:
		return newRefusal(DiskFull, maxRetryDelay)
	}
	c.recordArrival(now, request)
	if delay := c.getBulkDeleteDelay(now, leader.LastRead, request); delay > 0 && request.precedingWeight == 0 {
		c.waitReasons[request.getClass()] = ElasticYield
		return Decision{Action: Wait, Reason: ElasticYield, Delay: delay}
	}
	if reason, delay := c.findObstacle(now, leader, request, needsSharedWindow); reason != "" {
		return c.delayOrRefuse(now, leader, request, reason, delay)
	}
	c.chargeRate(now, leader.getAdmittedWeight(), request)
	if request.isBulkDelete() {
		c.bulkDeletes = pacer{now, request.Weight}
	}
	if request.Elastic {
		c.lastElastic = now
	}
	return admitted
}

// findObstacle returns why request cannot be admitted now, if it cannot, and the time after which that may have
// changed without an Update.
func (c *Controller) findObstacle(
	now time.Time, leader LeaderState, request Request, needsSharedWindow bool,
) (Reason, time.Duration) {
	if request.precedingWeight > 0 {
		return c.waitReasons[request.getClass()], maxWait
	}
	policy, admittedWeight := &c.policy, leader.getAdmittedWeight()
	effectiveWeight, mustYield := c.getEffectiveWeight(admittedWeight, Work{}), c.mustYield(now, request)
	unindexedWeight := admittedWeight - min(admittedWeight, policy.IndexedWeight)
	switch {
	case leader.exceedsApplyBacklog(maxApplyBacklog):
		return ApplyBacklog, maxWait
	case policy.Memory.IsKeywordMemoryPending(unindexedWeight, request.Weight, request.MemoryBytes):
		return IndexLag, maxWait
	case !request.IsDeleteOnly && request.DiskBytes <= policy.DiskWindow &&
		c.ledger.getUnreported(policy.IndexedWeight).DiskBytes > policy.DiskWindow-request.DiskBytes:
		return DiskBacklog, maxWait
	case mustYield && (request.hasForegroundQueue || effectiveWeight >= c.getElasticLimit(now)):
		return ElasticYield, maxWait
	case effectiveWeight >= policy.Limit, needsSharedWindow && c.sharedWindow.freeWeight.Load() <= 0:
		return IndexLag, maxWait
	}
	rate, reason := c.getPace(admittedWeight)
	if delay := c.pacer.getDelay(now, rate); delay > 0 {
		return reason, delay
	}
	return "", 0
}

// delayOrRefuse lets a request wait while the shard can admit it within maxWait, so that an overload is refused at once.
func (c *Controller) delayOrRefuse(
	now time.Time, leader LeaderState, request Request, reason Reason, delay time.Duration,
) Decision {
	c.waitReasons[request.getClass()], c.waitedAt = reason, now
	if request.Elastic && (reason == IndexLag || reason == CatchUp || reason == ReadDelay) && c.mustYield(now, request) {
		reason = ElasticYield
	}
	rate, _ := c.getRateLimit(leader.getAdmittedWeight())
	queueDelay := convertToDuration(request.precedingWeight, min(rate, c.policy.DrainRate))
	if request.getClass() == foregroundClass {
		c.saturation.waitedAt = now
	}
	if request.Waited < maxWait && queueDelay < maxWait {
		return Decision{Action: Wait, Reason: reason, Delay: min(delay, maxWait-request.Waited)}
	}
	if !request.Elastic {
		c.saturation.offeredWeight += request.Weight
		c.saturation.hasRefused = c.saturation.hasRefused || reason == CatchUp
	}
	return newRefusal(reason, queueRetryDelay)
}

func (c *Controller) recordArrival(now time.Time, request Request) {
	if !request.Elastic {
		c.lastForeground = now
		if !request.isBulkDelete() {
			c.lastInteractive = now
		}
	}
}

func (c *Controller) getElasticLimit(now time.Time) uint64 {
	limit := c.policy.ElasticLimit
	if now.Sub(c.lastForeground) >= IdleInterval && c.policy.Limit > limit {
		// A fifth of the window does not keep the builder busy.
		limit += (c.policy.Limit - limit) * 3 / 4
	}
	return limit
}

// mustYield reports whether request is elastic work that has had its guaranteed progress.
func (c *Controller) mustYield(now time.Time, request Request) bool {
	return request.Elastic && now.Sub(c.lastElastic) < elasticFloorInterval
}

func convertToDuration(weight uint64, rate float64) time.Duration {
	return time.Duration(float64(weight) / max(rate, 1) * float64(time.Second))
}
