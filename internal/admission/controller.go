package admission

import "time"

const (
	// maxApplyBacklog bounds the time that an admitted write waits to be applied.
	maxApplyBacklog = 400 * time.Millisecond
	// maxWait spans a few reports, and bounds the time that a request waits for admission.
	maxWait = 500 * time.Millisecond
	// If fewer than minRequestsPerWindow requests fit a window of memory or disk, they wait
	// for room. A refused batch that is retried whole would take each shard's room with
	// repeated operations, and never pass on all shards at once.
	minRequestsPerWindow = 8

	// elasticFloorInterval guarantees progress to elastic work under any load.
	elasticFloorInterval = maxWait
	// IdleInterval is how long after the last read or write other work still yields to its kind.
	IdleInterval = time.Second

	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = time.Second
	// BacklogRetryDelay is the retry delay while admitted writes wait for the log or for apply.
	BacklogRetryDelay = 50 * time.Millisecond
)

// Controller decides about the writes of one shard. Its zero value admits nothing
// until Update. It is not safe for concurrent use.
type Controller struct {
	policy    Policy
	laggards  laggardSet
	ledger    ledger
	readDelay readDelayLimit
	// sharedFreeWeight is what the shard has added to sharedWindow, which may be nil.
	sharedWindow     *SharedWindow
	sharedFreeWeight int64
	// waiting sums the requests that waitForWorkWindow has delayed since the last Update.
	waiting Cost
	// pacer spaces all writes, and bulkDeletes only those.
	pacer, bulkDeletes pacer

	lastElastic time.Time
	// lastLarge is when a request that is large beside the keyword window was last admitted.
	lastLarge time.Time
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
	c.waiting = Cost{}
	c.laggards.update(now, leader.getAdmittedWeight(), reports, c.policy.DrainRate)
	c.ledger.update(leader, c.policy.serving)
	effectiveWeight := c.getEffectiveWeight(leader.getAdmittedWeight(), Work{})
	c.updateSharedWindow(effectiveWeight, leader.IsFollower)
	if leader.exceedsApplyBacklog(maxApplyBacklog/2) || c.isWindowHalfUsed(c.policy.Limit, effectiveWeight) {
		c.RecordOverload(now)
	}
	c.readDelay.update(now, &c.policy)
}

// RecordOverload notes that more writes arrive than the shard can take, so that they yield to reads.
func (c *Controller) RecordOverload(now time.Time) { c.readDelay.overloadedAt = now }

// GetPolicy returns the limits that follow from the latest reports. It is valid until Update.
func (c *Controller) GetPolicy() *Policy { return &c.policy }

// Decide returns what to do with request, and charges it if it is admitted. A request may
// overshoot a limit on work by its own weight, so that large ones are not starved, unless the
// SharedWindow is full. The limits on memory and disk are exact instead.
func (c *Controller) Decide(now time.Time, leader LeaderState, request Request) Decision {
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
	}}
	switch {
	case request.Weight == 0:
		return admitted
	case leader.exceedsApplyBacklog(maxApplyBacklog):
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
	if delay := c.getBulkDeleteDelay(now, leader.LastRead, request); delay > 0 {
		return Decision{Action: Wait, Reason: ElasticYield, Delay: delay}
	}
	admittedWeight := leader.getAdmittedWeight()
	if decision := c.checkSpace(now, admittedWeight, request); decision.Action != Admit {
		return decision
	}
	if decision := c.checkWindow(now, c.getEffectiveWeight(admittedWeight, Work{}), request); decision.Action != Admit {
		return c.waitForWorkWindow(decision, admittedWeight, request)
	}
	if needsSharedWindow {
		if decision := c.checkSharedWindow(request); decision.Action != Admit {
			return decision
		}
	}
	paced := c.chargeRate(now, admittedWeight, request)
	if paced.Action != Admit {
		return c.waitForWorkWindow(paced, admittedWeight, request)
	}
	admitted.Delay = paced.Delay
	if request.isBulkDelete() {
		c.bulkDeletes = pacer{now, request.Weight}
	}
	if request.Elastic {
		c.lastElastic = now
	}
	if c.isLargeForKeywords(request) {
		c.lastLarge = now
	}
	return admitted
}

func (c *Controller) isLargeForKeywords(request Request) bool {
	return request.Weight > c.policy.Memory.KeywordWindow/minRequestsPerWindow
}

func (c *Controller) recordArrival(now time.Time, request Request) {
	if !request.Elastic {
		c.lastForeground = now
		if !request.isBulkDelete() {
			c.lastInteractive = now
		}
	}
}

// checkSpace holds back a request that fits the replicas' keyword memory and disks,
// but not beside the admitted writes that their reports do not yet reflect.
func (c *Controller) checkSpace(now time.Time, admittedWeight uint64, request Request) Decision {
	policy, diskBytes := &c.policy, request.DiskBytes
	var reason Reason
	var isLarge bool
	switch {
	case policy.Memory.IsKeywordMemoryPending(admittedWeight-min(admittedWeight, policy.IndexedWeight),
		request.Weight, request.MemoryBytes):
		// A request that follows a large one may be the small last part of the same write.
		reason, isLarge = IndexLag, c.isLargeForKeywords(request) || now.Add(-request.Waited).Sub(c.lastLarge) < maxWait
	case !request.IsDeleteOnly && diskBytes <= policy.DiskWindow &&
		c.ledger.getUnreported(policy.IndexedWeight).DiskBytes > policy.DiskWindow-diskBytes:
		reason, isLarge = DiskBacklog, diskBytes > policy.DiskWindow/minRequestsPerWindow
	default:
		return Decision{}
	}
	if isLarge && request.Waited < maxWait {
		return Decision{Action: Wait, Reason: reason, Delay: maxWait - request.Waited}
	}
	return newRefusal(reason, minRetryDelay)
}

// checkWindow holds the lag bound on a majority.
func (c *Controller) checkWindow(now time.Time, admittedWeight uint64, request Request) Decision {
	policy := &c.policy
	limit, reason := policy.Limit, IndexLag
	if c.mustYield(now, request) {
		limit, reason = policy.ElasticLimit, ElasticYield
		if now.Sub(c.lastForeground) >= IdleInterval && policy.Limit > limit {
			// A fifth of the window does not keep the builder busy between reports.
			limit += (policy.Limit - limit) * 3 / 4
		}
	}
	if admittedWeight >= limit {
		return newRefusal(reason, convertToDuration(admittedWeight+request.Weight-limit, policy.DrainRate))
	}
	return Decision{}
}

// mustYield reports whether request is elastic work that has had its guaranteed progress.
func (c *Controller) mustYield(now time.Time, request Request) bool {
	return request.Elastic && now.Sub(c.lastElastic) < elasticFloorInterval
}

func convertToDuration(weight uint64, rate float64) time.Duration {
	return time.Duration(float64(weight) / max(rate, 1) * float64(time.Second))
}
